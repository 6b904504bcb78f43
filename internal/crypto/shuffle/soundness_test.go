package shuffle

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
)

// cheat runs the prover on a shuffle, and lets meddle change its state before each round.
func (p *poll) cheat(m mixed, meddle func(round int, pr *prover)) mixed {
	pr := must(p.shuffler(m.Position).newProver(Work{}.start(p.t.Context()), m.Statement, p.list(m.output)))
	for round := range 4 {
		meddle(round, pr)
		if err := pr.play(round); err != nil {
			p.t.Fatal(err)
		}
	}
	meddle(4, pr)
	pr.respond()
	m.proof = pr.proof.encode()
	return m
}

func (p *poll) decode(m mixed) *proof {
	return must(p.readProof(Work{}.start(p.t.Context()), m.Statement, Bytes(m.proof, 1)))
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
	nudge := func(pick func(*proof) *group.Scalar) mixed {
		return edit(func(m *mixed) {
			pr := p.decode(good)
			*pick(pr) = add(*pick(pr), one)
			m.proof = pr.encode()
		})
	}
	// Two padding positions claim one source, which no ciphertext gives away.
	repeatSource := func(round int, pr *prover) {
		if last := len(pr.source) - 1; round == 0 {
			pr.source[last] = pr.source[last-1]
		}
	}
	return map[string]mixed{
		"S1":  edit(func(m *mixed) { m.Rows = 32 + 4*(p.version-1) }),
		"S2":  edit(func(m *mixed) { m.proof[len(m.proof)-1] |= 0x80 }),
		"S3":  edit(func(m *mixed) { m.input[31] |= 0x80 }),
		"S4":  edit(func(m *mixed) { m.output[31] |= 0x80 }),
		"S5":  nudge(func(pr *proof) *group.Scalar { return &pr.zeroBlinds[0] }),
		"S6":  nudge(func(pr *proof) *group.Scalar { return &pr.zeroBlinds[1] }),
		"S7":  nudge(func(pr *proof) *group.Scalar { return &pr.zeroBlinds[2] }),
		"S8":  nudge(func(pr *proof) *group.Scalar { return &pr.stepBlinds[0] }),
		"S9":  nudge(func(pr *proof) *group.Scalar { return &pr.stepBlinds[1] }),
		"S10": nudge(func(pr *proof) *group.Scalar { return &pr.bandBlinds[pr.bands()-1] }),
		"S11": nudge(func(pr *proof) *group.Scalar { return &pr.sumBlinds[0] }),
		"S12": p.startElsewhere(good, repeatSource),
		"S13": p.cheat(good, repeatSource),
		"S14": p.mix(good.Position, good.Rows, good.input, func(output []byte) { p.shift(output[32:], 1) }),
	}
}

// startElsewhere scales the running product of a false witness to end at the right value.
func (p *poll) startElsewhere(m mixed, falsify func(int, *prover)) mixed {
	pr := must(p.shuffler(m.Position).newProver(Work{}.start(p.t.Context()), m.Statement, p.list(m.output)))
	falsify(0, pr)
	err := errors.Join(pr.play(0), pr.play(1), pr.commitProducts())
	target := (&verifier{challenges: pr.challenges, proof: pr.proof}).targetProduct()
	scaled := make(vector, pr.n)
	combine(scaled, vector{mul(target, *new(group.Scalar).Invert(&pr.prefixes[pr.n-1]))}, pr.prefixes)
	pr.prefixes = scaled
	err = errors.Join(err, pr.commitSteps(), pr.commitSums())
	pr.answer(pr.transcript, pr.proof, 2)
	if err = errors.Join(err, pr.play(3)); err != nil {
		p.t.Fatal(err)
	}
	pr.respond()
	m.proof = pr.proof.encode()
	return m
}

func TestEachCheckIsNeeded(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 7, 2)
	for check, forged := range p.forgeries(p.mix(0, 3, p.ballots, nil)) {
		if got := verdict(p.verify(forged)); got != check {
			t.Errorf("the forgery for %s gave %s", check, got)
		}
	}
}

