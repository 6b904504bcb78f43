// Package partykey holds a party's one long-term secret, and what derives from it.
//
// A key folder holds the file party.key. Its 32-byte seed gives the party's
// signing key, its decryption key, and its secrets in every election, so a copy
// of that one file made on the first day restores them all.
package partykey

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// KeyFile is the name of the secret in a key folder.
const KeyFile = "party.key"

// A key file has freshVersion if it holds a fresh secret.
const keyVersion, freshVersion = 1, 2

// Key is a party's secret.
type Key struct {
	stored  keyFile
	signing ed25519.PrivateKey
	box     *ecdh.PrivateKey
}

type keyFile struct {
	Version int           `json:"version"`
	Name    string        `json:"name"`
	Seed    election.Hash `json:"seed"`
	// SigningKey is derived from the seed, and is stored so that damage to the seed is
	// noticed.
	SigningKey election.PublicKey `json:"signing_key"`
	// Fresh, if set, goes into every secret of an election. See [Key.With].
	Fresh election.Hash `json:"fresh,omitzero"`
}

func (f keyFile) version() int {
	if f.Fresh != (election.Hash{}) {
		return freshVersion
	}
	return keyVersion
}

// Generate returns a fresh key for the party that people know by name.
func Generate(name string) *Key {
	stored := keyFile{Version: keyVersion, Name: name}
	rand.Read(stored.Seed[:])
	return expand(stored)
}

func expand(stored keyFile) *Key {
	k := &Key{stored: stored}
	signing, box := k.derive("signing key"), k.derive("box key")
	k.signing = ed25519.NewKeyFromSeed(signing[:])
	k.stored.SigningKey = election.PublicKey(k.signing.Public().(ed25519.PublicKey))
	k.box, _ = ecdh.X25519().NewPrivateKey(box[:]) // Any 32 bytes are a key.
	return k
}

func (k *Key) derive(info string) [32]byte {
	out, err := hkdf.Expand(sha256.New, k.stored.Seed[:], "hustings/v1/"+info, 32)
	if err != nil {
		panic(err) // Only a length past 8,160 bytes fails.
	}
	return [32]byte(out)
}

// Save stores the key in the folder dir, for its owner alone to read. It never
// replaces one: the error then matches fs.ErrExist.
func (k *Key) Save(dir string) error {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.CreateFile(filepath.Join(dir, KeyFile), k.Bytes(), 0o600)
}

// SaveOnce is Save, and succeeds if the folder has this key already.
func (k *Key) SaveOnce(dir string) error {
	if err := k.Save(dir); !errors.Is(err, fs.ErrExist) {
		return err
	}
	held, err := Load(dir)
	if err == nil && held.Card() != k.Card() {
		err = fmt.Errorf("%s holds another key: use an empty folder", dir)
	}
	return err
}

// Load reads the key in the folder dir. It refuses a file that others can read.
func Load(dir string) (*Key, error) { return LoadFile(filepath.Join(dir, KeyFile)) }

// LoadFile is Load for a key of any name.
func LoadFile(path string) (*Key, error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a key folder: %w", filepath.Dir(path), err)
	}
	// Windows has no such bits, and keeps a user's folders private by other means.
	if err == nil && runtime.GOOS != "windows" && info.Mode().Perm()&0o077 != 0 {
		return nil, fmt.Errorf("%s is open to other users of this machine (mode %o): run chmod 600 on it, and make a new key if one of them may have read it", path, info.Mode().Perm())
	}
	data, err := durable.ReadFile(path, maxBackupSize)
	if err != nil {
		return nil, err
	}
	k, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return k, nil
}

// Bytes returns the content of the key file.
func (k *Key) Bytes() []byte {
	data, _ := json.MarshalIndent(k.stored, "", " ") // Every field can be marshalled.
	return append(data, '\n')
}

// Parse reads the content of a key file. Its errors never quote it.
func Parse(data []byte) (*Key, error) {
	var stored keyFile
	if err := election.RefuseLater(data, freshVersion); err != nil {
		return nil, fmt.Errorf("the key file: %w", err)
	}
	if json.Unmarshal(data, &stored) != nil || stored.Version != stored.version() {
		return nil, errors.New("not a key file, or a damaged one")
	}
	k := expand(stored)
	if k.stored != stored {
		return nil, errors.New("the key file is damaged: its secret does not match its public key")
	}
	return k, nil
}

// Card returns what the party hands to the officer.
func (k *Key) Card() election.Card {
	return election.Card{Name: k.stored.Name, SigningKey: k.stored.SigningKey, BoxKey: election.PublicKey(k.box.PublicKey().Bytes())}
}

// Signing returns the key for entries, checkpoints and TLS.
func (k *Key) Signing() ed25519.PrivateKey { return k.signing }

// Box returns the key that opens the shares dealt to the party.
func (k *Key) Box() *ecdh.PrivateKey { return k.box }

// Secret returns the party's secret for one purpose in one election.
func (k *Key) Secret(id election.Hash, purpose string) [32]byte {
	info := "election/" + id.String() + "/" + purpose
	if k.stored.Version != freshVersion {
		return k.derive(info)
	}
	out, err := hkdf.Key(sha256.New, k.stored.Fresh[:], k.stored.Seed[:], "hustings/v1/"+info, 32)
	if err != nil {
		panic(err) // Only a length past 8,160 bytes fails.
	}
	return [32]byte(out)
}

// With returns a key with the same card, whose secrets in an election need a fresh secret too. Once every copy
// of that is destroyed, no theft of this key opens the election.
func (k *Key) With(fresh election.Hash) *Key {
	stored := k.stored
	stored.Version, stored.Fresh = freshVersion, fresh
	return expand(stored)
}

// Delegate returns a further key, which this one can always make again. It tells nothing of this one.
func (k *Key) Delegate(id election.Hash, name string, number int64) *Key {
	return expand(keyFile{Version: keyVersion, Name: name, Seed: k.Secret(id, fmt.Sprintf("delegate/%d/%s", number, name))})
}

// As returns the party that the key is in an election, which must have role.
func (k *Key) As(e *election.Election, role election.Role) (election.Party, error) {
	p, ok := e.Find(k.stored.SigningKey)
	if !ok {
		return p, fmt.Errorf("the manifest does not name the key of %q", k.stored.Name)
	}
	if card, _ := e.Card(p); card.BoxKey != k.Card().BoxKey {
		return p, fmt.Errorf("the manifest gives %s a box key that is not its own", p)
	}
	if p.Role != role {
		return p, fmt.Errorf("the key of %q is that of %s, and this needs the role %s", k.stored.Name, p, role)
	}
	return p, nil
}
