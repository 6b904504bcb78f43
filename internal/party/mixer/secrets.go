package mixer

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/partykey"
)

// sealedVersion is the first byte of every sealed value. A seed of version 1 may have proved its
// shuffle as half of a pair, and must give no second proof, so it is not opened.
const sealedVersion = 2

// sealer hides and authenticates values under the sealing key.
type sealer struct{ aead cipher.AEAD }

type sealingFile struct {
	Version int           `json:"version"`
	Key     election.Hash `json:"key"`
}

const sealingSuffix = ".sealing"

func sealingPath(keys string, id election.Hash) string {
	return filepath.Join(keys, id.String()+sealingSuffix)
}

// openSealer reads the election's sealing key from a key folder, and draws one
// if there is none. Unlike every other secret it does not derive from the
// party's key, so a stolen backup opens no sealed seed.
func openSealer(keys string, id election.Hash) (sealer, error) {
	path := sealingPath(keys, id)
	data, err := partykey.Once(path, func() ([]byte, error) {
		fresh := sealingFile{Version: partykey.OnceVersion}
		rand.Read(fresh.Key[:])
		return json.Marshal(fresh)
	})
	if err != nil {
		return sealer{}, err
	}
	var stored sealingFile
	if json.Unmarshal(data, &stored) != nil || stored.Version != partykey.OnceVersion || stored.Key == (election.Hash{}) {
		return sealer{}, fmt.Errorf("%s is damaged: delete it, and the mixer will abandon any open attempt and start afresh", path)
	}
	aead, err := chacha20poly1305.NewX(stored.Key[:])
	return sealer{aead}, err
}

// seal returns version ‖ nonce ‖ ciphertext, which opens only under the same context.
func (s sealer) seal(value, context []byte) []byte {
	// A generator that is restored from a snapshot repeats itself, and the nonce must not.
	nonce := sha256.Sum256(slices.Concat([]byte(rand.Text()), value, context))
	head := append([]byte{sealedVersion}, nonce[:s.aead.NonceSize()]...)
	return s.aead.Seal(head, head[1:], value, context)
}

func (s sealer) open(sealed, context []byte) ([]byte, bool) {
	head := 1 + s.aead.NonceSize()
	if len(sealed) < head || sealed[0] != sealedVersion {
		return nil, false
	}
	value, err := s.aead.Open(nil, sealed[1:head], sealed[head:], context)
	return value, err == nil
}

// seedContext returns the data to which a sealed seed is bound: the attempt's whole
// statement, and the joint key. The key is needed because the election's identity does
// not fix it: on a forked log, a dishonest mixer could have posted another key. The
// outputs of one seed under two keys would show that mixer the permutation.
// A fork could also part the same rows into other boxes.
func seedContext(mix *verifier.Mix, a election.Attempt) []byte {
	a.Sealed = nil
	return slices.Concat(mix.Election.ID[:], group.Join(mix.Keys.Ballot), mix.Election.Encode(&a), mix.Stack.Partition.Digest())
}
