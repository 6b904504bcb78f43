package overload

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"hustings/internal/protocol/election"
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

// A member's own connection keeps its cork. A proxy's, which has no TLS, and another party's do not.
func TestWhoIsCorked(t *testing.T) {
	l := &gatedListener{Listener: must(savePackets(must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})))), gate: new(gate)}
	defer l.Close()
	l.gate.room = func(int) int { return 1 }
	for who, want := range map[string]int{"member": 1, "proxy": 0, "party": 0} {
		client := must(net.Dial("tcp", l.Addr().String()))
		defer client.Close()
		must(client.Write([]byte{0}))
		conn := must(l.Accept())
		defer conn.Close()
		raw := conn.(*gatedConn).socket.(*corkedConn).raw
		if who != "proxy" {
			conn = tls.Server(conn, new(tls.Config))
		}
		limiter := newLimiter(publicMemory, 1)
		ctx := limiter.accept(t.Context(), conn)
		if who == "party" {
			request := &queueItem{limiter: limiter, conn: limiter.connections[conn]}
			Favour(context.WithValue(ctx, requestKey{}, request), election.Party{Role: election.Issuer})
		}
		var got int
		err := control(raw, func(fd int) (err error) {
			got, err = syscall.GetsockoptInt(fd, syscall.IPPROTO_TCP, syscall.TCP_CORK)
			return err
		})
		if got != want || err != nil {
			t.Errorf("a %s's cork is %d, not %d: %v", who, got, want, err)
		}
	}
}
