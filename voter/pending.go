package voter

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
)

// A wallet's pending file has a line with the encryption and its randomness, and from release 5 a line with the seed.
const (
	pendingHeader = "hustings-test-2"
	seedLabel     = "seed "
	checksumSize  = 4
	// maxPendingSize is above the size of that file for the widest ballot.
	maxPendingSize = 64 << 10
)

var errPendingDamaged = errors.New("the stored encryption is damaged")

func pendingChecksum(e *election.Election, body []byte) []byte {
	sum := sha256.Sum256(slices.Concat([]byte("hustings/v2/test-encryption"), e.ID[:], body))
	return sum[:checksumSize]
}

func (c *Client) encodePending(x *Encryption) []byte {
	body := append(c.e.AppendClass(nil, x.Class), x.Ciphertext...)
	for i := range x.randomness {
		body = append(body, x.randomness[i].Bytes()...)
	}
	text := []byte(pendingHeader)
	for group := range slices.Chunk(append(body, pendingChecksum(c.e, body)...), 4) {
		text = fmt.Appendf(text, " %x", group)
	}
	text = append(text, '\n')
	if x.seed == nil {
		return text
	}
	return fmt.Appendf(text, "%s%x\n", seedLabel, x.seed[:])
}

// decodePending returns the encryption in a pending file, and the marks in that.
func (c *Client) decodePending(data []byte) (*Encryption, Marks, error) {
	line, digits, hasSeed := bytes.Cut(data, []byte(seedLabel))
	read := c.readEncryption
	if bytes.HasPrefix(line, []byte("{")) {
		read = c.readEncryptionOfRelease1
	}
	x, err := read(line)
	if err != nil {
		return nil, nil, err
	}
	if hasSeed {
		seed, err := unhex(digits)
		if err != nil || len(seed) != checkSeedSize {
			return nil, nil, errPendingDamaged
		}
		x.seed = (*checkSeed)(seed)
	}
	marks, err := c.open(x)
	return x, marks, err
}

func unhex(groups []byte) ([]byte, error) {
	return hex.AppendDecode(nil, bytes.Join(bytes.Fields(groups), nil))
}

func (c *Client) readEncryption(line []byte) (*Encryption, error) {
	groups, hasHeader := bytes.CutPrefix(line, []byte(pendingHeader))
	raw, err := unhex(groups)
	start, end := c.e.Rules().IndexSize, len(raw)-checksumSize
	if !hasHeader || err != nil || end < start || !bytes.Equal(raw[end:], pendingChecksum(c.e, raw[:end])) {
		return nil, errPendingDamaged
	}
	return c.newEncryption(election.ReadClass(raw[:start]), raw[start:end])
}

func (c *Client) readEncryptionOfRelease1(data []byte) (*Encryption, error) {
	var stored struct{ Ciphertext, Randomness string }
	if err := json.Unmarshal(data, &stored); err != nil {
		return nil, errPendingDamaged
	}
	body, err := hex.DecodeString(stored.Ciphertext + stored.Randomness)
	if err != nil {
		return nil, errPendingDamaged
	}
	return c.newEncryption(0, body)
}

// newEncryption splits a body into the class's ciphertext and the randomness of each of its boxes.
func (c *Client) newEncryption(class int, body []byte) (*Encryption, error) {
	if class >= len(c.e.Classes) {
		return nil, errPendingDamaged
	}
	size := c.e.Classes[class].CiphertextSize()
	if len(body) != size+len(c.e.Classes[class].Boxes)*group.ScalarSize {
		return nil, errPendingDamaged
	}
	x := &Encryption{Class: class, Ciphertext: body[:size]}
	for encoded := range slices.Chunk(body[size:], group.ScalarSize) {
		r, err := group.DecodeScalar(encoded)
		// With a randomness of zero, anyone could read the marks in the ciphertext.
		if err != nil || r == (group.Scalar{}) {
			return nil, errPendingDamaged
		}
		x.randomness = append(x.randomness, r)
	}
	return x, nil
}
