package mixer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder"
	"hustings/internal/util/hedge"
)

// decryptions decrypts the final list under the mixer's own keys, and under its
// shares of any mixer's that the custodians stand in for.
func (m *mixer) decryptions(ctx context.Context) error {
	s, err := m.await(ctx, func(s sight) bool { return s.final() || s.Complete })
	if err != nil || s.final() {
		return err
	}
	m.report.note("chain verified", time.Time{})
	if err := m.MayDecrypt(s.Status, m.Self.Index); errors.Is(err, keyholder.ErrNotInChain) {
		m.node.Log.Warn("the custodians stood in for this mixer", "error", err)
		return nil
	}
	served := map[int]bool{}
	for next := m.Self.Index; ; {
		if err := m.decryptFor(ctx, next); err != nil {
			return err
		}
		served[next] = true
		s, err := m.await(ctx, func(s sight) bool {
			for next = range m.Election.Mixers {
				if !served[next] && m.State.Lost(next) {
					return true
				}
			}
			return s.final()
		})
		if err != nil || s.final() {
			return err
		}
	}
}

// decryptFor posts decryptions with one mixer's keys until a valid one is in the log.
func (m *mixer) decryptFor(ctx context.Context, mixer int) error {
	for try := 0; m.State.Summary().Phase < election.Final; try++ {
		duty, owed, err := m.Owes(ctx, mixer)
		if err != nil || !owed {
			return err
		}
		if duty.Number > 1 {
			m.node.Log.Warn("this mixer's last decryption is wrong, so it makes another")
			_ = hedge.Pause(ctx, try) // If ctx has ended, Decrypt says so.
		}
		if mixer == m.Self.Index {
			duty.Secrets = m.Key.BallotSecrets(m.Election)
		} else if duty.Secrets, err = m.HeldSecrets(mixer); err != nil {
			return err
		}
		// Each try has its own steps, in case one of those was what went wrong.
		began, steps := time.Now(), fmt.Sprintf("decryption-%d-%d", mixer, duty.Number)
		entry, err := m.prover.Decrypt(ctx, duty, m.Store.Offer, m.work(Decrypt, steps))
		if err != nil {
			return err
		}
		owner := election.Party{Role: election.Mixer, Index: mixer}
		m.report.note("decrypted", began, "for", owner)
		began = time.Now()
		if err := m.publish(ctx, entry); err != nil {
			return err
		}
		m.report.note("decryption on the record", began, "for", owner)
	}
	return nil
}
