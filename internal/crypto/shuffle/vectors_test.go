package shuffle

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/vectortest"
)

type (
	hex    = vectortest.Hex
	object = map[string]any
)

const vectorFolder = "../../../docs/specification/vectors/"

// The vectors also pin the prover's bytes, on which a restarted mixer depends.
func TestShuffleVectors(t *testing.T) {
	pinShuffles(t, "shuffle.json", newPoll, [][3]int{{7, 2, 3}, {0, 1, 3}, {1, 3, 1}, {6, 1, 2}}, [3]int{2, 1, 2})
	pinShuffles(t, "v2/shuffle.json", newBandedPoll, [][3]int{{19, 1, 8}, {0, 1, 4}, {1, 3, 2}, {13, 2, 6}}, [3]int{2, 1, 8})
}

// pinShuffles pins valid shuffles of some shapes, and a forgery for each check in one
// more. A shape is a count, a width and a number of rows.
func pinShuffles(t *testing.T, file string, newPoll pollMaker, shapes [][3]int, forged [3]int) {
	var cases []object
	record := func(p *poll, name, want string, m mixed) {
		if got := verdict(p.verify(m)); got != want {
			t.Errorf("%s: %s", name, got)
		}
		c := object{
			"name": name, "verdict": want, "key": hex(group.Join(p.key)),
			"prover": m.Prover, "position": m.Position, "count": m.Count, "rows": m.Rows,
			"input": hex(m.Input[:]), "output": hex(m.Output[:]),
			"input_list": hex(m.input), "output_list": hex(m.output), "proof": hex(m.proof),
		}
		if p.version > 1 {
			c["box"] = p.box
		}
		if want == "ok" {
			v := p.newVerifier(m.Statement, p.decode(m))
			challenges := map[string]hex{
				"t": v.t[:], "weights": appendScalars(nil, shortWeights(&v.t, 0, 5)),
				"y": v.y.Bytes(), "z": v.z.Bytes(), "alpha": v.alpha.Bytes(), "beta": v.beta.Bytes(), "e": v.e.Bytes(),
			}
			if p.version > 1 {
				challenges["phi"], challenges["psi"] = appendScalars(nil, v.basis.rows), appendScalars(nil, v.basis.exponents)
				challenges["sigma"] = appendScalars(nil, v.basis.sums)
			}
			c["challenges"] = challenges
		}
		cases = append(cases, c)
	}
	for position, shape := range shapes {
		p := newPoll(t, group.Ristretto255(), shape[0], shape[1])
		record(p, fmt.Sprintf("N = %d, w = %d, m = %d", shape[0], shape[1], shape[2]), "ok", p.mix(position, shape[2], p.ballots, nil))
	}
	p := newPoll(t, group.Ristretto255(), forged[0], forged[1])
	forgeries := p.forgeries(p.mix(0, forged[2], p.ballots, nil))
	for i := range len(forgeries) {
		check := fmt.Sprint("S", i+1)
		record(p, "fails "+check, check, forgeries[check])
	}
	vectortest.Pin(t, vectorFolder+file, object{
		"election": hex(p.election[:]), "generators": hex(group.Join(group.Elements(p.g, p.generators(2)))), "cases": cases,
	})
}

func TestDecryptionVectors(t *testing.T) {
	var cases []object
	record := func(p *poll, name, want string, d Decryption) {
		if got := verdict(p.verifyDecryptions(d)); got != want {
			t.Errorf("%s: %s", name, got)
		}
		s := d.Statement
		c := object{
			"name": name, "verdict": want, "prover": s.Prover, "keys": hex(group.Join(s.Keys)), "count": s.Count,
			"list": hex(s.List[:]), "shares": hex(s.Shares[:]),
			"ciphertexts": hex(p.ballots), "share_list": hex(d.Shares.(memoryList).rows), "proof": hex(d.Proof[:]),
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
	damaged := newPoll(t, p.g, p.count, p.width())
	damaged.ballots[31] |= 0x80
	record(damaged, "fails D2", "D2", good)
	vectortest.Pin(t, vectorFolder+"decryption.json", object{
		"election": hex(p.election[:]), "key": hex(group.Join(p.key)), "cases": cases, "plaintexts": hex(must(p.open(p.ballots))),
	})
}
