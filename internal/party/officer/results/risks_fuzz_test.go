package results

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"hustings/audit"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

func FuzzKeptRisks(f *testing.F) {
	seed, err := json.Marshal([]election.Risk{{Party: election.Party{Role: election.Board}, Cause: election.RiskCopy}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add([]byte(`[{"kind":"copy"}]`))
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, data []byte) {
		read := func(kept string) ([]election.Risk, error) {
			if err := os.WriteFile(filepath.Join(dir, record.IndexFile), fmt.Appendf(nil, "<p data-risks=%q>", kept), 0o600); err != nil {
				t.Fatal(err)
			}
			return ReadRisks(dir)
		}
		risks, refusal := read(hex.EncodeToString(data))
		if refusal != nil {
			return
		}
		kept, err := (&summary{Report: &audit.Report{Risks: risks}}).KeptRisks()
		if again, unread := read(kept); err != nil || unread != nil || !reflect.DeepEqual(again, risks) {
			t.Errorf("%v became %v: %v, %v", risks, again, err, unread)
		}
	})
}
