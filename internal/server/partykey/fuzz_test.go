package partykey

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"hustings/internal/protocol/election"

	"filippo.io/age"
	"filippo.io/age/armor"
)

// FuzzBackup changes a backup beneath its armour, or else the armour itself.
func FuzzBackup(f *testing.F) {
	const passphrase = "five words make a passphrase"
	key, sealed := Generate("a"), new(bytes.Buffer)
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		f.Fatal(err)
	}
	recipient.SetWorkFactor(1)
	w, err := age.Encrypt(sealed, recipient)
	if err != nil {
		f.Fatal(err)
	}
	if _, err := w.Write(key.Bytes()); errors.Join(err, w.Close()) != nil {
		f.Fatal("the backup was not written")
	}
	f.Add(sealed.Bytes(), true)
	f.Add([]byte(armor.Header+"\nYWdl\n"+armor.Footer+"\n"), false)
	costly := regexp.MustCompile(`scrypt \S+ (1\d|20)\n`)
	f.Fuzz(func(t *testing.T, data []byte, inside bool) {
		if costly.Match(data) {
			t.Skip("a work factor that takes seconds")
		}
		if inside {
			var out bytes.Buffer
			armoured := armor.NewWriter(&out)
			_, _ = armoured.Write(data) // A buffer cannot fail.
			_ = armoured.Close()
			data = out.Bytes()
		}
		got, err := parseBackup(data, func() (string, error) { return passphrase, nil })
		if (got == nil) == (err == nil) {
			t.Fatalf("got %v and %v", got, err)
		}
		if err != nil && bytes.Contains([]byte(err.Error()), []byte(key.stored.Seed.String())) {
			t.Fatal("the error quotes the secret")
		}
	})
}

// FuzzRing shows that a group's keys come back under their roles, and that no error quotes one.
func FuzzRing(f *testing.F) {
	ring := Ring{election.Board: Generate("a"), election.Mixer: Generate("a")}
	stored, err := ring.bytes()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(stored)
	f.Add(bytes.Replace(stored, []byte("mixer"), nil, 1))
	f.Add([]byte(`{"version": 2}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		got, err := parseRing(data)
		if (len(got) == 0) == (err == nil) || len(got) > 1 && got[AnyRole] != nil {
			t.Fatalf("got %v and %v", got, err)
		}
		for role, key := range ring {
			if strings.Contains(fmt.Sprint(err), key.stored.Seed.String()) || bytes.Equal(data, stored) && got[role].Card() != key.Card() {
				t.Fatalf("the %s's key is quoted or changed", role)
			}
		}
	})
}
