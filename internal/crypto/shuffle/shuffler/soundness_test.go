package shuffler

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/secret"
	"hustings/internal/crypto/shuffle/vec"
)

// cheat runs the prover on a shuffle, and lets meddle change its state before each round.
func (p *poll) cheat(m mixed, meddle func(round int, pr *prover)) mixed {
	pr := must(p.shuffler(m.Position).newProver(lists.Work{}.Start(p.t.Context()), m.Statement, p.list(m.output)))
	for round := range 4 {
		meddle(round, pr)
		if err := pr.play(round); err != nil {
			p.t.Fatal(err)
		}
	}
	meddle(4, pr)
	pr.respond()
	m.proof = pr.proof.Encode()
	return m
}

func (p *poll) decode(m mixed) *shuffle.Proof {
	return must(p.ReadProof(p.t.Context(), m.Statement, lists.Bytes(m.proof, 1)))
}

// forgeries returns, for each check, a shuffle that fails that check and no
// other equation. So it passes if the check is removed.
func (p *poll) forgeries(good mixed) map[string]mixed {
	edit := func(change func(*mixed)) mixed {
		m := good
		m.input, m.output, m.proof = slices.Clone(m.input), slices.Clone(m.output), slices.Clone(m.proof)
		change(&m)
		return m
	}
	// No challenge hashes a response, and each blinding response is in one equation.
	nudge := func(pick func(*shuffle.Proof) *group.Scalar) mixed {
		return edit(func(m *mixed) {
			pr := p.decode(good)
			*pick(pr) = vec.Add(*pick(pr), vec.One)
			m.proof = pr.Encode()
		})
	}
	// Two padding positions claim one source, which no ciphertext gives away.
	repeatSource := func(round int, pr *prover) {
		if last := len(pr.source) - 1; round == 0 {
			pr.source[last] = pr.source[last-1]
		}
	}
	forgeries := map[string]mixed{
		"S1":  edit(func(m *mixed) { m.Rows = 32 + 4*(p.Form-1) }),
		"S2":  edit(func(m *mixed) { m.proof[len(m.proof)-1] |= 0x80 }),
		"S3":  edit(func(m *mixed) { m.input[31] |= 0x80 }),
		"S4":  edit(func(m *mixed) { m.output[31] |= 0x80 }),
		"S5":  nudge(func(pr *shuffle.Proof) *group.Scalar { return &pr.ZeroBlinds[0] }),
		"S6":  nudge(func(pr *shuffle.Proof) *group.Scalar { return &pr.ZeroBlinds[1] }),
		"S7":  nudge(func(pr *shuffle.Proof) *group.Scalar { return &pr.ZeroBlinds[2] }),
		"S8":  nudge(func(pr *shuffle.Proof) *group.Scalar { return &pr.StepBlinds[0] }),
		"S9":  nudge(func(pr *shuffle.Proof) *group.Scalar { return &pr.StepBlinds[1] }),
		"S10": nudge(func(pr *shuffle.Proof) *group.Scalar { return &pr.BandBlinds[pr.Bands()-1] }),
		"S11": nudge(func(pr *shuffle.Proof) *group.Scalar { return &pr.SumBlinds[0] }),
		"S12": p.startElsewhere(good, repeatSource),
		"S13": p.cheat(good, repeatSource),
		"S14": nudge(func(pr *shuffle.Proof) *group.Scalar { return &pr.SumBlinds[1] }),
	}
	// An honest prover on a changed output gets everything right but the input's sum.
	changed := p.mix(good.Position, good.Rows, good.input, func(output []byte) { p.shift(output[32:], 1) })
	forgeries[p.changedVote()] = changed
	return forgeries
}

// changedVote names the check that fails when an honest prover runs on a changed output.
func (p *poll) changedVote() string {
	if p.Form == 1 {
		return "S14"
	}
	return "S15"
}

// startElsewhere scales the running product of a false witness to end at the right value.
func (p *poll) startElsewhere(m mixed, falsify func(int, *prover)) mixed {
	pr := must(p.shuffler(m.Position).newProver(lists.Work{}.Start(p.t.Context()), m.Statement, p.list(m.output)))
	falsify(0, pr)
	err := errors.Join(pr.play(0), pr.play(1), pr.commitProducts())
	target := pr.TargetProduct(vec.NewWeights(&pr.T, 0, pr.M*pr.N))
	scaled := make(vector, pr.N)
	vec.Combine(scaled, vector{vec.Mul(target, *new(group.Scalar).Invert(&pr.prefixes[pr.N-1]))}, pr.prefixes)
	pr.prefixes = scaled
	err = errors.Join(err, pr.commitSteps(), pr.commitSums())
	pr.Answer(pr.proof, 2)
	if err = errors.Join(err, pr.play(3)); err != nil {
		p.t.Fatal(err)
	}
	pr.respond()
	m.proof = pr.proof.Encode()
	return m
}

