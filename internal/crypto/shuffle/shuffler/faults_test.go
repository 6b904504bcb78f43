package shuffler

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffletest"
	"hustings/internal/crypto/shuffle/vec"
)

func (p *poll) findFault(m mixed) error {
	return p.FindFault(p.t.Context(), m.Statement, lists.Bytes(m.proof, 1), p.list(m.input), p.list(m.output), lists.Work{})
}

type faultyShuffle struct{ *shuffletest.Faulty }

func (g faultyShuffle) TranslateVarTime(dst, dstRoots, src, roots []byte, table group.Table, k []group.Scalar) (bool, error) {
	defer g.FlipBytes(dst)
	return g.Group.TranslateVarTime(dst, dstRoots, src, roots, table, g.FlipScalars(k))
}

// One bit is flipped in each step of the shuffle and its proof in turn. Whatever then passes the prover's own
// check must be the very shuffle and proof that a sound machine makes. In the small group a flipped bit
// mostly gives another valid element, which is the harder case.
func TestAProversOwnCheckFindsEveryFlippedBit(t *testing.T) {
	for _, width := range []int{1, 3} {
		p := newColumnPoll(t, group.TestSmall(), 19, width)
		sound, right := p.Group, p.mix(0, 4, p.ballots, nil)
		if err := p.findFault(right); err != nil {
			t.Fatal(err)
		}
		faulty, found := shuffletest.NewFaulty(sound, 1), 0
		for step := range faulty.Steps() {
			p.Group = faultyShuffle{faulty}
			made, err := p.mixUntrusted(4)
			p.Group = sound
			if err != nil || p.findFault(made) != nil {
				found++
			} else if !bytes.Equal(made.output, right.output) || !bytes.Equal(made.proof, right.proof) {
				t.Errorf("at width %d, a fault in step %d passed", width, step)
			}
		}
		t.Logf("at width %d, %d faults were found", width, found)
		if found < 100 {
			t.Errorf("at width %d, only %d faults changed anything", width, found)
		}
	}
}

// mixUntrusted is mix on a machine that may fail, or stop at an element that it has spoiled.
func (p *poll) mixUntrusted(rows int) (m mixed, err error) {
	defer func() {
		if recover() != nil {
			err = lists.ErrFault
		}
	}()
	return p.mix(0, rows, p.ballots, nil), nil
}

func TestAProversOwnCheckMakesEveryCheck(t *testing.T) {
	inBothVersions(t, func(t *testing.T, newPoll pollMaker) {
		p := newPoll(t, group.Ristretto255(), 19, 2)
		right := p.mix(0, 8, p.ballots, nil)
		for check, forged := range p.forgeries(right) {
			if got := verdict(p.findFault(forged)); got != check {
				t.Errorf("the forgery for %s gave %s", check, got)
			}
		}
		random := rand.New(rand.NewPCG(1, 2))
		for range 100 {
			flipped := right
			flipped.proof = slices.Clone(right.proof)
			flipped.proof[random.IntN(len(right.proof))] ^= 1 << random.IntN(8)
			if p.findFault(flipped) == nil {
				t.Fatal("a proof with a flipped bit passed")
			}
		}
	})
}

// A wrong τ_h spoils no sum of the prover's. That proof and the right one would together show the permutation.
func TestAProversOwnCheckFindsAWrongSumOfRandomness(t *testing.T) {
	p := newColumnPoll(t, group.Ristretto255(), 19, 2)
	spoiled := p.cheat(p.mix(0, 8, p.ballots, nil), func(round int, pr *prover) {
		if round == 2 {
			pr.weightedRandomness = vec.Add(pr.weightedRandomness, vec.One)
		}
	})
	if got := verdict(p.findFault(spoiled)); got != "S15" {
		t.Errorf("the verdict is %s", got)
	}
}

func TestChangesThatCancelPassOnlyTheProversOwnCheck(t *testing.T) {
	p := newColumnPoll(t, group.Ristretto255(), 19, 2)
	changed := p.mix(0, 8, p.ballots, func(output []byte) {
		p.shift(output[32:], 2)
		p.shift(output[64:], -1)
	})
	if own, chain := verdict(p.findFault(changed)), verdict(p.verify(changed)); own != "ok" || chain != "S15" {
		t.Errorf("the prover's own check gave %s, and the chain's %s", own, chain)
	}
}
