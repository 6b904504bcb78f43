package voter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

// ErrNotSent marks a vote that gave up before it sent its ballot.
var ErrNotSent = errors.New("no ballot can be saved now")

// Expect makes Vote fail with ErrChanged, before it sends the ballot, unless the ballot paper
// still says what the member was shown: the result of Client.Wording for a language.
// A change that is logged after the claim may come too late for that.
func (w *Wallet) Expect(shown *Wording, language string) { w.shown = shownPaper{shown, language} }

// OnQueued has Vote call queued when the member is told that others came first.
func (w *Wallet) OnQueued(queued func()) { w.place.Queued = queued }

// awaitPoll returns the poll's phase, and the issuer to claim at. Before a claim it waits for the member's turn, and until a
// ballot could follow: a secret that is lost between the two is a lost vote, so that time must not last as long as an outage.
// To be sure of every change, it waits for the word of a majority of the replicas.
func (w *Wallet) awaitPoll(ctx context.Context, claiming, sure bool) (phase election.Phase, issuer int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // Requests that lost a race must not last until the cast.
	c := w.client
	issuer = c.homeIssuer()
	place := w.place
	place.RoundTrip = c.start.took
	var last error
	for rounds := new(hedge.Rounds); ctx.Err() == nil; {
		next := time.After(rounds.Gap())
		var outage, err error
		if claiming {
			issuer, outage = c.AskTurn(ctx, issuer, &place)
		}
		known := c.news.Load()
		if sure || outage != nil || phaseAfter(known.entries) != election.Voting {
			known, err = c.askForLatest(ctx)
		}
		if err == nil {
			entries := known.entries
			switch phase := phaseAfter(entries); {
			case phase < election.Voting:
				return phase, issuer, &Refusal{Reason: TooEarly, Message: "the poll is not open yet"}
			case w.shown.differs(w.client, entries):
				return phase, issuer, ErrChanged
			case outage == nil || phase > election.Closing: // After the close, the nodes say what became of the vote.
				return phase, issuer, nil
			}
			err = outage
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		wait.For(ctx, next)
	}
	return 0, issuer, fmt.Errorf("%w: %w (the last answers: %s)", ErrNotSent, context.Cause(ctx), printable(fmt.Sprint(last)))
}

// phaseAfter returns the phase that the entries about a poll lead to: Setup, Voting, Closing or Mixing.
func phaseAfter(entries []election.Entry) election.Phase {
	phase := election.Setup
	for _, entry := range entries {
		switch kind := entry.Kind(); {
		case kind == election.KindOpen, kind == election.KindExtend && phase == election.Closing:
			phase = election.Voting
		case kind == election.KindLastCall:
			phase = election.Closing
		case kind == election.KindClose:
			phase = election.Mixing
		}
	}
	return phase
}

// refuseAfterClose says why a secret can get no credential in a poll that has closed, whose issuers may be gone.
// It returns nil if the secret has claimed the slot, or if the nodes cannot tell.
func (w *Wallet) refuseAfterClose(ctx context.Context, secret Secret) error {
	switch claim, own, unknown := w.findClaim(ctx, secret); {
	case own || unknown != nil:
		return nil
	case claim != nil:
		return &TakenError{Earlier: claim}
	}
	return &Refusal{Reason: TooLate, Message: "the poll has closed, and nobody has used your codes"}
}

// castAfterClose is Cast for a poll that has closed. It first asks what
// became of the credential.
func (c *Client) castAfterClose(ctx context.Context, ballot *Ballot) (*Receipt, error) {
	receipt, err := c.FindReceipt(ctx, ballot.Credential)
	switch {
	case errors.Is(err, boardapi.ErrNone):
		return nil, &Refusal{Reason: TooLate, Message: "the poll has closed, and the public record holds no ballot of yours"}
	case err != nil:
		return c.Cast(ctx, ballot, AnyNode)
	case !bytes.Equal(receipt.Entry, c.e.Encode(ballot)):
		return nil, &TakenError{Earlier: receipt}
	}
	return receipt, nil
}
