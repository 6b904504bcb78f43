package voter

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
)

// MaxChallengeSize is above the size of the challenge for the widest ballot.
const MaxChallengeSize = 64 << 10

const challengeVersion = 1

// challenge is the stored form of an Encryption.
type challenge struct {
	Version    int           `json:"version"`
	Election   election.Hash `json:"election"`
	Class      int           `json:"class,omitempty"`
	Ciphertext string        `json:"ciphertext"`
	Randomness string        `json:"randomness"`
}

// Challenge exports an encryption with its randomness, so that another device
// can check what it holds. Whoever has the export can read the marks, so the
// encryption must not be cast afterwards. It holds no proof and no credential,
// so nobody can cast it for the voter.
func (c *Client) Challenge(x *Encryption) []byte {
	var randomness []byte
	for i := range x.randomness {
		randomness = append(randomness, x.randomness[i].Bytes()...)
	}
	data, _ := json.Marshal(challenge{ // Every field can be marshalled.
		challengeVersion, c.e.ID, x.Class, hex.EncodeToString(x.Ciphertext), hex.EncodeToString(randomness),
	})
	return append(data, '\n')
}

// OpenChallenge returns the encryption that a device exported, and the marks in it.
func (c *Client) OpenChallenge(data []byte) (*Encryption, Marks, error) {
	x, err := c.parseChallenge(data)
	if err != nil {
		return nil, nil, fmt.Errorf("the challenge: %w", err)
	}
	class := c.e.Classes[x.Class]
	var message []group.Element
	for box, row := range class.Rows(x.Ciphertext) {
		opened, err := c.ballotKey.Prefix(box.Width()).Open(row, &x.randomness[slices.Index(class.Boxes, box)])
		if err != nil {
			return nil, nil, fmt.Errorf("%w: %w", ErrDishonest, err)
		}
		message = append(message, opened...)
	}
	payloads := make([]Payload, len(message))
	for i := range message {
		var ok bool
		if payloads[i], ok = c.e.Group.Extract(&message[i]); !ok {
			return nil, nil, fmt.Errorf("%w: it holds no marks under this election's key", ErrDishonest)
		}
	}
	marks, err := class.Unpack(payloads)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrDishonest, err)
	}
	return x, marks, nil
}

// ErrDishonest marks a well-formed challenge that no honest device would make.
var ErrDishonest = errors.New("the device did not encrypt a valid ballot")

func (c *Client) parseChallenge(data []byte) (*Encryption, error) {
	if len(data) > MaxChallengeSize {
		return nil, fmt.Errorf("longer than %d bytes", MaxChallengeSize)
	}
	var stored challenge
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &stored); err != nil {
		return nil, fmt.Errorf("not a challenge file: %w", err)
	}
	if stored.Version != challengeVersion {
		return nil, fmt.Errorf("version %d is not known: this release reads version %d", stored.Version, challengeVersion)
	}
	if stored.Election != c.e.ID {
		return nil, errors.New("it is from another election")
	}
	ciphertext, err := hex.DecodeString(stored.Ciphertext)
	if err != nil {
		return nil, fmt.Errorf("ciphertext: %w", err)
	}
	randomness, err := hex.DecodeString(stored.Randomness)
	if err != nil {
		return nil, fmt.Errorf("randomness: %w", err)
	}
	return c.newEncryption(stored.Class, ciphertext, randomness)
}

// newEncryption checks the sizes of an exported encryption, and decodes its randomness.
func (c *Client) newEncryption(class int, ciphertext, randomness []byte) (*Encryption, error) {
	if class < 0 || class >= len(c.e.Classes) {
		return nil, errors.New("it is for a class that the election does not have")
	}
	if want := c.e.Classes[class]; len(ciphertext) != want.CiphertextSize() || len(randomness) != len(want.Boxes)*group.ScalarSize {
		return nil, errors.New("its ciphertext or its randomness has the wrong length")
	}
	x := &Encryption{Class: class, Ciphertext: ciphertext}
	for encoded := range slices.Chunk(randomness, group.ScalarSize) {
		r, err := group.DecodeScalar(encoded)
		if err != nil {
			return nil, fmt.Errorf("randomness: %w", err)
		}
		// Under zero, the ciphertext would show its marks to everyone.
		if r == (group.Scalar{}) {
			return nil, fmt.Errorf("%w: its randomness is zero", ErrDishonest)
		}
		x.randomness = append(x.randomness, r)
	}
	return x, nil
}
