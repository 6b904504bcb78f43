package mixer

import (
	"os"
	"testing"

	"hustings/internal/protocol/election"
)

// FuzzSealing gives a mixer any file for its sealing key, and any sealed value.
func FuzzSealing(f *testing.F) {
	keys, id := f.TempDir(), election.Hash{}
	f.Add([]byte(`{"version":1,"key":"`+election.Hash{1}.String()+`"}`), append([]byte{sealedVersion}, make([]byte, 72)...))
	f.Fuzz(func(t *testing.T, file, sealed []byte) {
		if err := os.WriteFile(sealingPath(keys, id), file, 0o600); err != nil {
			t.Fatal(err)
		}
		if s, err := openSealer(keys, id); err == nil {
			if _, ok := s.open(sealed, nil); ok {
				t.Fatal("a value that nobody sealed was opened")
			}
		}
	})
}
