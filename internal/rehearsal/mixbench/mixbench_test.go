package mixbench

import (
	"os"
	"testing"
)

func TestRunReportsACheckedMix(t *testing.T) {
	r, err := Run(t.Context(), 300, 2, 4)
	if err != nil {
		t.Fatal(err)
	}
	// 6 vectors of 75 scalars, 11 more scalars and 41 elements.
	if want := round((461 + 41) * 32 / 300.0); r.ProofBytes != want || r.X25519 <= 0 {
		t.Errorf("report %+v, want %v proof bytes a ballot", r, want)
	}
	if _, err := Run(t.Context(), 300, 1, 3); err == nil {
		t.Error("ran with rows that make no whole band")
	}
}

func TestListsInFiles(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	_, err := run(t.Context(), 300, 2, 4, 0)
	if err != nil {
		t.Fatal(err)
	}
	left, err := os.ReadDir(dir)
	if err != nil || len(left) > 0 {
		t.Errorf("it left %v: %v", left, err)
	}
}
