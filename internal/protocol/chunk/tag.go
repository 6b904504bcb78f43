package chunk

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"sync"
)

// A tag lets this process recognise bytes that it has hashed before, several times as fast as hashing
// them again. It is GMAC under a key that the process draws. Neither the key nor any tag leaves its
// memory, so one nonce serves for all, and whoever changes a file cannot keep its tag.
type tag [16]byte

var tagger = sync.OnceValue(func() cipher.AEAD {
	key := make([]byte, 16)
	rand.Read(key)
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // the key has a valid length
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // the cipher is AES
	}
	return gcm
})

var tagNonce [12]byte

func tagOf(data []byte) tag {
	return tag(tagger().Seal(nil, tagNonce[:], nil, data))
}
