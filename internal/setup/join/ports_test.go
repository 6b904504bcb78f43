package join

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
)

// The config has no invitation or key, so the refusal must come before any step that needs one.
func TestABusyPortIsFoundBeforeTheCardLeaves(t *testing.T) {
	t.Chdir(t.TempDir())
	other, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	busy := other.Addr().String()
	for _, address := range []addressbook.Address{{Public: "http://" + busy}, {Peer: busy}} {
		c := &Config{Seats: []Seat{{Role: election.Board, Dir: ".", Address: address}}}
		if err := c.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "your board cannot have its port") {
			t.Errorf("%+v: got %v", address, err)
		}
	}
}
