package decryption

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/secret"
	"hustings/internal/crypto/shuffle/vec"
)

func (p *poll) verifyDecryptions(ds ...Part) error {
	return p.Verify(p.t.Context(), p.list(p.ballots), ds, lists.Work{})
}

// wrongDecryptions returns, for each check on one party, a decryption that only that check stops.
func (p *poll) wrongDecryptions() map[string]Part {
	unreduced := p.decrypt(p.secrets[0], p.ballots, nil)
	unreduced.Proof[95] |= 0x80

	// Shares and a proof made with other secrets, in the name of the right keys.
	impostor := p.decrypt(p.secrets[1], p.ballots, nil)
	impostor.Statement.Keys = unreduced.Statement.Keys
	b := p.newBatching(impostor.Statement)
	var base vec.Terms
	for i, weight := range vec.ShortWeights(&b.seed, 0, p.count) {
		base.Plus(vector{weight}, group.Element(p.ballots[i*p.RowSize():]))
	}
	impostor.Proof = must(p.proveEqualLogs(b, base.Sum(p.Group), group.InnerProduct(b.keyWeights, p.secrets[1])))

	return map[string]Part{
		"D1": unreduced,
		"D3": p.decrypt(p.secrets[0], p.ballots, func(shares []byte) { shares[31] |= 0x80 }),
		"D4": impostor,
		"D5": p.decrypt(p.secrets[0], p.ballots, func(shares []byte) { p.shift(shares[len(shares)-32:], 1) }),
	}
}

func TestWrongDecryptionIsNamed(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 6, 2)
	good := p.decrypt(p.secrets[1], p.ballots, nil)
	for check, bad := range p.wrongDecryptions() {
		err := p.Open(t.Context(), p.list(p.ballots), []Part{good, bad}, collect(new([]byte)), lists.Work{})
		if wrong, ok := errors.AsType[*lists.CheckError](err); !ok || wrong.Check != check || wrong.Index != 1 {
			t.Errorf("the forgery for %s gave %#v", check, err)
		}
	}
	if err := p.Open(t.Context(), p.list(p.ballots), []Part{good}, collect(new([]byte)), lists.Work{}); err == nil {
		t.Error("opened without a party")
	}
}

func TestWrongSharesDoNotCancel(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 6, 2)
	for _, other := range []int{1, 2} { // another key's share, then another row's
		d := p.decrypt(p.secrets[0], p.ballots, func(shares []byte) {
			p.shift(shares, 1)
			p.shift(shares[32*other:], -1)
		})
		if got := verdict(p.verifyDecryptions(d)); got != "D5" {
			t.Errorf("shares 0 and %d: %s", other, got)
		}
	}
}

func TestErrorsOfTwoDecryptionsDoNotCancel(t *testing.T) {
	p := newPoll(t, group.TestSmall(), 6, 1)
	var both []Part
	for party, offset := range []int{1, -1} {
		d := p.decrypt(p.secrets[party], p.ballots, nil)
		b, x := p.newBatching(d.Statement), p.secrets[party][0]
		nonce := vec.Sub(must(group.DecodeScalar(d.Proof[64:])), vec.Mul(b.challenge(&d.Proof), x))
		// The response answers the new challenge, so D4 holds and D5 misses by the offset.
		p.shift(d.Proof[32:], offset)
		copy(d.Proof[64:], new(vec.Add(nonce, vec.Mul(b.challenge(&d.Proof), x))).Bytes())
		both = append(both, d)
	}
	if got := verdict(p.verifyDecryptions(both...)); got != "D5" {
		t.Errorf("got %s", got)
	}
}

