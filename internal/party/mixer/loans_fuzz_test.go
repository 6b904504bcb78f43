package mixer

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// FuzzLoans has a mixer announce any columns and shares. None may change what another mixer has lent.
func FuzzLoans(f *testing.F) {
	f.Add(strings.ReplaceAll(`{"lent":[{"kind":"columns","at":0,"hash":"H"},{"kind":"columns","at":1,"hash":"H"},{"kind":"shares","at":0}],`+
		`"released":[{"attempt":1,"output":"H","digest":"H"}],"troubles":[{}],"entry":"AQ=="}`, "H", election.Hash{2}.String()))
	f.Fuzz(func(t *testing.T, text string) {
		var status record.MixerReport
		if json.Unmarshal([]byte(text), &status) != nil {
			return
		}
		var b box
		honest, other := election.Party{Role: election.Mixer}, election.Party{Role: election.Mixer, Index: 1}
		b.hearLoan(honest, record.Loan{Kind: record.Columns, Hash: election.Hash{1}})
		for _, loan := range status.Lent {
			b.hearLoan(other, loan)
		}
		lent := b.heard.Load()
		if len(lent) > 2 || lent[honest].shares != nil || !slices.Equal(lent[honest].columns, []election.Hash{{1}}) ||
			slices.Contains(lent[other].columns, election.Hash{}) {
			t.Fatalf("the mixer knows of %v", lent)
		}
	})
}
