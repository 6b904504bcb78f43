package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
)

func init() { register(newAddressesCommand) }

func newAddressesCommand() *cobra.Command {
	var files node.Files
	cmd := &cobra.Command{
		Use:   "addresses CARD...",
		Short: "Put a party's new addresses, from its card, into the address book",
		Long: "A party that moves writes a new card with 'hustings keys card', which signs its public URL.\n" +
			"Every party then runs this command on that card, and restarts its nodes one at a time.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			e, err := files.Election()
			if err != nil {
				return err
			}
			network, err := record.ReadNetwork(files.Network)
			if err != nil {
				return err
			}
			for _, path := range paths {
				card, err := officer.ReadCard(path)
				if err != nil {
					return err
				}
				party, found := e.Find(card.SigningKey)
				if !found || party.Role != card.Role {
					return fmt.Errorf("%s is the card of no %s in this election", path, card.Role)
				}
				if e.Version < 2 {
					card.Address.Signature = ""
				}
				network.Nodes[party] = card.Address
				fmt.Fprintf(cmd.ErrOrStderr(), "%s (%s) is at %s %s\n", party, card.Name, card.Address.Public, card.Address.Peer)
			}
			if err := network.Verify(e); err != nil {
				return cli.WithHint(err, "nothing was changed; ask that party for a card from 'hustings keys card'")
			}
			return durable.WriteFile(files.Network, network.Bytes(), 0o644)
		},
	}
	cmd.Flags().StringVar(&files.Manifest, "manifest", "manifest.json", "the election's manifest `file`")
	cmd.Flags().StringVar(&files.Network, "network", "network.json", "the address book `file`")
	cli.InsecureFlag(cmd, &files.AllowInsecure)
	return cmd
}
