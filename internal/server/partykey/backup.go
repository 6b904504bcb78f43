package partykey

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"unicode/utf8"

	"filippo.io/age"
	"filippo.io/age/armor"
	"golang.org/x/text/unicode/norm"
)

const (
	// MinPassphrase is the fewest characters in a backup's passphrase.
	MinPassphrase = 12
	maxBackupSize = 64 << 10
	// maxWorkFactor bounds the memory that opening a backup can take to 1 GiB.
	maxWorkFactor = 20
)

// Backup returns the keys encrypted under a passphrase, as an armoured age
// file. It can be printed on paper, and `age -d` opens it too.
func (r Ring) Backup(passphrase string) ([]byte, error) {
	plain, err := r.bytes()
	if err != nil {
		return nil, err
	}
	if utf8.RuneCountInString(passphrase) < MinPassphrase {
		return nil, fmt.Errorf("the passphrase needs at least %d characters: five random words make a good one", MinPassphrase)
	}
	recipient, err := age.NewScryptRecipient(norm.NFC.String(passphrase))
	if err != nil {
		return nil, err
	}
	defer releaseScrypt()
	var out bytes.Buffer
	armoured := armor.NewWriter(&out)
	w, err := age.Encrypt(armoured, recipient)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(plain)
	err = errors.Join(err, w.Close(), armoured.Close())
	return out.Bytes(), err
}

// releaseScrypt gives back the 256 MiB that a passphrase takes to stretch. A process that then waits, as for a person, would not collect them.
func releaseScrypt() { debug.FreeOSMemory() }

// ReadBackup is ReadRing for one key. From a group's backup, it takes the copy of the key in live.
func ReadBackup(path, live string, passphrase func() (string, error)) (*Key, error) {
	ring, err := ReadRing(path, live, passphrase)
	if err != nil {
		return nil, err
	}
	if alone, ok := ring[AnyRole]; ok {
		return alone, nil
	}
	held, err := Load(live)
	if err != nil {
		return nil, err
	}
	key := ring.Copy(held)
	if key == nil {
		return nil, fmt.Errorf("%s is not a backup of the key in %s", path, live)
	}
	return key, nil
}

// ReadRing reads the keys in a backup of the key folder live. path is what
// Backup made, a plain copy of the key file, or a folder that holds such a copy.
// It calls passphrase only for the first.
func ReadRing(path, live string, passphrase func() (string, error)) (Ring, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, KeyFile)
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	copied, _ := f.Stat()
	if original, _ := os.Stat(filepath.Join(live, KeyFile)); original != nil && copied != nil && os.SameFile(original, copied) {
		return nil, fmt.Errorf("%s is the live key file, not a backup: make one with 'hustings keys backup'", path)
	}
	data, err := io.ReadAll(io.LimitReader(f, maxBackupSize))
	if err != nil {
		return nil, err
	}
	ring, err := parseBackup(data, passphrase)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return ring, nil
}

func parseBackup(data []byte, passphrase func() (string, error)) (Ring, error) {
	if !bytes.HasPrefix(bytes.TrimSpace(data), []byte(armor.Header)) {
		return parseRing(data)
	}
	secret, err := passphrase()
	if err != nil {
		return nil, err
	}
	identity, err := age.NewScryptIdentity(norm.NFC.String(secret))
	if err != nil {
		return nil, err
	}
	defer releaseScrypt()
	identity.SetMaxWorkFactor(maxWorkFactor)
	r, err := age.Decrypt(armor.NewReader(bytes.NewReader(data)), identity)
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		return nil, errors.New("the passphrase is wrong")
	}
	if err == nil {
		data, err = io.ReadAll(r)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup is damaged: %w", err)
	}
	return parseRing(data)
}
