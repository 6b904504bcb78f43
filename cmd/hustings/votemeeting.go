package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/protocol/election"
	"hustings/voter"
)

// connect returns the client of an election, or of a meeting's round as soon as that is open or is found to be over.
func (o *voteOptions) connect(cmd *cobra.Command, e *voter.Election, class int) (poll voter.Recalled, err error) {
	number := o.source.round
	if !e.IsMeeting() {
		poll.Client, err = o.source.connect(cmd, e, class)
		return poll, err
	} else if number == 0 && o.yes {
		return poll, cli.Usagef("in a meeting, --yes needs --vote, so that your marks cannot go to another question")
	}
	meeting, err := o.source.enter(cmd, e, class)
	if err != nil {
		return poll, err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Waiting for the chair to put the vote...")
	opened := make(chan voter.Round, election.MaxRounds)
	go func() { // It lasts as long as the command, since it also tells the client when the round has ended.
		defer close(opened)
		for round := range meeting.Follow(cmd.Context(), nil, voter.AnyNode) {
			if number == 0 || number == round.Number {
				opened <- round
			}
		}
	}()
	// The news has only the open rounds, so the replicas are asked about one that it has not brought after a moment.
	const moment = time.Second
	end := time.Now().Add(o.timeout)
	for pause := moment; ; pause *= 2 {
		select {
		case round, ok := <-opened:
			if ok {
				fmt.Fprintf(cmd.ErrOrStderr(), "Vote %d is open.\n", round.Number)
				return voter.Recalled{Client: round.Client}, nil
			}
			end = time.Now()
		case <-time.After(min(pause, time.Until(end))):
		}
		if number != 0 {
			if poll, err = meeting.Recall(cmd.Context(), number); err == nil && poll.Over {
				return poll, nil
			}
		}
		if !time.Now().Before(end) {
			return poll, cli.WithHint(errors.Join(errors.New("no such vote is open to you"), err),
				"this run has sent nothing; to learn what became of an earlier ballot, give the number of its vote with --vote")
		}
	}
}

// settle says what became of this device's ballot in a round that is over.
func (o *voteOptions) settle(cmd *cobra.Command, round voter.Recalled, codes []voter.Code) error {
	number := o.source.round
	if round.Void {
		return voidError(number)
	} else if o.check {
		return cli.Usagef("vote %d has closed, and --check works only in one that is open", number)
	}
	wallet, err := round.Client.Wallet(o.dir, codes)
	if err != nil {
		return err
	} else if wallet.Receipt() != nil {
		return alreadyVoted(wallet)
	}
	receipt, err := persist(cmd, o.timeout, wallet.Settle)
	if err != nil {
		return cli.WithHint(fmt.Errorf("vote %d has closed, and your ballot may be saved: %w", number, err), "run the same command again")
	} else if receipt == nil {
		return fmt.Errorf("vote %d has closed, and has no ballot from this device", number)
	}
	return savedBallot{receipt: receipt, path: wallet.ReceiptPath()}.print(cmd, round.Client.Election(), *o.asJSON)
}
