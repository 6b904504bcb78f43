package journal

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// A sealed object is the header, a random nonce, and the XChaCha20-Poly1305 encryption of a length, the content and zeros.
const (
	version = 1
	magic   = "hustings-journal "
	header  = magic + "1\n"
	// padTo hides which of many short facts a segment holds.
	padTo    = 4 << 10
	overhead = len(header) + chacha20poly1305.NonceSizeX + 4 + chacha20poly1305.Overhead
	// maxObject is the size of the largest sealed object.
	maxObject = MaxData + padTo
)

var (
	errLaterVersion = errors.New("has a later version than this release reads, so use a later release")
	errDamaged      = errors.New("is damaged, or has another key")
)

func newCipher(key [32]byte) cipher.AEAD {
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		panic(err) // The key has the right length.
	}
	return aead
}

// seal encrypts content so that it opens only under the same label.
func seal(key [32]byte, label string, content []byte) []byte {
	aead := newCipher(key)
	object := make([]byte, (len(content)+overhead+padTo-1)/padTo*padTo)
	nonce := object[copy(object, header):][:aead.NonceSize()]
	rand.Read(nonce)
	plain := object[len(header)+len(nonce) : len(object)-aead.Overhead()]
	binary.BigEndian.PutUint32(plain, uint32(len(content)))
	copy(plain[4:], content)
	aead.Seal(plain[:0], nonce, plain, []byte(header+label))
	return object
}

func unseal(key [32]byte, label string, object []byte) ([]byte, error) {
	rest, err := cutHeader(object)
	if err != nil {
		return nil, err
	}
	if len(object) < overhead {
		return nil, errDamaged
	}
	aead := newCipher(key)
	plain, err := aead.Open(nil, rest[:aead.NonceSize()], rest[aead.NonceSize():], []byte(header+label))
	if err != nil || int64(binary.BigEndian.Uint32(plain)) > int64(len(plain)-4) {
		return nil, errDamaged
	}
	return slices.Clip(plain[4:][:binary.BigEndian.Uint32(plain)]), nil
}

func cutHeader(object []byte) ([]byte, error) {
	if rest, ok := bytes.CutPrefix(object, []byte(header)); ok {
		return rest, nil
	}
	var found int
	if _, err := fmt.Fscanf(bytes.NewReader(object), magic+"%d\n", &found); err == nil && found > version {
		return nil, errLaterVersion
	}
	return nil, errDamaged
}
