// Package knownkey checks Ed25519 signatures under the few keys that sign all the time: those of replicas and witnesses.
//
// Its verdict on any key, message and signature is that of crypto/ed25519. It keeps a table of
// multiples of each key, so that a check needs no doublings. Everything here is public, and its time varies.
package knownkey

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"hustings/internal/util/recent"
)

const (
	// A scalar is written in digits from 1 − base/2 to base/2. A table then takes 220 KB.
	digitBits = 6
	base      = 1 << digitBits
	// places has room for a scalar's 253 bits, and a carry.
	places = 253/digitBits + 1
	// keptTables is the most replicas and witnesses that an election can have.
	keptTables = 128
)

// A table has (d+1)·baseⁱ times a point at [i][d].
type table [places][base / 2]edwards25519.Point

func newTable(p *edwards25519.Point) *table {
	t := new(table)
	unit := new(edwards25519.Point).Set(p)
	for i := range t {
		row := &t[i]
		row[0].Set(unit)
		for d := 1; d < len(row); d++ {
			row[d].Add(&row[d-1], unit)
		}
		unit.Add(&row[len(row)-1], &row[len(row)-1])
	}
	return t
}

// addTo adds k times the table's point to sum.
func (t *table) addTo(sum *edwards25519.Point, k *edwards25519.Scalar) {
	var encoded [33]byte
	copy(encoded[:], k.Bytes())
	carry := 0
	for i := range t {
		bit := i * digitBits
		digit := int(binary.LittleEndian.Uint16(encoded[bit/8:])>>(bit%8))%base + carry
		carry = 0
		if digit > base/2 {
			digit -= base
			carry = 1
		}
		switch {
		case digit > 0:
			sum.Add(sum, &t[i][digit-1])
		case digit < 0:
			sum.Subtract(sum, &t[i][-digit-1])
		}
	}
}

var generator = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint()) })

var (
	mu     sync.Mutex
	tables = recent.Map[[ed25519.PublicKeySize]byte, *table]{Size: keptTables}
)

// tableOf returns the table of a key's negative, or nil if the key is no point.
func tableOf(key [ed25519.PublicKeySize]byte) *table {
	mu.Lock()
	defer mu.Unlock()
	t := tables.Get(key)
	if t != nil {
		return t
	}
	p, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return nil
	}
	t = newTable(p.Negate(p))
	tables.Put(key, t)
	return t
}

// Verify is ed25519.Verify. The first call for a key takes as long as ten of those.
func Verify(key [ed25519.PublicKeySize]byte, message, signature []byte) bool {
	negated := tableOf(key)
	if negated == nil || len(signature) != ed25519.SignatureSize {
		return false
	}
	commitment := signature[:32]
	response, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	digest := sha512.Sum512(slices.Concat(commitment, key[:], message))
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(digest[:]) // Only another length fails.

	sum := edwards25519.NewIdentityPoint()
	generator().addTo(sum, response)
	negated.addTo(sum, challenge)
	return bytes.Equal(sum.Bytes(), commitment)
}
