package record_test

import (
	"testing"

	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/recordtest"
	"hustings/internal/testkit/electiontest"
)

// The verifier remembers the notes that it has tried. That must let neither a spoiling line nor a false proof through.
func TestKeptReceiptsShareANote(t *testing.T) {
	b := recordtest.NewBoard(electiontest.New(t, electiontest.Config{}), "entry", 13)
	v := record.NewVerifier(b.Election)
	for index := range 3 {
		receipt := b.Receipt(index)
		_, whole := v.KeptReceipt(receipt.Text())
		_, spoiled := v.KeptReceipt(append(receipt.Text(), "— c2sp.org/tlog-proof AAAAAAAA\n"...))
		receipt.Index++
		_, moved := v.KeptReceipt(receipt.Text())
		if whole != nil || spoiled == nil || moved == nil {
			t.Errorf("receipt %d: whole, %v; spoiled, %v; moved, %v", index, whole, spoiled, moved)
		}
	}
}
