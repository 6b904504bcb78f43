package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"
	"golang.org/x/mod/sumdb/tlog"

	"hustings/cmd/cli"
	"hustings/internal/party/board"
	"hustings/internal/party/intake"
	"hustings/internal/party/issuer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

func newBoardCommand() *cobra.Command {
	var (
		options  board.Options
		readMiB  int
		without  []int
		newEpoch bool
	)
	consent := consent{log: func(n *node.Node) tlog.Tree { return board.StoredLog(n.DataDir, n.Election) }}
	kind, risk, started := election.RiskUnvouched, board.UnvouchedRisk, false
	cmd := cli.NodeCommand(election.Board, "Run a replica of the bulletin board, which keeps the public record", func(ctx context.Context, n *node.Node) (err error) {
		options.ReadRate = readMiB << 20
		// A replica comes here again in a new epoch. It must then still leave out the same replicas, and ask for no further one.
		accepted := len(without) > 0
		if !started {
			accepted, err = consent.accept(n, kind, risk)
		}
		if err != nil {
			return err
		}
		if !started && !accepted && kind != election.RiskUnvouched {
			name, err := consent.name(n)
			return cmp.Or(err, cli.Usagef("%s. To go on all the same, add --accept-risk %s", risk, name))
		}
		options.NewEpoch = newEpoch && !started
		options.AcceptRisk = accepted && (!newEpoch || len(without) > 0)
		started = true
		return consent.run(n, func() error { return board.Run(ctx, n, options) })
	})
	cmd.Long = "Run a replica of the bulletin board. A replica with an empty, old or damaged data folder\n" +
		"fetches what it lacks from the others, so a new machine needs only the key folder. If damage\n" +
		"makes its log look like one of another version or election, it stops until you move that aside.\n\n" +
		"When most replicas start at once, they wait until the mixers and issuers have shown that no\n" +
		"entry is lost. If those cannot be started, stop the replica, and give --accept-risk the name\n" +
		"of its log, which is in its last line. Members can vote only once the issuers have answered.\n" +
		"If the board waits for replicas that are gone for good, start each of the others with\n" +
		"--without and their numbers. If it says that entries are lost, and no disk that holds them\n" +
		"can be found, start each replica with --new-epoch."
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if readMiB < 1 || readMiB > 1<<10 {
			return cli.Usagef("--read-rate must be from 1 to 1024")
		}
		if len(without) > 0 {
			kind = election.RiskWithout
			risk = board.WithoutRisk
		}
		if newEpoch {
			kind = election.RiskNewEpoch
			risk = board.NewEpochRisk
		}
		for _, number := range without {
			options.Without = append(options.Without, number-1)
		}
		return nil
	}
	flags := cmd.Flags()
	flags.IntVar(&readMiB, "read-rate", board.DefaultReadRate>>20, "the `MiB` a second of the record that the public may download until the poll closes; about 40% of the link")
	// --without lets the board go on after replicas are lost for good, and is off since they may be the only holders of saved ballots. Turn it on
	// only when their disks cannot be recovered. See journal/board/rejoin.md.
	flags.IntSliceVar(&without, "without", nil, "go on without the replicas with these `numbers`, which are gone for good")
	// --new-epoch ends the halt of a board that has lost batches which it had ordered, and is off since they may have receipts. Turn it on
	// only when no disk that holds them can be recovered. See journal/board/trials/hotstuff-linking.md.
	flags.BoolVar(&newEpoch, "new-epoch", false, "give up the entries that the board has ordered and no running replica holds")
	acceptRiskFlag(cmd, &consent.given, "restart without the mixers and issuers that do not answer, or as --without or --new-epoch says")
	return cmd
}

func newIssuerCommand() *cobra.Command {
	var data string
	var readMiB uint16
	consent := consent{log: func(n *node.Node) tlog.Tree {
		head, _ := issuer.StoredHead(n.KeyDir, n.Election) // The issuer reports a damaged one.
		return head.Tree
	}}
	cmd := cli.NodeCommand(election.Issuer, "Run a node that signs voters' credentials, blind", func(ctx context.Context, n *node.Node) error {
		n.DataDir = data
		accepted, err := consent.accept(n, election.RiskUnvouched, issuer.UnvouchedRisk)
		if err != nil {
			return err
		}
		return consent.run(n, func() error { return issuer.Options{AcceptRisk: accepted, ReadRate: int(readMiB) << 20}.Run(ctx, n) })
	})
	acceptRiskFlag(cmd, &consent.given, "start without the issuers and replicas that do not answer")
	cmd.Flags().Uint16Var(&readMiB, "read-rate", board.DefaultReadRate>>20, "the `MiB` a second that pictures may take; about 40% of the link, since it paces the voting page too")
	cmd.Flags().StringVar(&data, "data", "", "the `folder` in which to save the roll and the claims, for a quick restart (default: the key folder)")
	return cmd
}

func newIntakeCommand() *cobra.Command {
	return cli.NodeCommand(election.Intake, "Run a node that checks ballots and takes them to the board", intake.Run)
}
