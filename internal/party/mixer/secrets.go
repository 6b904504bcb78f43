package mixer

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/server/partykey"
)

// nameVersion is the first byte of a seed's name. Earlier releases logged the seed itself, sealed under a
// first byte of 1 or 2. Their open attempts are abandoned.
const nameVersion = 3

// A sealer derives a mixer's seeds from its sealing key, which lies in a key folder.
type sealer struct {
	key  election.Hash
	path string
}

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
// party's key, so a stolen backup gives no seed.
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
	return sealer{stored.Key, path}, nil
}

func mac(key []byte, label string, data ...[]byte) election.Hash {
	h := hmac.New(sha256.New, key)
	h.Write(slices.Concat(append([][]byte{[]byte(label), {0}}, data...)...))
	return election.Hash(h.Sum(nil))
}

// A seed is the secret of one attempt.
type seed [shuffling.SeedSize]byte

// name tells a seed from all others, and shows nothing of it.
func (s seed) name() []byte {
	digest := mac(s[:], "name")
	return append([]byte{nameVersion}, digest[:]...)
}

// seed returns the first seed of an attempt that no fault has spent.
//
// It covers the attempt's whole statement, and all that a forked log could change beside that. A dishonest mixer could have posted
// another key there, or the same rows could lie in other boxes. Two outputs of one seed would then show the permutation.
func (s sealer) seed(mix *verifier.Mix, a election.Attempt) (seed, error) {
	a.Sealed = nil
	statement := slices.Concat(mix.Election.ID[:], group.Join(mix.Keys.Ballot), mix.Election.Encode(&a), mix.Stack.Partition.Digest())
	for faults := uint32(0); ; faults++ {
		next := seed(mac(s.key[:], "hustings/seed/3", binary.BigEndian.AppendUint32(nil, faults), statement))
		if _, err := os.Lstat(s.spentPath(next.name())); errors.Is(err, fs.ErrNotExist) {
			return next, nil
		} else if err != nil {
			return seed{}, err
		}
	}
}

// spend makes sure that the seed with a name is never used again, whatever the board logs.
func (s sealer) spend(name []byte) error {
	_, err := partykey.Once(s.spentPath(name), func() ([]byte, error) { return fmt.Appendf(nil, "{\"version\": %d}\n", partykey.OnceVersion), nil })
	return err
}

func (s sealer) spentPath(name []byte) string {
	return fmt.Sprintf("%s.spent-%x.pin", strings.TrimSuffix(s.path, sealingSuffix), name[1:17])
}
