package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
	"hustings/voter"
)

// voterSource says where a voter's commands find the election.
type voterSource struct {
	boards                      []string
	identity, manifest, network string
	allowInsecure               bool
	// patience is how long each step is tried again while the servers are busy or out of reach.
	patience time.Duration
	// started is what the host that gave the election also said.
	started voter.Config
	// round is the number of a meeting's vote, and recalled is its client once recall has returned.
	round    int
	recalled *voter.Client
}

func (s *voterSource) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&s.boards, "board", nil, "a `URL` from your letter, or that of a server that keeps the record (under a charter, only HOST/board/NAME); repeat it to have others to fall back on")
	flags.StringVar(&s.identity, "election", "", "the election's `reference` from your letter, or its whole hash")
	flags.StringVar(&s.manifest, "manifest", "", "the election's manifest `file`, in place of --election")
	flags.StringVar(&s.network, "network", "", "the address book `file`, in place of --board")
	flags.IntVar(&s.round, "vote", 0, "in a meeting, the `number` of the vote")
	cli.InsecureFlag(cmd, &s.allowInsecure)
}

func (s *voterSource) online() bool { return s.network != "" || len(s.boards) > 0 }

func (s *voterSource) election(cmd *cobra.Command) (e *voter.Election, err error) {
	switch {
	case s.manifest != "":
		e, err = s.readManifest()
	case s.identity != "" && len(s.boards) > 0 && s.network == "":
		s.started, err = fromAnyBoard(cmd, s, func(ctx context.Context, url string) (voter.Config, error) {
			return voter.Start(ctx, url, s.identity, s.allowInsecure)
		})
		e = s.started.Election
	case s.identity != "" && len(s.boards) > 0:
		e, err = fromAnyBoard(cmd, s, func(ctx context.Context, url string) (*voter.Election, error) {
			return voter.FetchElection(ctx, url, s.identity, s.allowInsecure)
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

// locate finds the election's nodes, once.
func (s *voterSource) locate(cmd *cobra.Command, e *voter.Election) (config voter.Config, err error) {
	config = s.started
	config.Election = e
	switch {
	case config.Network != nil:
	case s.network != "":
		config.Network, err = addressbook.ReadNetwork(s.network)
	case len(s.boards) > 0:
		config.Network, err = fromAnyBoard(cmd, s, func(ctx context.Context, url string) (*voter.Network, error) {
			network, err := voter.FetchNetwork(ctx, url)
			if err == nil {
				err = e.CheckNetwork(network)
			}
			return network, err
		})
	default:
		err = cli.Usagef("say where the election is held: give --board or --network")
	}
	if err == nil {
		s.started = config
	}
	return config, err
}

func (s *voterSource) enter(cmd *cobra.Command, e *voter.Election, class int) (*voter.Meeting, error) {
	config, err := s.locate(cmd, e)
	if err != nil {
		return nil, err
	}
	config.Class = class
	return voter.Enter(config)
}

// recall returns the election in which a ballot was cast. In a meeting, that is one of its votes, to which connect then leads.
func (s *voterSource) recall(cmd *cobra.Command, e *voter.Election, class int) (*voter.Election, error) {
	if !e.IsMeeting() {
		return e, nil
	} else if s.round == 0 {
		return nil, cli.Usagef("this is a meeting, so give the number of the vote with --vote")
	}
	meeting, err := s.enter(cmd, e, class)
	if err != nil {
		return nil, err
	}
	round, err := persist(cmd, s.patience, func(ctx context.Context) (voter.Recalled, error) { return meeting.Recall(ctx, s.round) })
	if err != nil {
		return nil, err
	} else if round.Void {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning:", voidError(s.round))
	}
	s.recalled = round.Client
	return round.Client.Election(), nil
}

func voidError(round int) error {
	return fmt.Errorf("vote %d is void, and none of its ballots counts", round)
}

func (s *voterSource) connect(cmd *cobra.Command, e *voter.Election, class int) (*voter.Client, error) {
	if s.recalled != nil {
		return s.recalled, nil
	}
	config, err := s.locate(cmd, e)
	if err != nil {
		return nil, err
	}
	config.Class = class
	c, err := persist(cmd, s.patience, func(ctx context.Context) (*voter.Client, error) { return voter.Connect(ctx, config) })
	if err != nil {
		return nil, cli.WithHint(err, "nothing was sent; the election may not be set up yet, so try again later")
	}
	return c, nil
}

func fromAnyBoard[T any](cmd *cobra.Command, s *voterSource, fetch func(ctx context.Context, url string) (T, error)) (T, error) {
	value, err := persist(cmd, s.patience, func(ctx context.Context) (T, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel() // Requests that lost the race end here.
		value, _, err := hedge.Do(ctx, hedge.NewPool(len(s.boards), time.Second, time.Second), 0, func(i int) (T, error) {
			value, err := fetch(ctx, s.boards[i])
			if err != nil {
				err = fmt.Errorf("%s: %w", s.boards[i], err)
			}
			return value, err
		})
		return value, err
	})
	if err != nil {
		err = cli.WithHint(err, "nothing was sent; check the address and the reference against your letter, or give another of its addresses")
	}
	return value, err
}

// persist repeats a read, with a voter's growing pauses, while it fails in a way that may pass and patience lasts.
func persist[T any](cmd *cobra.Command, patience time.Duration, read func(context.Context) (T, error)) (T, error) {
	var rounds hedge.Rounds
	for end, told := time.Now().Add(patience), false; ; told = true {
		next := time.Now().Add(rounds.Gap())
		ctx, cancel := context.WithCancel(cmd.Context())
		value, err := read(ctx)
		cancel() // A request that lost a race would otherwise last until the cast, and date it.
		if !mayPass(err) || next.After(end) {
			return value, err
		}
		if !told {
			fmt.Fprintf(cmd.ErrOrStderr(), "No answer yet, so trying again for up to %v:\n%s\n", patience, record.Printable(err.Error()))
		}
		if !wait.Sleep(cmd.Context(), time.Until(next)) {
			return value, err
		}
	}
}

// mayPass reports whether any server failed by being busy or out of reach. A name that does not exist is a slip.
func mayPass(err error) bool {
	switch err := err.(type) { //nolint:errorlint // It walks the tree itself, to judge each server's error.
	case *remote.Problem:
		return err.Code == remote.Busy
	case remote.StatusError:
		return err >= http.StatusInternalServerError || err == http.StatusTooManyRequests
	case *net.OpError:
		name, ok := errors.AsType[*net.DNSError](err)
		return !ok || !name.IsNotFound
	case interface{ Unwrap() error }:
		return mayPass(err.Unwrap())
	case interface{ Unwrap() []error }:
		return slices.ContainsFunc(err.Unwrap(), mayPass)
	}
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
