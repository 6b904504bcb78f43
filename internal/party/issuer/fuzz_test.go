package issuer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
)

func FuzzParseRequest(f *testing.F) {
	e := electiontest.New(f, electiontest.Config{}).Election
	f.Add(record.AppendBundle([]byte{0, 0, 0, 9}, []byte("note"), e.Encode(&election.Claim{Versions: make([]byte, 2)})))
	f.Add([]byte{0, 0})
	f.Fuzz(func(t *testing.T, message []byte) {
		size, note, claims, err := parseRequest(e, message)
		if err != nil {
			return
		}
		again := record.AppendBundle(binary.BigEndian.AppendUint32(nil, uint32(size)), note)
		for _, c := range claims {
			again = record.AppendBundle(again, e.Encode(c.Claim))
		}
		if !bytes.Equal(again, message) {
			t.Fatal("the message has a second encoding")
		}
	})
}

// FuzzSavedLog gives an issuer any saved log. It must keep a sealed start of the true one, and be able to go on from there.
func FuzzSavedLog(f *testing.F) {
	// save returns what an issuer reads from a file, and the file once it has added and sealed each letter of more.
	save := func(t testing.TB, file []byte, more string) (items string, after []byte) {
		dir, s := t.TempDir(), savedLog{warn: func(err error) { t.Fatal(err) }}
		if err := os.WriteFile(filepath.Join(dir, savedFile), file, 0o600); err != nil {
			t.Fatal(err)
		}
		note, err := s.open(dir, [32]byte{1}, func(note []byte) (int64, error) { return int64(len(note)), nil }, 9)
		if note != nil {
			err = s.replay(func(item []byte) error { items += string(item); return nil })
		}
		if err != nil || items != string(note) {
			t.Fatalf("the seal of %q holds %q: %v", note, items, err)
		}
		for _, item := range []byte(more) {
			var c record.Checkpoint
			note = append(note, item)
			c.Note, c.N, s.sealedAt = note, int64(len(note)), time.Time{}
			s.add([]byte{item})
			s.seal(c)
		}
		after, err = os.ReadFile(filepath.Join(dir, savedFile))
		if err := errors.Join(err, s.close()); err != nil {
			t.Fatal(err)
		}
		return items, after
	}
	_, whole := save(f, nil, "abcd")
	f.Add(whole)
	f.Fuzz(func(t *testing.T, file []byte) {
		kept, longer := save(t, file, "z")
		if again, _ := save(t, longer, ""); !strings.HasPrefix("abcd", kept) || again != kept+"z" || bytes.HasPrefix(file, whole) && kept != "abcd" {
			t.Fatalf("the issuer kept %q, and then %q", kept, again)
		}
	})
}
