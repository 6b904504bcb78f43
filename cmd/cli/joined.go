package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/setup/join"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
)

// runNode runs a node by its own command. If the node has joined, it holds that folder meanwhile, so that 'join' and 'service' know that it runs.
func runNode(cmd *cobra.Command, config node.Config, role election.Role, run func(context.Context, *node.Node) error) error {
	progress, err := join.HoldJoined(filepath.Dir(filepath.Clean(config.KeyDir)), role)
	if errors.Is(err, durable.ErrLocked) {
		return err
	} else if err != nil { // A node needs nothing from that folder, which may be read-only.
		fmt.Fprintln(cmd.ErrOrStderr(), "warning: 'hustings join' will not know that this node runs:", err)
	}
	if progress == nil {
		return config.Run(cmd.Context(), role, run)
	}
	defer progress.Close()
	return config.Run(cmd.Context(), role, func(ctx context.Context, n *node.Node) error {
		if config.Address != (addressbook.Address{}) {
			if err := noteListeners(cmd, progress); err != nil {
				return err
			}
		}
		return run(ctx, n)
	})
}

// noteListeners keeps, for a service, the listeners and certificate with which a node has moved by its own command.
func noteListeners(cmd *cobra.Command, progress *join.Progress) (err error) {
	var listeners cobra.Command
	FrontFlags(&listeners, new(node.Front))
	PeerListenFlag(&listeners, new(string))
	progress.Options = map[string]string{}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if listeners.Flag(flag.Name) != nil || flag.Name == "public" || flag.Name == "peer" {
			progress.Options[flag.Name] = flag.Value.String()
		}
	})
	for _, name := range []string{"tls-cert", "tls-key", "acme-cache"} { // The service may be made from the group's folder.
		if path := progress.Options[name]; path != "" {
			if progress.Options[name], err = filepath.Abs(path); err != nil {
				return err
			}
		}
	}
	return progress.Save()
}
