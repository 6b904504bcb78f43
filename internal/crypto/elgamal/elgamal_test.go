package elgamal_test

import (
	"slices"
	"testing"

	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/transcript"
)

var g = group.Ristretto255()

func multiples(of ...uint64) []group.Element {
	var scalars []group.Scalar
	for _, k := range of {
		scalars = append(scalars, group.ScalarFromUint64(k))
	}
	return schnorr.Publics(g, scalars)
}

func encrypt(t *testing.T, message []group.Element, r uint64) (*elgamal.PublicKey, []byte) {
	t.Helper()
	key, err := elgamal.NewPublicKey(g, multiples(3, 5), 1)
	if err != nil {
		t.Fatal(err)
	}
	scalar := group.ScalarFromUint64(r)
	row, err := key.Encrypt(message, &scalar)
	if err != nil {
		t.Fatal(err)
	}
	return key, row
}

func TestEncryptAndOpen(t *testing.T) {
	key, row := encrypt(t, multiples(100, 200), 7)
	if !slices.Equal(row, group.Join(multiples(7, 100+7*3, 200+7*5))) {
		t.Fatalf("wrong ciphertext %x", row)
	}
	r, other := group.ScalarFromUint64(7), group.ScalarFromUint64(8)
	if message, err := key.Open(row, &r); err != nil || !slices.Equal(message, multiples(100, 200)) {
		t.Errorf("opened to %x, %v", message, err)
	}
	if _, err := key.Open(row, &other); err == nil {
		t.Error("opened with other randomness")
	}
	if _, err := key.Open(row[:64], &r); err == nil {
		t.Error("opened a short ciphertext")
	}
}

func TestJointKeySumsGoodShares(t *testing.T) {
	joint, err := elgamal.JointKey(g, [][]group.Element{multiples(1, 2), multiples(10, 20)})
	if err != nil || !slices.Equal(joint, multiples(11, 22)) {
		t.Errorf("joint key %x, %v", joint, err)
	}
	minusOne := group.ScalarFromUint64(1)
	minusOne.Negate(&minusOne)
	for name, shares := range map[string][][]group.Element{
		"none":       nil,
		"identity":   {multiples(1), multiples(0)},
		"invalid":    {multiples(1), {{1}}},
		"widths":     {multiples(1), multiples(1, 2)},
		"cancelling": {multiples(1), schnorr.Publics(g, []group.Scalar{minusOne})},
	} {
		if _, err := elgamal.JointKey(g, shares); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

// A proof of knowledge of r over the whole row stops every related ciphertext.
func TestDerivedCiphertextHasNoProof(t *testing.T) {
	statement := func(row []byte) schnorr.Statement {
		tr := transcript.New("test", [32]byte{})
		tr.Append("ciphertext", row)
		return schnorr.Statement{Transcript: tr, Publics: []group.Element{group.Element(row)}}
	}
	_, row := encrypt(t, multiples(100, 200), 7)
	s := statement(row)
	s.Proof = schnorr.Prove(g, s.Transcript, []group.Scalar{group.ScalarFromUint64(7)}, s.Publics)
	if err := schnorr.Verify(g, s); err != nil {
		t.Fatal(err)
	}
	_, scaled := encrypt(t, multiples(200, 400), 14)
	_, reencrypted := encrypt(t, multiples(100, 200), 8)
	derived := [][]byte{scaled, reencrypted}
	for at := 0; at < len(row); at += group.ElementSize {
		derived = append(derived, slices.Concat(row[:at], scaled[at:at+group.ElementSize], row[at+group.ElementSize:]))
	}
	for i, row := range derived {
		forged := statement(row)
		forged.Proof = s.Proof
		if schnorr.Verify(g, forged) == nil {
			t.Errorf("derived ciphertext %d: accepted", i)
		}
	}
}
