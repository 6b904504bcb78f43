package mixer

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/mixerapi"
	"hustings/internal/util/wait"
)

// FuzzLoans has a mixer announce any shares. None may change what another mixer has lent.
func FuzzLoans(f *testing.F) {
	f.Add(strings.ReplaceAll(`{"lent":[{"at":0,"hash":"H"},{"at":1,"hash":"H"},{"at":0}],`+
		`"released":[{"attempt":1,"output":"H"}],"troubles":[{}],"entry":"AQ=="}`, "H", election.Hash{2}.String()))
	f.Fuzz(func(t *testing.T, text string) {
		var status mixerapi.Report
		if json.Unmarshal([]byte(text), &status) != nil {
			return
		}
		m := mixer{heardOf: make([]wait.Value[announcements], 1)}
		hearLoan := func(from election.Party, loan mixerapi.Loan) {
			m.hear(loan.Box, from, func(a *announced) { a.shares = withLoan(a.shares, loan) })
		}
		honest, other := election.Party{Role: election.Mixer}, election.Party{Role: election.Mixer, Index: 1}
		hearLoan(honest, mixerapi.Loan{Hash: election.Hash{1}})
		for _, loan := range status.Lent {
			hearLoan(other, loan)
		}
		lent := m.heardOf[0].Load()
		if len(lent) > 2 || !slices.Equal(lent[honest].shares, []election.Hash{{1}}) ||
			slices.Contains(lent[other].shares, election.Hash{}) {
			t.Fatalf("the mixer knows of %v", lent)
		}
	})
}
