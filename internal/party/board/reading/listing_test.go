package reading

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// The answer is empty, so no limit on bytes slows whoever asks.
func TestToSayThatNothingIsNewCostsTheSameHoweverLongTheList(t *testing.T) {
	s := New(Replica{State: election.NewState(electiontest.New(t, electiontest.Config{}).Election)})
	allocations := func(notices int) float64 {
		s.listing.byKind[election.KindReissue] = make([]election.Notice, notices)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/entries?kind=reissue&known=4000000000", nil)
		return testing.AllocsPerRun(10, func() {
			if indexes, err := s.selected(request); indexes != nil || err != nil {
				t.Errorf("got %d entries, %v", len(indexes), err)
			}
		})
	}
	if few, many := allocations(1), allocations(100_000); many > few {
		t.Errorf("%v allocations for one entry, and %v for 100,000", few, many)
	}
}
