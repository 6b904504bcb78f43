//go:build unix

package daemon

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// Parties send one another many small messages, and copying each would wake this server twice. So the node gets the
// socket itself, with the bytes that have been read from it.

// handOver gives a connection to the node at a local socket. The other party sees any failure, and dials again.
func handOver(conn net.Conn, hello []byte, socket string) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return
	}
	local, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socket})
	if err != nil {
		return
	}
	defer local.Close()
	_ = local.SetDeadline(time.Now().Add(helloTime))
	_ = raw.Control(func(fd uintptr) { _, _, _ = local.WriteMsgUnix([]byte{0}, syscall.UnixRights(int(fd)), nil) })
	_, _ = local.Write(hello)
}

// takingOver returns a listener whose connections are those that handOver gives to a local one.
func takingOver(local net.Listener) net.Listener { return taker{local} }

type taker struct{ net.Listener }

func (t taker) Accept() (net.Conn, error) {
	for {
		local, err := t.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if conn, dropped := take(local.(*net.UnixConn)); dropped == nil { // Otherwise the other party dials again.
			return conn, nil
		}
	}
}

func take(local *net.UnixConn) (net.Conn, error) {
	defer local.Close()
	control := make([]byte, syscall.CmsgSpace(4))
	if err := local.SetDeadline(time.Now().Add(helloTime)); err != nil {
		return nil, err
	}
	_, size, _, _, err := local.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseSocketControlMessage(control[:size])
	if err != nil || len(messages) != 1 {
		return nil, errors.Join(errors.New("no socket came"), err)
	}
	fds, err := syscall.ParseUnixRights(&messages[0])
	if err != nil || len(fds) != 1 {
		return nil, errors.Join(errors.New("no socket came"), err)
	}
	file := os.NewFile(uintptr(fds[0]), "peer")
	defer file.Close()
	hello, err := io.ReadAll(local)
	if err != nil {
		return nil, err
	}
	conn, err := net.FileConn(file)
	return resumed{conn, bytes.NewReader(hello)}, err
}

// resumed is a connection whose first bytes another process has read.
type resumed struct {
	net.Conn
	first *bytes.Reader
}

func (r resumed) Read(p []byte) (int, error) {
	if r.first.Len() > 0 {
		return r.first.Read(p)
	}
	return r.Conn.Read(p)
}
