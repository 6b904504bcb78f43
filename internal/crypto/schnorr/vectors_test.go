package schnorr

import (
	"slices"
	"strings"
	"testing"

	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
	"hustings/internal/crypto/vectortest"
)

type hex = vectortest.Hex

func TestVectors(t *testing.T) {
	election := [32]byte{1, 2, 3}
	tr := transcript.New("example", election)
	tr.Append("message", []byte("hello"))
	fork := tr.Clone()
	digest, challenge := fork.Digest("first"), fork.Challenge("second")
	secrets := []group.Scalar{fork.Challenge("x"), fork.Challenge("x")}
	publics := Publics(g, secrets)

	var proofs []map[string]any
	record := func(name, verdict string, secrets []group.Scalar, change func(*Statement)) {
		s := Statement{Transcript: tr, Publics: Publics(g, secrets)}
		s.Proof = Prove(g, tr, secrets, s.Publics)
		change(&s)
		if err := Verify(g, s); (err == nil) != (verdict == "ok") || err != nil && !strings.HasPrefix(err.Error(), "check "+verdict) {
			t.Errorf("%s: %v, want %s", name, err, verdict)
		}
		proofs = append(proofs, map[string]any{"name": name, "verdict": verdict, "publics": hex(group.Join(s.Publics)), "proof": hex(s.Proof[:])})
	}
	record("two secrets", "ok", secrets, func(*Statement) {})
	record("one secret", "ok", secrets[:1], func(*Statement) {})
	record("an identity key, whose equation holds", "K1", []group.Scalar{secrets[0], {}}, func(*Statement) {})
	record("R with its top bit set", "K1", secrets, func(s *Statement) { s.Proof[31] |= 0x80 })
	record("s with its top bit set", "K2", secrets, func(s *Statement) { s.Proof[63] |= 0x80 })
	record("a wrong response", "K3", secrets, func(s *Statement) { shiftResponse(&s.Proof, &challenge) })
	record("keys in another order", "K3", secrets, func(s *Statement) { slices.Reverse(s.Publics) })

	key, err := elgamal.NewPublicKey(g, publics, 1)
	if err != nil {
		t.Fatal(err)
	}
	message := []group.Element{g.Embed(&[group.PayloadSize]byte{1}), g.Embed(&[group.PayloadSize]byte{2})}
	ciphertext, err := key.Encrypt(message, &challenge)
	if err != nil {
		t.Fatal(err)
	}
	vectortest.Pin(t, "../../../docs/specification/vectors/proofs.json", map[string]any{
		"election": hex(election[:]), "label": "example", "field": "message", "data": hex("hello"),
		"digest": hex(digest[:]), "challenge": hex(challenge.Bytes()),
		"secrets": []hex{secrets[0].Bytes(), secrets[1].Bytes()}, "proofs": proofs,
		"encryption": map[string]hex{"key": group.Join(publics), "message": group.Join(message), "r": challenge.Bytes(), "ciphertext": ciphertext},
	})
}
