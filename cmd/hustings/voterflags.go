package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/voter"
)

// voterSource says where a voter's commands find the election.
type voterSource struct {
	boards                      []string
	identity, manifest, network string
	allowInsecure               bool
}

func (s *voterSource) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&s.boards, "board", nil, "the `URL` of a board replica; repeat it to have others to fall back on")
	flags.StringVar(&s.identity, "election", "", "the election's `fingerprint` or hash, from your letter")
	flags.StringVar(&s.manifest, "manifest", "", "the election's manifest `file`, in place of --election")
	flags.StringVar(&s.network, "network", "", "the address book `file`, in place of --board")
	cli.InsecureFlag(cmd, &s.allowInsecure)
}

func (s *voterSource) online() bool { return s.network != "" || len(s.boards) > 0 }

func (s *voterSource) election(cmd *cobra.Command) (e *voter.Election, err error) {
	switch {
	case s.manifest != "":
		e, err = s.readManifest()
	case s.identity != "" && len(s.boards) > 0:
		e, err = fromAnyBoard(s.boards, func(url string) (*voter.Election, error) {
			return voter.FetchElection(cmd.Context(), url, s.identity, s.allowInsecure)
		})
	default:
		return nil, cli.Usagef("name the election: give --board and --election from your letter, or --manifest")
	}
	if err == nil && e.Insecure() {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning:", election.ErrInsecure)
	}
	return e, err
}

func (s *voterSource) readManifest() (*voter.Election, error) {
	manifest, err := record.ReadFile(s.manifest, election.MaxManifestSize)
	if err != nil {
		return nil, err
	}
	e, err := voter.LoadElection(manifest, s.allowInsecure)
	if err == nil && s.identity != "" {
		err = e.CheckIdentity(s.identity)
	}
	return e, err
}

func (s *voterSource) connect(ctx context.Context, e *voter.Election, class int) (c *voter.Client, err error) {
	config := voter.Config{Election: e, Class: class}
	switch {
	case s.network != "":
		config.Network, err = record.ReadNetwork(s.network)
	case len(s.boards) > 0:
		config.Network, err = fromAnyBoard(s.boards, func(url string) (*voter.Network, error) {
			network, err := voter.FetchNetwork(ctx, url)
			if err == nil {
				err = e.CheckNetwork(network)
			}
			return network, err
		})
	default:
		err = cli.Usagef("say where the election is held: give --board or --network")
	}
	if err != nil {
		return nil, err
	}
	if c, err = voter.Connect(ctx, config); err != nil {
		return nil, cli.WithHint(err, "nothing was sent; the election may not be set up yet, so try again later")
	}
	return c, nil
}

func fromAnyBoard[T any](urls []string, fetch func(url string) (T, error)) (value T, err error) {
	var errs []error
	for _, url := range urls {
		if value, err = fetch(url); err == nil {
			return value, nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", url, err))
	}
	return value, cli.WithHint(errors.Join(errs...), "nothing was sent; check the address and the fingerprint against your letter, or give another of its addresses")
}
