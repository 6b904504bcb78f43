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
	"hustings/internal/server/checklist"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/setup"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status [URL...]",
		Short: "Say how far the election has come, and whom it is waiting for",
		Long: "Ask the replicas at the given URLs, or all those in the address book, how far the election has\n" +
			"come and whom it is waiting for. This is a replica's word; only 'hustings verify' proves anything.\n" +
			"With --watch, tell when members cannot vote, a party is down, this machine's disk will fill, a certificate is\n" +
			"bad or about to expire, a host has changed the voting page, or the count has stopped, and again when that ends.",
	}
	sources, asJSON := replicaFlags(cmd), cli.JSONFlag(cmd, "the status")
	// --watch tells of trouble without being asked again, and is off since it runs until the result. Turn it on for the night watch. See journal/mix/trials/cryptography-review.md.
	watching := cmd.Flags().Bool("watch", false, "tell of each trouble as it begins and ends, until the result is final")
	cmd.MarkFlagsMutuallyExclusive("watch", "json")
	var watch nightWatch
	watch.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, urls []string) error {
		if *watching {
			return watch.run(cmd, func() (boardView, error) { return sources(urls) })
		} else if watch.command != "" || watch.to != "" {
			return cli.Usagef("--run and --mail-to need --watch")
		}
		status, _, err := askBoard(cmd, sources, urls, checklist.Source.Status)
		switch {
		case errors.Is(err, identity.ErrOtherElection):
			return cli.WithHint(err, "'hustings checklist' names each such node")
		case err != nil:
			return err
		case *asJSON:
			return cli.PrintJSON(cmd, status)
		}
		return status.WriteText(cmd.OutOrStdout())
	}
	return cmd
}

// A boardView is the source of a command's reports, with the files of the folder's own election, if it has one.
type boardView struct {
	checklist.Source
	files node.Files
}

// askBoard returns a part of the report. If no replica gives it, it looks for replicas that have moved, and asks again.
func askBoard[Part any](cmd *cobra.Command, sources func([]string) (boardView, error), urls []string,
	ask func(checklist.Source, context.Context) (Part, error),
) (part Part, view boardView, err error) {
	for {
		if view, err = sources(urls); err != nil {
			return part, boardView{}, err
		}
		if part, err = ask(view.Source, cmd.Context()); err == nil {
			return part, view, nil
		} else if !view.findsMoves(cmd.Context(), warner(cmd)) {
			return part, view, cli.WithHint(err, "the election is waiting for its board: start the replicas, or check their addresses")
		}
	}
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
				v.Election = e.ID
				v.CodePages = e.CodePages
			} else if !errors.Is(err, fs.ErrNotExist) {
				return v, err
			}
			if id, err := v.files.Load(""); err == nil { // A folder that has no party's key belongs to no group.
				guard = id.Guard()
			}
		}
		v.Replicas = remote.Servers(identity.OperatorClient(guard), urls...)
		return v, nil
	}
}

// idleParty returns the party whose folder this is. It is nil if there is none, or if that party's node keeps the address book.
func (v boardView) idleParty() (*node.Identity, error) {
	if v.Election == (election.Hash{}) {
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
