package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/meetingapi"
	"hustings/internal/transport/remote"
)

// A Recalled is a round that has been put, as the replicas have it now.
type Recalled struct {
	// Client looks up and checks the round's ballots.
	Client *Client
	// Over says that the round takes no more ballots, and Void that none of them counts.
	Over, Void bool
}

// Recall returns any round that has been put, even after the adjournment.
func (m *Meeting) Recall(ctx context.Context, number int) (Recalled, error) {
	e, err := m.readNotice(ctx, number)
	if err != nil {
		return Recalled{}, err
	}
	c, err := newKeylessClient(m.configOf(e))
	if err != nil {
		return Recalled{}, err
	}
	entries, err := c.board.AllEntries(ctx, meetingapi.Kinds...)
	if err != nil {
		return Recalled{}, err
	} else if len(entries) == 0 || entries[0].Kind() != election.KindOpen {
		return Recalled{}, fmt.Errorf("vote %d has not been put", number)
	}
	state := meetingapi.Open
	for _, entry := range entries {
		state = state.After(entry.Kind())
	}
	keys, err := c.board.Keys(ctx)
	if err != nil {
		return Recalled{}, err
	}
	c = c.withKeys(keys, m.config.Class)
	return Recalled{c, state > meetingapi.Open, state == meetingapi.Void}, c.prepare(m.config.Voters)
}

// readNotice derives a round's manifest from the meeting's own log, which outlasts the issuers and their news.
func (m *Meeting) readNotice(ctx context.Context, number int) (round *election.Election, err error) {
	meeting := m.config.Election.checked
	replicas := remote.Servers(cmp.Or(m.config.HTTP, NewHTTPClient()), m.config.Network.MembersURLs(meeting, election.Board)...)
	if len(replicas) == 0 {
		return nil, errors.New("the address book has no public URL for any board replica")
	}
	log := remote.NewLog(meeting, replicas)
	latest, err := log.Latest(ctx)
	if err != nil {
		return nil, err
	}
	err = log.Read(ctx, latest, 0, func(_ int64, entries [][]byte) error {
		for _, raw := range entries {
			entry, err := meeting.Parse(raw)
			if notice, ok := entry.(*election.RoundNotice); ok && notice.Number == number {
				round, err = meeting.RoundOf(notice)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && round == nil {
		err = fmt.Errorf("the meeting has no vote %d", number)
	}
	return round, err
}

// Settle stores and returns the receipt that an earlier Vote has missed. It returns nil if the log has no such ballot.
func (w *Wallet) Settle(ctx context.Context) (*Receipt, error) {
	_, receipt, err := w.arrived(ctx)
	if receipt == nil {
		return nil, err
	}
	return receipt, w.finish(receipt)
}
