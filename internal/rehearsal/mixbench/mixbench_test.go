package mixbench

import "testing"

func TestRunReportsACheckedMix(t *testing.T) {
	r, err := Run(t.Context(), 300, 2, 3)
	if err != nil {
		t.Fatal(err)
	}
	// 5 vectors of 100 scalars, 10 more scalars and 40 elements.
	if want := round((510 + 40) * 32 / 300.0); r.ProofBytes != want || r.X25519 <= 0 {
		t.Errorf("report %+v, want %v proof bytes a ballot", r, want)
	}
	if _, err := Run(t.Context(), 300, 1, 0); err == nil {
		t.Error("ran with no rows")
	}
}
