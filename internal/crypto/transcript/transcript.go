// Package transcript derives Fiat–Shamir challenges from everything that a
// proof is about.
//
// A transcript is a string of fields, and a field is
//
//	u32be(len(label)) ‖ label ‖ u32be(len(data)) ‖ data
//
// so no two sequences of fields spell the same string. The first field names
// the protocol and the election. A challenge appends an empty field, and is the
// SHA-512 of the whole string so far.
package transcript

import (
	"crypto/sha512"
	"encoding/binary"
	"hash"
	"math"

	"hustings/internal/crypto/group"
)

// Transcript is a running hash. Only Clone is safe for concurrent use.
type Transcript struct{ state hash.Cloner }

// New starts the transcript of the protocol that label names.
func New(label string, election [32]byte) *Transcript {
	state, ok := sha512.New().(hash.Cloner)
	if !ok {
		panic("transcript: SHA-512 cannot be cloned in this build")
	}
	t := &Transcript{state}
	t.Append(label, election[:])
	return t
}

// Append adds a field. The data must be shorter than 4 GiB.
func (t *Transcript) Append(label string, data []byte) {
	if uint64(len(data)) > math.MaxUint32 {
		panic("transcript: field too long")
	}
	head := make([]byte, 0, 8+len(label))
	head = binary.BigEndian.AppendUint32(head, uint32(len(label)))
	head = append(head, label...)
	head = binary.BigEndian.AppendUint32(head, uint32(len(data)))
	t.state.Write(head)
	t.state.Write(data)
}

// AppendUint64 adds a field of eight big-endian bytes.
func (t *Transcript) AppendUint64(label string, v uint64) {
	t.Append(label, binary.BigEndian.AppendUint64(nil, v))
}

// Digest appends an empty field and returns the hash of the transcript.
func (t *Transcript) Digest(label string) (digest [64]byte) {
	t.Append(label, nil)
	t.state.Sum(digest[:0])
	return digest
}

// Challenge is Digest, read as a little-endian number modulo the group's order.
func (t *Transcript) Challenge(label string) group.Scalar {
	digest := t.Digest(label)
	return group.ScalarFromWide(&digest)
}

// Clone returns a transcript that goes on from here by itself.
func (t *Transcript) Clone() *Transcript {
	state, err := t.state.Clone()
	if err != nil {
		panic("transcript: " + err.Error())
	}
	return &Transcript{state}
}
