// Package shuffletest holds what the tests of shuffles and of decryptions share.
package shuffletest

import (
	"errors"
	"testing"

	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/secret"
)

// Ballots returns two mixers' secrets, their joint key, and count plaintexts with their
// encryptions, all from fixed seeds.
func Ballots(t testing.TB, g group.Group, count, width int) (secrets [][]group.Scalar, joint []group.Element, plaintexts, ballots []byte) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	source := new(secret.Source)
	secrets = [][]group.Scalar{source.Scalars("1", 0, width), source.Scalars("2", 0, width)}
	joint, err := elgamal.JointKey(g, [][]group.Element{schnorr.Publics(g, secrets[0]), schnorr.Publics(g, secrets[1])})
	check(err)
	key, err := elgamal.NewPublicKey(g, joint, count)
	check(err)
	for i, r := range source.Scalars("ballots", 0, count) {
		message := schnorr.Publics(g, source.Scalars("votes", i*width, (i+1)*width))
		ballot, err := key.Encrypt(message, &r)
		check(err)
		plaintexts, ballots = append(plaintexts, group.Join(message)...), append(ballots, ballot...)
	}
	return secrets, joint, plaintexts, ballots
}

// Collect returns a sink that appends to a slice.
func Collect(into *[]byte) lists.Sink {
	return func(chunk []byte) error {
		*into = append(*into, chunk...)
		return nil
	}
}

// Verdict is "ok", a failed check's number, or the text of any other error.
func Verdict(err error) string {
	if wrong, ok := errors.AsType[*lists.CheckError](err); ok {
		return wrong.Check
	}
	if err != nil {
		return err.Error()
	}
	return "ok"
}
