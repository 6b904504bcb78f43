package node

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// visitor is one connection to a server.
type visitor struct{ net.Conn }

func crowdedServer(t *testing.T, track func(net.Conn, http.ConnState)) (visit func() visitor) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ConnState = track
	server.Start()
	t.Cleanup(server.Close)
	return func() visitor {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		return visitor{conn}
	}
}

func (v visitor) isServed() bool {
	fmt.Fprint(v, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(v), nil)
	return err == nil && response.Body.Close() == nil
}

func TestAFullListenerDropsItsStalestConnection(t *testing.T) {
	visit := crowdedServer(t, newCrowd(3, 1).track)
	regular, silent, other := visit(), visit(), visit()
	if !other.isServed() || !regular.isServed() {
		t.Fatal("a connection within the limit was dropped")
	}
	if !visit().isServed() {
		t.Error("a newcomer was kept out")
	}
	if silent.isServed() || !regular.isServed() {
		t.Error("the wrong connection was dropped")
	}
}

func TestStrangersCannotDisplaceAParty(t *testing.T) {
	visit := crowdedServer(t, newCrowd(2, 1).trackHandshakes)
	party := visit()
	if !party.isServed() {
		t.Fatal("the party was not served")
	}
	first, _, _ := visit(), visit(), visit()
	if !visit().isServed() || first.isServed() || !party.isServed() {
		t.Error("the wrong connection was dropped")
	}
}

func TestRequestsBeyondTheBoundAreBusy(t *testing.T) {
	var bounded http.Handler
	status := func(path string) int {
		w := httptest.NewRecorder()
		bounded.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		return w.Code
	}
	bounded = Bound(1, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/with-another" {
			w.WriteHeader(status("/"))
		}
	}))
	if during, after := status("/with-another"), status("/"); during != http.StatusServiceUnavailable || after != http.StatusOK {
		t.Errorf("got %d during another request, and %d after it", during, after)
	}
}
