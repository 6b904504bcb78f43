package club

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/testkit/electiontest"
)

func FuzzCustodyAndDuties(f *testing.F) {
	p, dir := electiontest.New(f, electiontest.Config{Replicas: 1}), f.TempDir()
	signed := p.Checkpoint(tlog.Tree{N: 3, Hash: tlog.Hash{1}})
	for _, file := range []any{custody{Version: custodyVersion, State: held, Note: string(signed.Note)}, map[string]any{"version": dutiesVersion, "new_keys": true}} {
		data, err := json.Marshal(file)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(dir, dutiesFile)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if c, err := readCustody(path, p.Election); err == nil && !c.isDamaged && (!json.Valid(data) || c.Note != "" && c.checkpoint.Tree != signed.Tree) {
			t.Errorf("a damaged file gives the custody %+v", c)
		}
		if d, err := readDuties(dir); err == nil && !json.Valid(data) && (!d.NewKeys || !d.Settlement) {
			t.Errorf("a damaged file leaves only the duties %+v", d)
		}
	})
}
