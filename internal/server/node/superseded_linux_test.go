package node

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"hustings/internal/protocol/election"
)

// The operator is then told that no step is left, and starts the node without the restore's flags.
func TestARestoreThatIsRefusedItsPortKeepsItsNewAddresses(t *testing.T) {
	config := supersededMixer(t)
	restore := config
	restore.Restored = true
	restore.PeerListen = "127.0.0.1:3"
	restore.Address.Peer = "127.0.0.1:3"
	if err := os.Remove(markOf(config)); err != nil {
		t.Fatal(err)
	}
	failed := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine, and no other loses its rights.
		header, rights := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
		err := unix.Capget(&header, &rights[0])
		rights[0].Effective &^= 1 << unix.CAP_NET_BIND_SERVICE
		if err = errors.Join(err, unix.Capset(&header, &rights[0])); err == nil {
			var n *Node
			if n, err = restore.Open(election.Mixer); err == nil {
				n.Close()
			}
		}
		failed <- err
	}()
	if err := <-failed; err == nil {
		t.Skip("anyone may listen on a low port here")
	} else if !errors.Is(err, fs.ErrPermission) {
		t.Fatal(err)
	}
	n := must(config.Open(election.Mixer))
	defer n.Close()
	if own := n.Addresses().Nodes[n.Self]; own.Peer != restore.Address.Peer {
		t.Errorf("it has %+v, and was restored at %s", own, restore.Address.Peer)
	}
}
