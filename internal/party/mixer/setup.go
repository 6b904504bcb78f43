package mixer

import (
	"context"
	"errors"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

// setUp posts the mixer's key. If there are custodians, it also puts that key in
// escrow, and confirms the shares that the other mixers have dealt to it. Every step
// can safely be repeated.
func (m *mixer) setUp(ctx context.Context) error {
	e, self := m.Election, m.Self.Index
	if err := m.Await(ctx, func(s election.Summary) bool { return s.Phase >= election.Setup }); err != nil {
		return err
	}
	if err := m.postOnce(ctx, e.NewMixerKey(self, m.Key.BallotSecrets(e))); err != nil || len(e.Custodians) == 0 {
		return err
	}
	escrows, err := m.Key.Escrows(e, self)
	if err != nil {
		return err
	}
	for _, escrow := range escrows {
		if err := m.postOnce(ctx, escrow); err != nil {
			return err
		}
	}
	err = m.Await(ctx, func(election.Summary) bool {
		refusal := m.State.Peek(&election.EscrowConfirm{Holder: m.Self}).Refusal
		return refusal == nil || refusal.Reason != election.TooEarly
	})
	if err != nil {
		return err
	}
	confirm, err := e.NewEscrowConfirm(m.State.Notices(0), m.Self, m.Key.Box())
	if err != nil {
		m.node.Log.Error("a share in escrow is bad, so the poll cannot open: start a new election without its dealer", "error", err)
		return nil
	}
	return m.postOnce(ctx, confirm)
}

func (m *mixer) postOnce(ctx context.Context, entry election.Entry) error {
	if m.State.Peek(entry).Refusal != nil {
		return nil
	}
	return m.Post(ctx, entry)
}

// ShowBackup proves on the board that a backup restores a mixer's secrets. The
// identity must have been loaded from the backup, not from the live key folder.
func ShowBackup(ctx context.Context, backup *node.Identity) error {
	if backup.Self.Role != election.Mixer {
		return errors.New("only a mixer shows a backup")
	}
	e := backup.Election
	_, err := backup.Board.Post(ctx, backup.Sign(e.NewBackup(backup.Self.Index, backup.Key.BallotSecrets(e))))
	return err
}
