package voter

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
)

const (
	checkSeedSize = 18
	// checkCodeSize is that of a seed, a log index of 4 bytes and a checksum of 3.
	checkCodeSize = 25
)

// checkSeed is the random value behind one encryption. It is drawn afresh each time and owes
// nothing to the voting codes or to the Secret, since whoever has it can read the vote.
type checkSeed [checkSeedSize]byte

// randomness returns the scalar for each box of a class. It depends on the slot, so no ballot opens for two members.
func (s checkSeed) randomness(e *election.Election, slot int, class *Class) []group.Scalar {
	var scalars []group.Scalar
	for _, box := range class.Boxes {
		t := transcript.New("hustings/v5/ballot-randomness", e.ID)
		t.AppendUint64("slot", uint64(slot))
		t.AppendUint64("box", uint64(box.Index))
		t.Append("seed", s[:])
		scalars = append(scalars, t.Challenge("r"))
	}
	return scalars
}

// EncryptFor is Encrypt for the member in a slot, who can then check the ballot once it is saved.
func (c *Client) EncryptFor(slot int, marks Marks) (*Encryption, error) {
	payloads, err := c.pack(marks)
	if err != nil {
		return nil, err
	}
	var seed checkSeed
	_, _ = rand.Read(seed[:]) // It never fails.
	x, err := c.encrypt(payloads, seed.randomness(c.e, slot, c.Class()))
	if err != nil {
		return nil, err
	}
	x.seed = &seed
	return x, nil
}

// A CheckCode lets another device show what a saved ballot holds. It is as secret as the vote, and
// shows whose vote that is, so a device gives it to the member once and does not store it.
type CheckCode struct {
	// Index is the ballot's place in the log.
	Index int64

	seed checkSeed
}

// CheckCode returns the code for the ballot of a receipt. There is none unless
// that ballot holds this encryption, and EncryptFor made it.
func (x *Encryption) CheckCode(e *Election, receipt *Receipt) (CheckCode, bool) {
	ballot, err := BallotOf(e, receipt)
	if err != nil || x.seed == nil || !bytes.Equal(ballot.Ciphertext, x.Ciphertext) {
		return CheckCode{}, false
	}
	return CheckCode{Index: receipt.Index, seed: *x.seed}, true
}

// Spell writes the code for people to copy.
func (code CheckCode) Spell(e *Election) string {
	body := binary.BigEndian.AppendUint32(code.seed[:], uint32(code.Index))
	sum := sha256.Sum256(slices.Concat([]byte("hustings/v5/check-code"), e.ID[:], body))
	return election.Spell(slices.Concat(body, sum[:])[:checkCodeSize])
}

// ParseCheckCode reads a check code as a person typed it. Its errors never repeat the code.
func ParseCheckCode(e *Election, typed string) (CheckCode, error) {
	raw, err := election.ReadSpelling(typed, "check code", checkCodeSize)
	if err != nil {
		return CheckCode{}, err
	}
	code := CheckCode{Index: int64(binary.BigEndian.Uint32(raw[checkSeedSize:])), seed: checkSeed(raw)}
	if code.Spell(e) != election.Spell(raw) {
		return CheckCode{}, errors.New("the check code has a typing mistake, or is for another election")
	}
	return code, nil
}

// ErrCheckFailed means that a well-formed check code leads to no ballot of this member's. No honest device gives such a code.
var ErrCheckFailed = errors.New("the check code does not lead to a ballot of yours")

// Check returns the marks in the saved ballot that a check code names, if that ballot was made for
// a slot and is of the client's class. Both must come from the member's letter, and not from the
// device that voted. It is for the member to say whether these are the marks that they chose.
//
// It names the slot to no server. An error other than ErrCheckFailed says nothing about the ballot.
func (c *Client) Check(ctx context.Context, slot int, code CheckCode) (Marks, error) {
	receipt, err := c.ballots.Entry(ctx, code.Index)
	if errors.Is(err, boardapi.ErrNone) {
		return nil, fmt.Errorf("%w: the public record has no entry %d%s", ErrCheckFailed, code.Index, c.adviceOnLoss())
	}
	if err != nil {
		return nil, fmt.Errorf("fetch entry %d: %w", code.Index, quoted{err})
	}
	marks, err := c.openSaved(receipt, slot, code.seed)
	if err != nil {
		return nil, fmt.Errorf("%w: %w%s", ErrCheckFailed, err, c.adviceOnLoss())
	}
	return marks, nil
}

func (c *Client) openSaved(receipt *Receipt, slot int, seed checkSeed) (Marks, error) {
	ballot, err := BallotOf(c.public, receipt)
	if err != nil {
		return nil, err
	}
	// A ballot of another class may have the same choices, and count for less.
	if ballot.Class != c.Class().Index {
		return nil, errors.New("the ballot was cast in another class of members")
	}
	return c.open(&Encryption{Class: ballot.Class, Ciphertext: ballot.Ciphertext, randomness: seed.randomness(c.e, slot, c.Class())})
}

// open returns the marks in an encryption, and checks every box.
func (c *Client) open(x *Encryption) (Marks, error) {
	class := c.e.Classes[x.Class]
	var message []group.Element
	for box, row := range class.Rows(x.Ciphertext) {
		opened, err := c.ballotKey.Prefix(box.Width()).Open(row, &x.randomness[slices.Index(class.Boxes, box)])
		if err != nil {
			return nil, err
		}
		message = append(message, opened...)
	}
	payloads := make([]Payload, len(message))
	for i := range message {
		payload, ok := group.Extract(&message[i])
		if !ok {
			return nil, errors.New("it holds no marks under this election's key")
		}
		payloads[i] = payload
	}
	return class.Unpack(payloads)
}
