package audit_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/verifier"
	"hustings/internal/testkit/electiontest"
)

// liveMix returns a closed poll of five mixers, a verifier that follows it as a node does, and the
// number of times that this has begun to weigh a list.
func liveMix(t *testing.T, scope verifier.Scope) (*poll, *rig, *atomic.Int64) {
	p := openPoll(t, electiontest.Config{Mixers: 5}, len(markings))
	p.Close()
	weighings := new(atomic.Int64)
	progress := func(_ string, fraction float64) {
		if fraction == 0 {
			weighings.Add(1)
		}
	}
	return p, newRig(t, p, verifier.Config{Scope: scope, Store: must(chunk.OpenStore(t.TempDir())), Progress: progress}), weighings
}

// Each proof comes only when the verifier has nothing left to do. Of the six lists, the last but one is
// weighed twice, so that less remains after the last proof.
func TestAListWaitsForBothItsProofs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, r, weighings := liveMix(t, verifier.ScopeChain)
		list := p.FirstList()
		for mixer := range p.Mixers {
			list = p.Shuffle(list, mixer, mixer)
			r.feed(len(p.Entries))
			synctest.Wait()
		}
		if s, _ := r.Status(); !s.Complete || weighings.Load() != 7 {
			t.Errorf("after %d weighings, the chain is complete: %v", weighings.Load(), s.Complete)
		}
	})
}

func TestASilentMixerOnlyDelaysTheVerdictBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, r, _ := liveMix(t, verifier.ScopeChain)
		p.Shuffle(p.FirstList(), 0, 0)
		began := time.Now()
		s := r.settle(len(p.Entries))
		waited, most := time.Since(began), time.Duration(p.MixerDeadlineSeconds)*time.Second/8
		if len(linksOf(s)) != 1 || waited == 0 || waited > most {
			t.Errorf("the links are %v after %v", linksOf(s), waited)
		}
	})
}

// A mixer checks the slices only to learn whether it must publish its shares. Whoever counts always checks them.
func TestOnlyAMixerLeavesTheSlicesToTheResult(t *testing.T) {
	for _, c := range []struct {
		scope          verifier.Scope
		result, proved bool
	}{{verifier.ScopeChain, true, false}, {verifier.ScopeChain, false, true}, {verifier.ScopeCount, true, true}, {verifier.ScopeAll, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			p, r, _ := liveMix(t, c.scope)
			last := p.Mix()
			p.DecryptBySlices(last, electiontest.SliceFaults{})
			r.feed(len(p.Entries))
			synctest.Wait()
			if c.result {
				p.PostResult(last)
			}
			if s := r.settle(len(p.Entries)).Stacks[0].Slices; s.Proved != c.proved || s.Failed {
				t.Errorf("%+v: proved is %v, and failed is %v", c, s.Proved, s.Failed)
			}
		})
	}
}
