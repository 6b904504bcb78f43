// Package vectortest keeps the specification's test vectors in step with the code.
package vectortest

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"
)

// -update saves editing by hand, and is off since a test that writes its own answers checks nothing. Turn it on after a change of format that
// is meant.
var update = flag.Bool("update", false, "write the test vectors afresh")

// IsUpdating reports whether the tests are to write their vectors afresh.
func IsUpdating() bool { return *update }

// Hex is a byte string that JSON holds in hexadecimal.
type Hex []byte

// MarshalText implements encoding.TextMarshaler.
func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// Pin fails the test unless the file at path is the JSON of vectors. Under
// -update it writes the file first.
func Pin(t *testing.T, path string, vectors any) {
	t.Helper()
	want, err := json.MarshalIndent(vectors, "", "  ")
	if err != nil {
		t.Fatal(err)
	}
	want = append(want, '\n')
	if *update {
		if err := os.WriteFile(path, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	have, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(have, want) {
		t.Errorf("the code no longer makes %s; if the change is meant, change the specification and run with -update", path)
	}
}
