package daemon

import (
	"bytes"
	"io"
	"net"
)

// handOver copies between a connection and a local socket until either side ends, since Windows cannot pass a socket on in this way.
// The other party sees any failure, and dials again.
func handOver(conn net.Conn, hello []byte, socket string) {
	local, err := net.Dial("unix", socket)
	if err != nil {
		return
	}
	defer local.Close()
	go func() {
		defer local.Close()
		_, _ = io.Copy(local, io.MultiReader(bytes.NewReader(hello), conn))
	}()
	_, _ = io.Copy(conn, local)
}

func takingOver(local net.Listener) net.Listener { return local }
