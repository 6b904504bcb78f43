package shuffler

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
)

// partners shuffles a list twice, and returns the two statements. As in the statements, both
// inputs are the middle list.
func (p *poll) partners(list []byte, spoilFirst, spoilSecond func([]byte)) (first, second mixed) {
	run := func(position int, input []byte, spoil func([]byte)) []byte {
		output := must(p.shuffler(position).Shuffle(p.t.Context(), p.list(input), p.count, lists.Work{}))
		if spoil != nil {
			spoil(output)
		}
		return output
	}
	middle := run(1, list, spoilFirst)
	first, second = p.statement(1, 4, middle, list), p.statement(2, 4, middle, run(2, middle, spoilSecond))
	first.Role, second.Role = shuffle.First, shuffle.Second
	return first, second
}

func (p *poll) digest(m mixed) [64]byte {
	return p.ChallengesOf(m.Statement, p.decode(p.prove(m, m.Salt))).Digest
}

// prove proves as a partner did in version 3, whose records must still be checked. A first partner's lists
// have changed places, so its permutation is the inverse, and its randomness is taken away.
func (p *poll) prove(m mixed, salt [64]byte) mixed {
	m.Salt = salt
	return p.cheat(m, func(round int, pr *prover) {
		if m.Role == shuffle.First && round == 0 {
			copy(pr.source, pr.places(p.count))
		} else if m.Role == shuffle.First && round == 2 {
			weights, moved := vec.ShortWeights(&pr.T, 0, len(pr.source)), make(vector, p.count)
			for i := range moved {
				moved[i] = weights[pr.source[i]]
			}
			pr.weightedRandomness = vec.Neg(group.InnerProduct(moved, pr.randomness(0, p.count)))
		}
	})
}

func (p *poll) provePair(first, second mixed) (mixed, mixed) {
	return p.prove(first, p.digest(second)), p.prove(second, p.digest(first))
}

// verifyPair checks a pair without its middle list.
func (p *poll) verifyPair(first, second mixed) error {
	var obligations []*shuffle.Obligation
	for _, m := range []mixed{first, second} {
		obligation, err := p.ReadObligation(p.t.Context(), m.Statement, lists.Bytes(m.proof, 1))
		if err == nil {
			err = p.Weigh(p.t.Context(), p.list(m.output), lists.Work{}, obligation.Output())
		}
		obligations = append(obligations, obligation)
		if err != nil {
			return err
		}
	}
	return shuffle.Agree(obligations[0], obligations[1])
}

func TestHonestPartnersPassTogetherAndAloneUnderAnySalt(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		p := newBandedPoll(t, group.TestSmall(), rapid.IntRange(0, 70).Draw(r, "count"), rapid.IntRange(1, 3).Draw(r, "width"))
		if rapid.Bool().Draw(r, "identities") {
			clear(p.ballots)
		}
		first, second := p.partners(p.ballots, nil, nil)
		rows := []int{4, 8, 12, 28, 32}
		p.Form = 3
		if p.Width() == 1 {
			rows = append(rows, 35, 40, 42, 48, 49, 56, 64)
		}
		first.Rows, second.Rows = rapid.SampledFrom(rows).Draw(r, "first rows"), rapid.SampledFrom(rows).Draw(r, "second rows")
		first, second = p.provePair(first, second)
		salt := [64]byte{rapid.Byte().Draw(r, "salt")}
		if err := errors.Join(p.verifyPair(first, second), p.verify(first), p.verify(second), p.verify(p.prove(first, salt)), p.verify(p.prove(second, salt))); err != nil {
			r.Fatal(err)
		}
	})
}

// Whoever knew the weights before fixing one of these could change two votes so that they cancel.
func TestSharedWeightsBindBothPartners(t *testing.T) {
	p := newBandedPoll(t, group.TestSmall(), 5, 1)
	first, second := p.provePair(p.partners(p.ballots, nil, nil))
	weights := func(m mixed) [64]byte { return p.ChallengesOf(m.Statement, p.decode(m)).T }
	original := weights(first)
	if weights(second) != original {
		t.Fatal("the partners have different weights")
	}
	for name, change := range map[string]func(*mixed){
		"middle list": func(m *mixed) { m.Input[31]++ },
		"other list":  func(m *mixed) { m.Output[31]++ },
		"prover":      func(m *mixed) { m.Prover = "mixer:9" },
		"position":    func(m *mixed) { m.Position += 2 },
		"first round": func(m *mixed) { m.proof = slices.Concat(m.proof[32:64], m.proof[32:]) },
		"role": func(m *mixed) {
			m.Role = map[bool]shuffle.Role{true: shuffle.Second, false: shuffle.First}[m.Role == shuffle.First]
		},
	} {
		for _, pair := range [][2]mixed{{first, second}, {second, first}} {
			changed, other := pair[0], pair[1]
			change(&changed)
			other.Salt = p.ChallengesOf(changed.Statement, p.decode(changed)).Digest
			if weights(changed) == original || weights(other) == original {
				t.Errorf("the weights do not depend on the %s partner's %s", pair[0].Role, name)
			}
		}
	}
}

// If the partners shared more than the weights, the second could reuse the first's proof, and
// give out the first's own input.
func TestAPartnerCannotCopyTheHonestProof(t *testing.T) {
	p := newBandedPoll(t, group.Ristretto255(), 19, 1)
	first, copied := p.partners(p.ballots, nil, nil)
	copied.output, copied.Output, copied.proof = first.output, first.Output, p.prove(first, [64]byte{}).proof
	first = p.prove(first, p.ChallengesOf(copied.Statement, p.decode(copied)).Digest)
	copied.Salt, copied.proof = p.digest(first), first.proof
	own, theirs := p.ChallengesOf(first.Statement, p.decode(first)), p.ChallengesOf(copied.Statement, p.decode(copied))
	if own.T != theirs.T || own.Y == theirs.Y || own.Shift == theirs.Shift || own.Alpha == theirs.Alpha || own.Beta == theirs.Beta || own.Point == theirs.Point {
		t.Error("the partners do not share exactly the weights")
	}
	if got := verdict(p.verifyPair(first, copied)); got != "S5" {
		t.Errorf("the copy gave %s", got)
	}
}

// One pair's output is the next one's input, and both proofs weigh it as their output.
func TestErrorsOfTwoOutputsDoNotCancel(t *testing.T) {
	p := newBandedPoll(t, group.TestSmall(), 10, 1)
	made := p.mix(0, 4, p.ballots, nil)
	used, _ := p.provePair(p.partners(made.output, nil, nil))
	for want, offset := range map[string]int{"ok": 0, "S14": 1} {
		var sides []shuffle.Side
		for i, m := range []mixed{made, used} {
			pr := p.decode(m)
			pr.SumBlinds[1] = vec.Add(pr.SumBlinds[1], vec.Signed(offset*(1-2*i)))
			sides = append(sides, must(p.ReadObligation(t.Context(), m.Statement, lists.Bytes(pr.Encode(), 1))).Output())
		}
		if got := verdict(p.Weigh(t.Context(), p.list(made.output), lists.Work{}, sides...)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
