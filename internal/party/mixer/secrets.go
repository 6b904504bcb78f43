package mixer

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// fileVersion is the version of the sealing key's file and of every sealed value.
const fileVersion = 1

const maxSealingSize = 1 << 10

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
	path, stored := sealingPath(keys, id), sealingFile{Version: fileVersion}
	rand.Read(stored.Key[:])
	data, err := json.Marshal(stored)
	if err == nil {
		err = durable.CreateFile(path, data, 0o600)
	}
	if errors.Is(err, fs.ErrExist) {
		data, err = durable.ReadFile(path, maxSealingSize)
		if later := election.RefuseLater(data, fileVersion); later != nil {
			return sealer{}, fmt.Errorf("%s: %w", path, later)
		}
		stored = sealingFile{}
		if err == nil && (json.Unmarshal(data, &stored) != nil || stored.Version != fileVersion || stored.Key == election.Hash{}) {
			err = fmt.Errorf("%s is damaged: delete it, and the mixer will abandon any open attempt and start afresh", path)
		}
	}
	if err != nil {
		return sealer{}, err
	}
	aead, err := chacha20poly1305.NewX(stored.Key[:])
	return sealer{aead}, err
}

// seal returns version ‖ nonce ‖ ciphertext, which opens only under the same context.
func (s sealer) seal(value, context []byte) []byte {
	head := make([]byte, 1+s.aead.NonceSize())
	head[0] = fileVersion
	rand.Read(head[1:])
	return s.aead.Seal(head, head[1:], value, context)
}

func (s sealer) open(sealed, context []byte) ([]byte, bool) {
	head := 1 + s.aead.NonceSize()
	if len(sealed) < head || sealed[0] != fileVersion {
		return nil, false
	}
	value, err := s.aead.Open(nil, sealed[1:head], sealed[head:], context)
	return value, err == nil
}

// seedContext returns the data to which a sealed seed is bound: the attempt's whole
// statement, and the joint key. The key is needed because the election's identity does
// not fix it: on a forked log, a dishonest mixer could have posted another key. The
// outputs of one seed under two keys would show that mixer the permutation.
func seedContext(e *election.Election, jointKey []group.Element, a election.Attempt) []byte {
	a.Sealed = nil
	return slices.Concat(e.ID[:], group.Join(jointKey), e.Encode(&a))
}
