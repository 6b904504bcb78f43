package registrar_test

import (
	"testing"

	"hustings/internal/party/registrar/importing"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
)

const (
	noIDs = "Name,Email,distinct\n"
	ann   = "Ann Lee,lee@example.org\n"
	al    = "Al Lee,lee@example.org\n"
	bo    = "Bo Fox,fox@example.org\n"
)

// startWithoutIDs returns an open poll in which Ann has voted, and Bo has not.
func startWithoutIDs(t *testing.T) *poll {
	t.Parallel()
	p := &poll{t: t, Poll: votertest.StartWithoutRoll(t, election.TestSmall)}
	p.first = newOffice(t, p.Registrar(0))
	p.second = newOffice(t, p.Registrar(1))
	p.relist(noIDs + ann + bo)
	p.sendAll()
	p.Open()
	check(p.claimAs("lee@example.org"))
	return p
}

// Others come to share an email address, and leave again. Nobody's id changes for that.
func TestASharedAddressChangesNoID(t *testing.T) {
	p := startWithoutIDs(t)
	const bea = "Bea Fox,fox@example.org\n"
	wantCounts(t, p.relist(noIDs+al+ann+bo+bea), importing.Counts{Added: 2, Unchanged: 2})
	amend(p)
	p.sendAll()
	wantCounts(t, p.relist(noIDs+al+ann+bea), importing.Counts{Strike: 1, Unchanged: 3})
	amend(p)
	check(p.claimAs("Bea Fox <fox@example.org>"))

	// A folder that is made again has only the slot file to go by.
	restored := newOffice(t, p.Registrar(0))
	options := confirmed(p.first.slotFile())
	if d := must(restored.Import(listOf(noIDs+al+ann+bea), options)); d.Slots != 4 || len(d.Decisions()) > 0 {
		t.Errorf("got %+v", d.Counts)
	}
}

// Ann votes, is dropped from the list, and returns with another email address, which would be another id.
func TestAVoterReturnsWithAnotherAddress(t *testing.T) {
	p := startWithoutIDs(t)
	p.relist(noIDs + bo)
	_, err := p.first.Import(listOf(noIDs+bo+"Lee Ann,new@example.org\n"), confirmed(nil))
	wantError(t, err, `line 3: "new@example.org" has the name of "lee@example.org", who has used their code`)
	wantCounts(t, p.relist(noIDs+bo+"Ann Lee,new@example.org,yes\n"), importing.Counts{Added: 1, Unchanged: 1})
}

func TestPaperNeedsIDs(t *testing.T) {
	t.Parallel()
	paper := &election.Manifest{ReturnAddress: "Freepost"}
	if importing.FitClasses(listOf(noIDs+ann), paper, true) == nil {
		t.Error("an election with paper took a list without ids")
	}
	check(importing.FitClasses(list(numbered(0, 1)), paper, true))
	check(importing.FitClasses(listOf(noIDs+ann), &election.Manifest{}, true))
}
