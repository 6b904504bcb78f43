package mixer

import (
	"context"
	"maps"
	"slices"
	"sync"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
	"hustings/internal/util/wait"
)

// maxGuesses is how many of its attempts a mixer will stake on unverified lists.
// After that it waits for verified ones, so nobody upstream can use them all up.
const maxGuesses = 32

// rumours holds the last output that each other mixer has announced.
type rumours struct {
	wait.Value[map[election.Party]record.Release]
}

// listen follows the other mixers' announcements.
func (m *mixer) listen(ctx context.Context) error {
	var wg sync.WaitGroup
	for i, peer := range m.Peers(election.Mixer) {
		if other := (election.Party{Role: election.Mixer, Index: i}); other != m.Self {
			wg.Go(func() {
				record.WatchMixer(ctx, peer, func(status record.MixerReport) {
					if len(status.Released) > 0 {
						m.rumours.hear(other, status.Released[len(status.Released)-1])
					}
					m.Verifier.Preview(status.Entry)
				})
			})
		}
	}
	wg.Wait()
	return nil
}

func (r *rumours) hear(from election.Party, release record.Release) {
	r.Update(func(old map[election.Party]record.Release) map[election.Party]record.Release {
		outputs := map[election.Party]record.Release{} // Sights share the old map.
		maps.Copy(outputs, old)
		outputs[from] = release
		return outputs
	})
}

// sight is all that a mixer knows at one moment. Its methods decide what the
// mixer does, and read nothing else.
type sight struct {
	verifier.Status
	phase election.Phase
	// attempts holds each mixer's attempts, in order.
	attempts map[election.Party][]attempt
	heard    map[election.Party]record.Release
}

func (s sight) final() bool { return s.phase == election.Final }

// attempt is an Attempt entry and what became of it.
type attempt struct {
	*election.Attempt
	// completion is nil while the attempt is open, and if it was abandoned.
	completion *election.Completion
	// failed says that it was abandoned, or that its proof is wrong.
	failed bool
}

func (a attempt) open() bool { return a.completion == nil && !a.failed }

func newSight(status verifier.Status, notices []election.Notice, heard map[election.Party]record.Release) sight {
	s := sight{Status: status, attempts: map[election.Party][]attempt{}, heard: heard}
	latest := func(mixer int) *attempt {
		all := s.attempts[election.Party{Role: election.Mixer, Index: mixer}]
		return &all[len(all)-1] // The state machine lets only an open attempt end.
	}
	for _, n := range notices {
		switch entry := n.Entry.(type) {
		case *election.Attempt:
			author := election.Party{Role: election.Mixer, Index: entry.Mixer}
			s.attempts[author] = append(s.attempts[author], attempt{Attempt: entry})
		case *election.Abandon:
			latest(entry.Mixer).failed = true
		case *election.Completion:
			a := latest(entry.Mixer)
			a.completion = entry
			a.failed = slices.ContainsFunc(status.Rejected, func(f *verifier.Finding) bool { return *f.Entry == n.Index })
		}
	}
	return s
}

// await returns the first sight of which done holds.
func (m *mixer) await(ctx context.Context, done func(sight) bool) (sight, error) {
	for {
		status, logged := m.Verifier.Status()
		heard, announced := m.rumours.Watch()
		s := newSight(status, m.State.Notices(0), heard)
		if s.phase = m.State.Summary().Phase; done(s) {
			return s, nil
		}
		select {
		case <-logged:
		case <-announced:
		case <-ctx.Done():
			return s, context.Cause(ctx)
		}
	}
}

// until returns a context that ends once over holds.
func (m *mixer) until(ctx context.Context, over func(sight) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = m.await(ctx, over) // It fails only if ctx has already ended.
	}()
	return ctx, cancel
}

// openAttempt returns the attempt that a mixer has yet to end, if any.
func (s sight) openAttempt(mixer election.Party) *election.Attempt {
	if all := s.attempts[mixer]; len(all) > 0 && all[len(all)-1].open() {
		return all[len(all)-1].Attempt
	}
	return nil
}

// place is where a shuffle would stand in the chain.
type place struct {
	position int
	input    election.Hash
}

func placeOf(a *election.Attempt) place { return place{a.Position, a.Input} }

// due reports whether the chain still needs a shuffle by mixer.
func (s sight) due(mixer election.Party) bool {
	return !s.final() && slices.Index(s.Order, mixer) >= len(s.Chain)
}

// turn returns the place that a mixer's shuffle will have if every list upstream
// proves good. It reports false until those lists exist.
func (s sight) turn(mixer election.Party) (place, bool) {
	at := place{len(s.Chain), s.Last.Index}
	if !s.Closed || !s.due(mixer) {
		return at, false
	}
	for s.Order[at.position] != mixer {
		output, ok := s.output(s.Order[at.position], at)
		if !ok || len(s.attempts[mixer]) > maxGuesses {
			return at, false
		}
		at = place{at.position + 1, output}
	}
	return at, true
}

// output returns a mixer's list for a place: that of its earliest completion
// not known to be wrong, or else the one announced for its open attempt.
func (s sight) output(mixer election.Party, at place) (election.Hash, bool) {
	for _, a := range s.attempts[mixer] {
		switch {
		case a.failed || placeOf(a.Attempt) != at:
		case a.completion != nil:
			return a.completion.Output.Index, true
		case s.heard[mixer].Attempt == a.Number:
			return s.heard[mixer].Output, true
		}
	}
	return election.Hash{}, false
}

// failures counts a mixer's failed attempts at a place.
func (s sight) failures(mixer election.Party, at place) (count int) {
	for _, a := range s.attempts[mixer] {
		if a.failed && placeOf(a.Attempt) == at {
			count++
		}
	}
	return count
}
