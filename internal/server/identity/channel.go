package identity

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"

	"hustings/internal/protocol/election"
)

const nonceSize = chacha20poly1305.NonceSizeX

// ChannelOverhead is what sealing adds to the length of a message.
const ChannelOverhead = nonceSize + chacha20poly1305.Overhead

// A Channel encrypts and authenticates messages between two parties, under the
// box keys that the manifest pins. It is for those who meet on a public listener,
// which may lie behind a proxy. A message can be replayed, so it must be safe to repeat.
type Channel struct{ out, in cipher.AEAD }

// Channel returns this party's end of its channel with another.
func (id *Identity) Channel(with election.Party) (Channel, error) {
	card, _ := id.Election.Card(with)
	public, err := ecdh.X25519().NewPublicKey(card.BoxKey[:])
	if err != nil {
		return Channel{}, err
	}
	shared, err := id.Key.Box().ECDH(public)
	if err != nil {
		return Channel{}, fmt.Errorf("the box key of %s: %w", with, err)
	}
	direction := func(from, to election.Party) (cipher.AEAD, error) {
		key, err := hkdf.Key(sha256.New, shared, id.Election.ID[:], fmt.Sprintf("hustings/v2/channel %s %s", from, to), chacha20poly1305.KeySize)
		if err != nil {
			return nil, err
		}
		return chacha20poly1305.NewX(key)
	}
	out, outErr := direction(id.Self, with)
	in, inErr := direction(with, id.Self)
	return Channel{out, in}, errors.Join(outErr, inErr)
}

// Seal appends a sealed message to data. An answer names the sealed request that
// it belongs to, and a request names none.
func (c Channel) Seal(data, message, request []byte) []byte {
	nonce := make([]byte, nonceSize)
	_, _ = rand.Read(nonce) // It never fails.
	return c.out.Seal(append(data, nonce...), nonce, message, nonceOf(request))
}

// Open returns the message that the other party sealed.
func (c Channel) Open(sealed, request []byte) ([]byte, error) {
	if len(sealed) < ChannelOverhead {
		return nil, errors.New("the sealed message is cut short")
	}
	return c.in.Open(nil, nonceOf(sealed), sealed[nonceSize:], nonceOf(request))
}

func nonceOf(sealed []byte) []byte { return sealed[:min(len(sealed), nonceSize)] }
