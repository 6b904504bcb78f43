package overload

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"hustings/internal/server/node/selfsigned"
	"hustings/internal/transport/remote"
)

// The listener accepts nothing, so the kernel holds a few connections and ignores all further tries.
func TestAShortBacklogIgnoresTheRest(t *testing.T) {
	l := must(savePackets(must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))))
	defer l.Close()
	if err := errors.Join(l.(backlogger).setBacklog(shortBacklog), setOption(l.(syscall.Conn), syscall.TCP_DEFER_ACCEPT, 0)); err != nil {
		t.Fatal(err)
	}
	if must(l.(backlogger).backlogIsFull()) {
		t.Error("an empty queue counts as full")
	}
	for range 4 * shortBacklog {
		conn, err := net.DialTimeout("tcp", l.Addr().String(), 500*time.Millisecond)
		if os.IsTimeout(err) {
			if !must(l.(backlogger).backlogIsFull()) {
				t.Error("the listener does not see that the kernel keeps a connection out")
			}
			return
		}
		defer must(conn, err).Close()
	}
	t.Error("the kernel holds every connection")
}

// A hangingUp client leaves once it has sent its first message.
type hangingUp struct{ *net.TCPConn }

func (c hangingUp) Read([]byte) (int, error) { return 0, errors.Join(c.Close(), net.ErrClosed) }

// The kernel keeps what a client has sent, also after it has closed or reset its connection.
func TestNoHandshakeForOneWhoHasLeft(t *testing.T) {
	l := &gatedListener{Listener: must(savePackets(must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})))), gate: new(gate)}
	defer l.Close()
	l.gate.room = func(int) int { return 1 }
	config := l.gate.guard(&tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		t.Error("the key exchange was made")
		return nil, net.ErrClosed
	}})
	for _, linger := range []int{0, -1} {
		client := must(net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr)))
		must(0, client.SetLinger(linger))
		_ = tls.Client(hangingUp{client}, &tls.Config{ServerName: "node"}).Handshake()
		conn := must(l.Accept())
		newLimiter(publicMemory, 1).accept(t.Context(), tls.Server(conn, config))
		for range 1000 {
			if !hasLeft(conn) {
				time.Sleep(time.Millisecond)
			}
		}
		_ = tls.Server(conn, config).Handshake()
		conn.Close()
	}
}

// Only a device that makes one request at a time gets HTTP/1.1, and only another device's socket is corked.
func TestWhoGetsWhichVersion(t *testing.T) {
	l := New()
	l.gate.room = func(int) int { return 1 }
	var serial atomic.Bool
	l.PreferSerial(serial.Load)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		raw := socketOf(BeneathTLS(r.Context().Value(connectionKey{}).(*connection).Conn)).(*corkedConn).raw
		must(0, control(raw, func(fd int) error {
			_, err := fmt.Fprint(w, r.Proto, " cork ", must(syscall.GetsockoptInt(fd, syscall.IPPROTO_TCP, syscall.TCP_CORK)))
			return err
		}))
	})}
	pem := must(selfsigned.New("127.0.0.1"))
	server.TLSConfig = &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(pem, pem))}}
	l.Limit(server)
	listener := must(Listen("127.0.0.1:0", slog.Default()))
	go server.ServeTLS(l.Gated(listener), "", "") //nolint:errcheck // It ends with the test.
	defer server.Close()

	browser := []string{"h2", "http/1.1"}
	for _, c := range []struct {
		serial bool
		offer  []string
		want   string
	}{
		{true, browser, "HTTP/1.1 cork 0"},
		{false, browser, "HTTP/2.0 cork 1"},
		{true, append(browser, NodeProtocol), "HTTP/2.0 cork 0"},
		{true, remote.NewTransport().TLSClientConfig.NextProtos, "HTTP/2.0 cork 0"},
	} {
		serial.Store(c.serial)
		client := &http.Client{Transport: &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true, NextProtos: c.offer}}}
		if got := must(remote.Call(t.Context(), client, "https://"+listener.Addr().String(), nil, 100, time.Minute)); string(got) != c.want {
			t.Errorf("%v, where serial is %v: %s, not %s", c.offer, c.serial, got, c.want)
		}
	}
}