func TestDecryptionChallengesBindEverything(t *testing.T) {
	p := newPoll(t, group.TestSmall(), 3, 2)
	d := p.decrypt(p.secrets[0], p.ballots, nil)
	original := p.newBatching(d.Statement)
	for name, change := range map[string]func(*Params, *Statement){
		"election": func(p *Params, _ *Statement) { p.Election[0]++ },
		"prover":   func(_ *Params, s *Statement) { s.Prover = "mixer:2" },
		"keys":     func(_ *Params, s *Statement) { s.Keys = []group.Element{s.Keys[1], s.Keys[0]} },
		"count":    func(_ *Params, s *Statement) { s.Count++ },
		"list":     func(_ *Params, s *Statement) { s.List[31]++ },
		"shares":   func(_ *Params, s *Statement) { s.Shares[31]++ },
	} {
		params, s := &Params{must(lists.NewBoxes(p.Group, p.Election, 1, [][]group.Element{p.Key}))[0]}, d.Statement
		change(params, &s)
		b := params.newBatching(s)
		if b.seed == original.seed || b.keyWeights[1] == original.keyWeights[1] || b.challenge(&d.Proof) == original.challenge(&d.Proof) {
			t.Errorf("a challenge does not depend on the %s", name)
		}
	}
	for _, at := range []int{0, 32} {
		changed := d.Proof
		changed[at]++
		if original.challenge(&changed) == original.challenge(&d.Proof) {
			t.Errorf("the challenge does not depend on the commitment at %d", at)
		}
	}
}

func TestHoldersStandInForALostMixer(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 5, 2)
	polynomial := []vector{p.secrets[1], new(secret.Source).Scalars("x", 0, 2), new(secret.Source).Scalars("x²", 0, 2)}
	decryptions, holders := []Part{p.decrypt(p.secrets[0], p.ballots, nil)}, []int{5, 1, 3}
	for i, coefficient := range must(Lagrange(holders)) {
		share := make(vector, 2)
		vec.Combine(share, vec.Powers(vec.Signed(holders[i]), 3), polynomial...)
		d := p.decrypt(share, p.ballots, nil)
		d.Coefficient = &coefficient
		decryptions = append(decryptions, d)
	}
	var votes []byte
	if err := p.Open(t.Context(), p.list(p.ballots), decryptions, collect(&votes), lists.Work{}); err != nil || !bytes.Equal(votes, p.plaintexts) {
		t.Errorf("right votes %v, error %v", bytes.Equal(votes, p.plaintexts), err)
	}
	if _, err := Lagrange([]int{1, 2, 1}); err == nil {
		t.Error("a holder counted twice")
	}
}

func TestProverRefusesKeysThatAreNotItsOwn(t *testing.T) {
	p := newPoll(t, group.TestSmall(), 2, 1)
	s := Statement{Keys: schnorr.Publics(p.Group, p.secrets[1]), Count: 2}
	if _, err := p.Prove(t.Context(), s, p.secrets[0], p.list(p.ballots), lists.Work{}); err == nil {
		t.Error("proved")
	}
}

func FuzzDecryptionProof(f *testing.F) {
	p := newPoll(f, group.Ristretto255(), 2, 1)
	good := p.decrypt(p.secrets[0], p.ballots, nil)
	shares := whole(good.Shares)
	f.Add(good.Proof[:], shares)
	f.Fuzz(func(t *testing.T, proof, data []byte) {
		d := good
		copy(d.Proof[:], proof)
		d.Shares = lists.Bytes(data, 32)
		err := p.Verify(t.Context(), p.list(p.ballots), []Part{d}, lists.Work{})
		_, wrong := errors.AsType[*lists.CheckError](err)
		if same := d.Proof == good.Proof && slices.Equal(data, shares); same == wrong || same != (err == nil) {
			t.Fatalf("verdict: %v", err)
		}
	})
}

func TestAVerifiedDecryptionExcusesNoOther(t *testing.T) {
	p := newPoll(t, group.TestSmall(), 9, 2)
	first := p.decrypt(p.secrets[0], p.ballots, nil)
	first.Verified = true
	for want, spoil := range map[string]func([]byte){"ok": nil, "D5": func(shares []byte) { p.shift(shares, 1) }} {
		var plaintexts []byte
		both := []Part{first, p.decrypt(p.secrets[1], p.ballots, spoil)}
		got := verdict(p.Open(t.Context(), p.list(p.ballots), both, collect(&plaintexts), lists.Work{}))
		if got != want || want == "ok" && !bytes.Equal(plaintexts, p.plaintexts) {
			t.Errorf("got %s and other plaintexts, want %s", got, want)
		}
	}
}
