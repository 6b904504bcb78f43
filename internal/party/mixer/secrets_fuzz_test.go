package mixer

import (
	"os"
	"testing"

	"hustings/internal/protocol/election"
)

// FuzzSealing gives a mixer any file for its sealing key.
func FuzzSealing(f *testing.F) {
	keys, id := f.TempDir(), election.Hash{}
	f.Add([]byte(`{"version":1,"key":"` + election.Hash{1}.String() + `"}`))
	f.Fuzz(func(t *testing.T, file []byte) {
		if err := os.WriteFile(sealingPath(keys, id), file, 0o600); err != nil {
			t.Fatal(err)
		}
		if s, err := openSealer(keys, id); err == nil && s.key == (election.Hash{}) {
			t.Fatal("its seeds would derive from no key")
		}
	})
}
