package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/setup"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

func newStatusCommand() *cobra.Command {
	var (
		replicas         func([]string) (boardView, error)
		asJSON, watching bool
		watch            nightWatch
	)
	cmd := &cobra.Command{
		Use:   "status [URL...]",
		Short: "Say how far the election has come, and whom it is waiting for",
		Long: "Ask the replicas at the given URLs, or all those in the address book, how far the election has\n" +
			"come and whom it is waiting for. This is a replica's word; only 'hustings verify' proves anything.\n" +
			"With --watch, tell when members cannot vote, a party is down, this machine's disk will fill, a certificate is\n" +
			"bad or about to expire, a host has changed the voting page, or the count has stopped, and again when that ends.",
		RunE: func(cmd *cobra.Command, urls []string) error {
			if watching {
				return watch.run(cmd, func() (boardView, error) { return replicas(urls) })
			} else if watch.command != "" || watch.to != "" {
				return cli.Usagef("--run and --mail-to need --watch")
			}
			servers, err := replicas(urls)
			if err != nil {
				return err
			}
			status, err := servers.status(cmd.Context())
			if err != nil && servers.findsMoves(cmd.Context(), warner(cmd)) {
				return cmd.RunE(cmd, urls)
			}
			if err != nil {
				return err
			}
			if asJSON {
				return cli.PrintJSON(cmd, status)
			}
			return status.WriteText(cmd.OutOrStdout())
		},
	}
	replicas = replicaFlags(cmd)
	// --json gives stable fields, and is off since people read plain text. Turn it on for a script.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the status as one JSON object")
	// --watch tells of trouble without being asked again, and is off since it runs until the result. Turn it on for the night watch. See journal/mix/trials/cryptography-review.md.
	cmd.Flags().BoolVar(&watching, "watch", false, "tell of each trouble as it begins and ends, until the result is final")
	cmd.MarkFlagsMutuallyExclusive("watch", "json")
	watch.addFlags(cmd)
	return cmd
}

const noBoardHint = "the election is waiting for its board: start the replicas, or check their addresses"

// A boardView is the replicas that a command asks, and the folder's own election, if it has one.
type boardView struct {
	replicas []remote.Peer
	files    node.Files
	election election.Hash
	// codePages are those of this folder's manifest. No server chooses what the watch connects to.
	codePages []election.CodePage
}

// replicaFlags adds --network, and returns a function that gives the replicas at some URLs, or else all those in the address book.
func replicaFlags(cmd *cobra.Command) func(urls []string) (boardView, error) {
	path := cmd.Flags().String("network", "network.json", "the address book `file`")
	return func(urls []string) (v boardView, err error) {
		var guard remote.Guard
		if len(urls) == 0 {
			network, err := addressbook.ReadNetwork(*path)
			if err != nil {
				return v, cli.WithHint(err, "give a replica's URL, or the address book with --network")
			}
			for p, address := range network.Nodes {
				if p.Role == election.Board {
					urls = append(urls, address.Public)
				}
			}
			guard = network.Guard()
			dir := filepath.Dir(*path)
			v.files = node.Files{Manifest: filepath.Join(dir, setup.Files.Manifest), Network: *path, KeyDir: filepath.Join(dir, setup.Files.KeyDir), AllowInsecure: true}
			if e, err := v.files.Election(); err == nil {
				v.election = e.ID
				v.codePages = e.CodePages
			} else if !errors.Is(err, fs.ErrNotExist) {
				return v, err
			}
			if id, err := v.files.Load(""); err == nil { // A folder that has no party's key belongs to no group.
				guard = id.Guard()
			}
		}
		v.replicas = remote.Servers(identity.OperatorClient(guard), urls...)
		return v, nil
	}
}

// idleParty returns the party whose folder this is. It is nil if there is none, or if that party's node keeps the address book.
func (v boardView) idleParty() (*node.Identity, error) {
	if v.election == (election.Hash{}) {
		return nil, nil
	}
	id, err := v.files.Load("")
	if errors.Is(err, fs.ErrNotExist) || err == nil && node.IsOnline(id.Self.Role) {
		return nil, nil
	}
	return id, err
}

// findsMoves brings an idle folder's address book up to date, and reports whether that has changed it.
func (v boardView) findsMoves(ctx context.Context, warn func(error)) bool {
	id, err := v.idleParty()
	if id != nil {
		err = id.LearnMoves(ctx)
	}
	if err != nil {
		warn(fmt.Errorf("cannot look for replicas that have moved: %w", err))
	}
	return id != nil && err == nil && id.Addresses() != id.Network
}

func (v boardView) status(ctx context.Context) (*boardapi.Status, error) {
	status, err := boardapi.BestStatus(ctx, v.replicas)
	if err != nil {
		return nil, cli.WithHint(err, noBoardHint)
	}
	if v.election != (election.Hash{}) && status.Election != v.election {
		return nil, cli.WithHint(fmt.Errorf("%s: %w than that of %s", status.Replica, identity.ErrOtherElection, v.files.Manifest), "'hustings checklist' names each such node")
	}
	return status, nil
}
