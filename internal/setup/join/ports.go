package join

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"

	"hustings/internal/server/node"
)

// checkPorts finds a port that another program has now, and not after the manifest has fixed it.
func (s Seat) checkPorts() error {
	if s.Elsewhere || !node.IsOnline(s.Role) {
		return nil
	}
	addresses := []string{s.Listeners.ListenAddress(s.Address.Public), s.Listeners.MetricsListen}
	if s.Address.Peer != "" {
		addresses = append(addresses, cmp.Or(s.PeerListen, node.ListenAddress(s.Address.Peer)))
	}
	for _, address := range addresses {
		if address == "" {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err == nil {
			err = listener.Close()
		}
		// A service may get a port that this user cannot.
		if err != nil && !errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("your %s cannot have its port: %w\nIf another election's node has it, leave that one and its files alone, "+
				"and give this one other ports with --public and --peer, or another machine", s.Role, err)
		}
	}
	return nil
}