func TestEachCheckIsNeeded(t *testing.T) {
	inBothVersions(t, func(t *testing.T, newPoll pollMaker) {
		for _, width := range []int{1, 2} {
			p := newPoll(t, group.Ristretto255(), 19, width)
			for check, forged := range p.forgeries(p.mix(0, 8, p.ballots, nil)) {
				if got := verdict(p.verify(forged)); got != check {
					t.Errorf("at width %d, the forgery for %s gave %s", width, check, got)
				}
			}
		}
	})
}

func TestRowsMustMakeWholeBands(t *testing.T) {
	for _, c := range []struct{ version, width, rows int }{{2, 1, 6}, {2, 2, 3}, {2, 1, 64}, {3, 1, 36}, {3, 1, 60}, {3, 1, 72}, {3, 2, 34}} {
		p := newBandedPoll(t, group.TestSmall(), 0, c.width)
		p.Form = c.version
		if _, err := p.ShapeOf(shuffle.Statement{Count: 9, Rows: c.rows}); verdict(err) != "S1" {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// A prover who changes a vote can make E_h come out right in two ways, and each has a check against it.
func TestTheInputsSumCannotBeMended(t *testing.T) {
	p := newBandedPoll(t, group.Ristretto255(), 19, 1)
	changed := p.mix(0, 8, p.ballots, func(output []byte) { p.shift(output[32:], 1) })
	for want, hideInMask := range map[string]bool{"S14": false, "S11": true} {
		pr := must(p.shuffler(0).newProver(lists.Work{}.Start(t.Context()), changed.Statement, p.list(changed.output)))
		err := errors.Join(pr.play(0), pr.play(1), pr.commitProducts(), pr.commitSteps(), pr.commitSums())
		excess, stated := pr.weight(0), &pr.proof.E[2*pr.H+1]
		*stated = vec.Weighted(p.Group, vector{vec.One, vec.Neg(excess)}, *stated, p.Group.Generator())
		if hideInMask {
			pr.masks[pr.H].V[0] = vec.Neg(excess)
		}
		pr.Answer(pr.proof, 2)
		if err = errors.Join(err, pr.play(3)); err != nil {
			t.Fatal(err)
		}
		pr.respond()
		changed.proof = pr.proof.Encode()
		if got := verdict(p.verify(changed)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestChangedBallotsFail(t *testing.T) { inBothVersions(t, changedBallotsFail) }

func changedBallotsFail(t *testing.T, newPoll pollMaker) {
	p := newPoll(t, group.Ristretto255(), 9, 2)
	size := p.RowSize()
	for name, spoil := range map[string]func([]byte){
		"duplicate":           func(out []byte) { copy(out, out[size:2*size]) },
		"drop":                func(out []byte) { clear(out[8*size:]) },
		"first element":       func(out []byte) { p.shift(out, 1) },
		"last element":        func(out []byte) { p.shift(out[len(out)-32:], 1) },
		"cancel across rows":  func(out []byte) { p.shift(out[32:], 1); p.shift(out[size+32:], -1) },
		"cancel across bands": func(out []byte) { p.shift(out[32:], 1); p.shift(out[2*size+32:], -1) },
		"cancel within a row": func(out []byte) { p.shift(out[32:], 1); p.shift(out[64:], -1) },
	} {
		if got := verdict(p.verify(p.mix(0, 4, p.ballots, spoil))); got != p.changedVote() {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestEveryWordOfProofAndListsCounts(t *testing.T) { inBothVersions(t, everyWordCounts) }

func everyWordCounts(t *testing.T, newPoll pollMaker) {
	p := newPoll(t, group.TestSmall(), 5, 2)
	m := p.mix(0, 4, p.ballots, nil)
	for name, data := range map[string][]byte{"proof": m.proof, "input": m.input, "output": m.output} {
		for at := 0; at < len(data); at += 32 {
			data[at] ^= 2
			if _, wrong := errors.AsType[*lists.CheckError](p.verify(m)); !wrong {
				t.Errorf("byte %d of the %s is free", at, name)
			}
			data[at] ^= 2
		}
	}
}

func TestErrorsOfTwoEquationsOrLinksDoNotCancel(t *testing.T) { inBothVersions(t, errorsDoNotCancel) }

func errorsDoNotCancel(t *testing.T, newPoll pollMaker) {
	p := newPoll(t, group.TestSmall(), 10, 1)
	first := p.mix(0, 4, p.ballots, nil)
	second := p.mix(1, 4, first.output, nil)
	shifted := func(m mixed, tau, left, right int) mixed {
		pr := p.decode(m)
		pr.SumBlinds[1] = vec.Add(pr.SumBlinds[1], vec.Signed(tau))
		pr.ZeroBlinds[0], pr.ZeroBlinds[1] = vec.Add(pr.ZeroBlinds[0], vec.Signed(left)), vec.Add(pr.ZeroBlinds[1], vec.Signed(right))
		m.proof = pr.Encode()
		return m
	}
	for want, chain := range map[string][]mixed{
		"S5":  {shifted(first, 0, 1, -1)},
		"S14": {shifted(first, 1, 0, 0), shifted(second, -1, 0, 0)},
	} {
		if got := verdict(p.verify(chain...)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestProofOverOtherGeneratorsFails(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 6, 1)
	rigged := *p
	rigged.Params = must(shuffle.NewBoxes(p.Group, p.Election, 1, [][]group.Element{p.Key}))[0]
	p.Group.Base().Mul(rigged.Generators(7), new(secret.Source).Scalars("trapdoor", 0, 8))
	m := rigged.mix(0, 2, p.ballots, nil)
	if own, public := verdict(rigged.verify(m)), verdict(p.verify(m)); own != "ok" || public != "S5" {
		t.Errorf("under the rigged generators %s, under the hashed ones %s", own, public)
	}

	other := must(shuffle.NewBoxes(p.Group, [32]byte{8}, 1, [][]group.Element{p.Key}))[0]
	all := group.Join(slices.Concat(group.Elements(p.Group, p.Generators(50)), group.Elements(p.Group, other.Generators(50))))
	if len(slices.Compact(sortedRows(all, 32))) != 102 {
		t.Error("generators repeat")
	}
}

func TestShuffleChallengesBindEverything(t *testing.T) { inBothVersions(t, challengesBindEverything) }

func challengesBindEverything(t *testing.T, newPoll pollMaker) {
	p := newPoll(t, group.TestSmall(), 5, 1)
	m := p.mix(0, 4, p.ballots, nil)
	pr := p.decode(m)
	original := p.ChallengesOf(m.Statement, pr)
	for name, change := range map[string]func(*shuffle.Params, *shuffle.Statement){
		"election": func(p *shuffle.Params, _ *shuffle.Statement) { p.Election[0]++ },
		"key":      func(p *shuffle.Params, _ *shuffle.Statement) { p.Key[0] = schnorr.Publics(p.Group, vector{vec.One})[0] },
		"version":  func(p *shuffle.Params, _ *shuffle.Statement) { p.Form = 3 - p.Form },
		"prover":   func(_ *shuffle.Params, s *shuffle.Statement) { s.Prover = "mixer:2" },
		"position": func(_ *shuffle.Params, s *shuffle.Statement) { s.Position++ },
		"count":    func(_ *shuffle.Params, s *shuffle.Statement) { s.Count++ },
		"rows":     func(_ *shuffle.Params, s *shuffle.Statement) { s.Rows++ },
		"input":    func(_ *shuffle.Params, s *shuffle.Statement) { s.Input[31]++ },
		"output":   func(_ *shuffle.Params, s *shuffle.Statement) { s.Output[31]++ },
	} {
		params, s := p.again(), m.Statement
		change(params, &s)
		if params.ChallengesOf(s, pr).T == original.T {
			t.Errorf("t does not depend on the %s", name)
		}
	}
	for round, elements := range pr.Rounds {
		for i := range elements {
			elements[i][0]++
			c := p.ChallengesOf(m.Statement, pr)
			next := []bool{c.T == original.T, c.Y == original.Y || c.Shift == original.Shift, c.Alpha == original.Alpha || c.Beta == original.Beta, c.Point == original.Point}
			if slices.Contains(next[round:], true) {
				t.Errorf("a later challenge does not depend on element %d of round %d", i, round+1)
			}
			elements[i][0]--
		}
	}
}

func TestBoxesShareNoProofAndNoSecret(t *testing.T) {
	p := newBandedPoll(t, group.TestSmall(), 30, 1)
	boxes := must(shuffle.NewBoxes(p.Group, p.Election, 2, [][]group.Element{p.Key, p.Key}))
	m := p.mix(0, 4, p.ballots, nil)
	for box, want := range []string{"S5", "ok"} {
		if got := verdict(verifyChain(t.Context(), boxes[box], p.list, m)); got != want {
			t.Errorf("box 1's proof in box %d: %s", box, got)
		}
	}
	first, second := New(boxes[0], [32]byte{}, 0), New(boxes[1], [32]byte{}, 0)
	if slices.Equal(first.places(30), second.places(30)) || first.randomness(0, 1)[0] == second.randomness(0, 1)[0] {
		t.Error("one seed gives two boxes the same secrets")
	}
}

func FuzzShuffleProof(f *testing.F) {
	polls := map[bool]*poll{false: newPoll(f, group.TestSmall(), 3, 1), true: newBandedPoll(f, group.TestSmall(), 3, 1)}
	goods := map[bool]mixed{}
	for banded, p := range polls {
		goods[banded] = p.mix(0, 8, p.ballots, nil)
		f.Add(goods[banded].proof, 3, 8, banded)
		f.Add([]byte{}, shuffle.MaxCount, 28, banded)
	}
	f.Fuzz(func(t *testing.T, data []byte, count, rows int, banded bool) {
		p, good := polls[banded], goods[banded]
		m := good
		m.proof, m.Count, m.Rows = data, count, rows
		if pr, err := p.ReadProof(t.Context(), m.Statement, lists.Bytes(data, 1)); err == nil && !bytes.Equal(pr.Encode(), data) {
			t.Fatal("a second encoding")
		}
		err := verifyChain(t.Context(), p.Params, p.list, m)
		_, wrong := errors.AsType[*lists.CheckError](err)
		if same := bytes.Equal(data, good.proof) && m.Statement == good.Statement; same == wrong || same != (err == nil) {
			t.Fatalf("verdict: %v", err)
		}
	})
}
