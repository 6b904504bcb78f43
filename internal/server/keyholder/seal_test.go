package keyholder

import (
	"errors"
	"testing"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// A mixer needs both the replicas' entry and its own clock. Here the replicas sign whatever the time.
func TestNoShareUnderTheSeal(t *testing.T) {
	for hold, onceUnsealed := range map[time.Duration]error{-time.Hour: nil, time.Hour: ErrHeld} {
		p := electiontest.New(t, electiontest.Config{Mixers: 1, Edit: func(m *election.Manifest) {
			m.Opens = 1
			m.Closes = 2
			m.HeldUntil = time.Now().Add(hold).Unix()
		}})
		p.Open()
		p.Vote(count.Marks{{1}, {1}, {count.For}})
		p.Close()
		p.Mix()
		if err := decrypt(t, settledView(t, p, t.TempDir()), 0); !errors.Is(err, ErrSealed) {
			t.Errorf("held for %v and sealed, it gives %v", hold, err)
		}
		p.Post(&election.Unseal{})
		v := settledView(t, p, t.TempDir())
		if err := v.MayDecrypt(v.StackStatus(0), 0); !errors.Is(err, onceUnsealed) {
			t.Errorf("held for %v and unsealed, it gives %v", hold, err)
		}
	}
}

// Replicas that give up the papers early open nothing.
func TestNoShareBeforeThePapersDeadline(t *testing.T) {
	for limit, want := range map[int64]error{1800: nil, 7200: ErrHeld} {
		p := electiontest.New(t, electiontest.Config{Mixers: 1, Edit: func(m *election.Manifest) {
			electiontest.TakePaper(m)
			m.Opens, m.Closes, m.PapersBySeconds = 1, time.Now().Add(-time.Hour).Unix(), limit
		}})
		p.Open()
		p.Vote(count.Marks{{1}, {1}, {count.For}})
		p.Close()
		p.Mix()
		p.Post(&election.Unseal{Incomplete: true})
		v := settledView(t, p, t.TempDir())
		if err := v.MayDecrypt(v.StackStatus(0), 0); !errors.Is(err, want) {
			t.Errorf("an hour into a limit of %d s, it gives %v", limit, err)
		}
	}
}