func TestChangedBallotsFail(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 9, 2)
	size := p.RowSize()
	for name, spoil := range map[string]func([]byte){
		"duplicate":           func(out []byte) { copy(out, out[size:2*size]) },
		"drop":                func(out []byte) { clear(out[8*size:]) },
		"first element":       func(out []byte) { p.shift(out, 1) },
		"last element":        func(out []byte) { p.shift(out[len(out)-32:], 1) },
		"cancel across rows":  func(out []byte) { p.shift(out[32:], 1); p.shift(out[size+32:], -1) },
		"cancel within a row": func(out []byte) { p.shift(out[32:], 1); p.shift(out[64:], -1) },
	} {
		if got := verdict(p.verify(p.mix(0, 3, p.ballots, spoil))); got != "S14" {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestEveryWordOfProofAndListsCounts(t *testing.T) {
	p := newPoll(t, group.TestSmall(), 5, 2)
	m := p.mix(0, 2, p.ballots, nil)
	for name, data := range map[string][]byte{"proof": m.proof, "input": m.input, "output": m.output} {
		for at := 0; at < len(data); at += 32 {
			data[at] ^= 2
			if _, wrong := errors.AsType[*CheckError](p.verify(m)); !wrong {
				t.Errorf("byte %d of the %s is free", at, name)
			}
			data[at] ^= 2
		}
	}
}

func TestChainNamesTheFirstWrongLink(t *testing.T) {
	p := newPoll(t, group.TestSmall(), 10, 1)
	for cheat := range 3 {
		var links []Link
		input := p.ballots
		for position := range 4 {
			m := p.mix(position, 3, input, func(output []byte) {
				if position == cheat {
					p.shift(output[32:], 1)
				}
			})
			if position == 3 {
				m.proof = m.proof[1:] // noticed sooner, but later in the chain
			}
			links, input = append(links, p.link(m)), m.output
		}
		for _, chain := range [][]Link{links, links[:3]} {
			err := p.VerifyChain(t.Context(), p.list(p.ballots), chain, Work{})
			if wrong, ok := errors.AsType[*CheckError](err); !ok || wrong.Index != cheat || wrong.Check != "S14" {
				t.Errorf("mixer %d of %d cheated: %#v", cheat, len(chain), err)
			}
		}
	}
}

func TestErrorsOfTwoEquationsOrLinksDoNotCancel(t *testing.T) {
	p := newPoll(t, group.TestSmall(), 10, 1)
	first := p.mix(0, 3, p.ballots, nil)
	second := p.mix(1, 3, first.output, nil)
	shifted := func(m mixed, tau, left, right int) Link {
		pr := p.decode(m)
		pr.sumBlinds[1] = add(pr.sumBlinds[1], signed(tau))
		pr.zeroBlinds[0], pr.zeroBlinds[1] = add(pr.zeroBlinds[0], signed(left)), add(pr.zeroBlinds[1], signed(right))
		m.proof = pr.encode()
		return p.link(m)
	}
	for want, chain := range map[string][]Link{
		"S5":  {shifted(first, 0, 1, -1)},
		"S14": {shifted(first, 1, 0, 0), shifted(second, -1, 0, 0)},
	} {
		if got := verdict(p.VerifyChain(t.Context(), p.list(p.ballots), chain, Work{})); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestProofOverOtherGeneratorsFails(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 6, 1)
	rigged := *p
	rigged.Params = must(NewParams(p.g, p.election, p.key))
	rigged.shared.hashed = p.g.NewPoints(8)
	p.g.Base().Mul(rigged.shared.hashed, new(secret).scalars("trapdoor", 0, 8))
	m := rigged.mix(0, 2, p.ballots, nil)
	if own, public := verdict(rigged.verify(m)), verdict(p.verify(m)); own != "ok" || public != "S5" {
		t.Errorf("under the rigged generators %s, under the hashed ones %s", own, public)
	}

	other := must(NewParams(p.g, [32]byte{8}, p.key))
	all := group.Join(slices.Concat(group.Elements(p.g, p.generators(50)), group.Elements(p.g, other.generators(50))))
	if len(slices.Compact(sortedRows(all, 32))) != 102 {
		t.Error("generators repeat")
	}
}

func TestShuffleChallengesBindEverything(t *testing.T) {
	p := newPoll(t, group.TestSmall(), 5, 1)
	m := p.mix(0, 2, p.ballots, nil)
	pr := p.decode(m)
	original := p.newVerifier(m.Statement, pr).challenges
	for name, change := range map[string]func(*Params, *Statement){
		"election": func(p *Params, _ *Statement) { p.election[0]++ },
		"key":      func(p *Params, _ *Statement) { p.key[0] = schnorr.Publics(p.g, vector{one})[0] },
		"prover":   func(_ *Params, s *Statement) { s.Prover = "mixer:2" },
		"position": func(_ *Params, s *Statement) { s.Position++ },
		"count":    func(_ *Params, s *Statement) { s.Count++ },
		"rows":     func(_ *Params, s *Statement) { s.Rows++ },
		"input":    func(_ *Params, s *Statement) { s.Input[31]++ },
		"output":   func(_ *Params, s *Statement) { s.Output[31]++ },
	} {
		params, s := must(NewParams(p.g, p.election, p.key)), m.Statement
		change(params, &s)
		if params.newVerifier(s, pr).t == original.t {
			t.Errorf("t does not depend on the %s", name)
		}
	}
	for round, elements := range pr.rounds {
		for i := range elements {
			elements[i][0]++
			c := p.newVerifier(m.Statement, pr).challenges
			next := []bool{c.t == original.t, c.y == original.y || c.z == original.z, c.alpha == original.alpha || c.beta == original.beta, c.e == original.e}
			if slices.Contains(next[round:], true) {
				t.Errorf("a later challenge does not depend on element %d of round %d", i, round+1)
			}
			elements[i][0]--
		}
	}
}

func FuzzShuffleProof(f *testing.F) {
	p := newPoll(f, group.TestSmall(), 3, 1)
	good := p.mix(0, 2, p.ballots, nil)
	f.Add(good.proof, 3, 2)
	f.Add([]byte{}, MaxCount, 31)
	f.Fuzz(func(t *testing.T, data []byte, count, rows int) {
		m := good
		m.proof, m.Count, m.Rows = data, count, rows
		if pr, err := p.readProof(Work{}.start(t.Context()), m.Statement, Bytes(data, 1)); err == nil && !bytes.Equal(pr.encode(), data) {
			t.Fatal("a second encoding")
		}
		err := p.Verify(t.Context(), p.list(m.input), p.link(m), Work{})
		_, wrong := errors.AsType[*CheckError](err)
		if same := bytes.Equal(data, good.proof) && m.Statement == good.Statement; same == wrong || same != (err == nil) {
			t.Fatalf("verdict: %v", err)
		}
	})
}
