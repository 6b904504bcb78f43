package decryption

import (
	"maps"
	"slices"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/vectortest"
)

func TestDecryptionVectors(t *testing.T) {
	var cases []object
	record := func(p *poll, name, want string, d Part) {
		if got := verdict(p.verifyDecryptions(d)); got != want {
			t.Errorf("%s: %s", name, got)
		}
		s := d.Statement
		c := object{
			"name": name, "verdict": want, "prover": s.Prover, "keys": hex(group.Join(s.Keys)), "count": s.Count,
			"list": hex(s.List[:]), "shares": hex(s.Shares[:]),
			"ciphertexts": hex(p.ballots), "share_list": hex(whole(d.Shares)), "proof": hex(d.Proof[:]),
		}
		if want == "ok" {
			b := p.newBatching(s)
			h := b.challenge(&d.Proof)
			c["challenges"] = map[string]hex{"d": b.seed[:], "gamma": b.keyWeights[1].Bytes(), "h": h.Bytes()}
		}
		cases = append(cases, c)
	}
	p, empty := newPoll(t, group.Ristretto255(), 5, 2), newPoll(t, group.Ristretto255(), 0, 2)
	good := p.decrypt(p.secrets[0], p.ballots, nil)
	record(p, "one of two parties", "ok", good)
	record(p, "the other party", "ok", p.decrypt(p.secrets[1], p.ballots, nil))
	record(empty, "no ballots", "ok", empty.decrypt(p.secrets[0], nil, nil))
	wrong := p.wrongDecryptions()
	for _, check := range slices.Sorted(maps.Keys(wrong)) {
		record(p, "fails "+check, check, wrong[check])
	}
	damaged := newPoll(t, p.Group, p.count, p.Width())
	damaged.ballots[31] |= 0x80
	record(damaged, "fails D2", "D2", good)
	vectortest.Pin(t, vectorFolder+"decryption.json", object{
		"election": hex(p.Election[:]), "key": hex(group.Join(p.Key)), "cases": cases, "plaintexts": hex(must(p.open(p.ballots))),
	})
}

type (
	hex    = vectortest.Hex
	object = map[string]any
)

const vectorFolder = "../../../../docs/specification/vectors/"
