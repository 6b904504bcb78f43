package registrar_test

import (
	"fmt"
	"testing"

	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
)

const (
	classed = "id,name,email,class\n"
	boRow   = "m1,Bo,bo@example.org,a\n"
	annInA  = classed + boRow + "m0,Ann,ann@example.org,a\n"
	annInB  = classed + boRow + "m0,Ann,ann@example.org,b\n"
)

// openClassedPoll returns an open poll with the classes a and b, whose members have their codes.
func openClassedPoll(t *testing.T, text string, edits ...func(*election.Manifest)) *poll {
	t.Parallel()
	p := &poll{t: t, Poll: votertest.StartWithoutRoll(t, election.TestSmall, func(m *election.Manifest) {
		m.ClassList = []election.ClassSpec{{ID: "a", Title: "A", Weight: 1}, {ID: "b", Title: "B", Weight: 1}}
		for _, edit := range edits {
			edit(m)
		}
	})}
	p.first = newOffice(t, p.Registrar(0))
	p.second = newOffice(t, p.Registrar(1))
	p.relist(text)
	p.sendAll()
	p.Open()
	return p
}

// publishAlone has one registrar publish a list that the other never sees.
func (o *office) publishAlone(text string) importing.Counts {
	d := must(o.Import(listOf(text), confirmed(nil)))
	check(o.Publish(o.t.Context()))
	return d.Counts
}

// finish takes a list through every step, and returns the number of codes that then go out.
func (p *poll) finish(text string) int {
	p.relist(text)
	amend(p)
	return p.sendAll()
}

func (o *office) state(id string) registrar.State {
	return must(o.History(o.t.Context(), id)).State
}

// One registrar's list lacks a member by mistake. Its request to strike them stays on the board for good.
func TestBackOnTheList(t *testing.T) {
	p := openClassedPoll(t, annInA)
	const moved = classed + boRow + "m0,Ann,new@example.org,a\n"
	p.first.publishAlone(classed + boRow)
	if sent := p.finish(moved); sent != 2 {
		t.Errorf("%d codes were sent", sent)
	}
	wantCounts(t, p.relist(moved), importing.Counts{Unchanged: 2})

	// A second strike, by list or by hand, is as serious as the first.
	wantCounts(t, p.first.publishAlone(classed+boRow), importing.Counts{Unchanged: 1, Strike: 1})
	wantText(t, fmt.Sprint(p.first.state("m0")), "striking")
	wantCounts(t, p.relist(moved), importing.Counts{Unchanged: 2, Resumed: 1})
	must(p.first.Strike(t.Context(), []string{"m0"}))
	wantText(t, fmt.Sprint(p.first.state("m0")), "striking")
	wantCounts(t, p.relist(moved), importing.Counts{Unchanged: 2, Readmit: 1})
	wantText(t, fmt.Sprint(p.first.state("m0")), "mailed")
	check(p.claimAs("m0"))
}

// The first registrar publishes a member in the wrong class, and the second sees only the list that mends it.
func TestAListThatOnlyTheFirstPublished(t *testing.T) {
	p := openClassedPoll(t, annInA)
	old := []election.Code{p.first.code("m0"), p.second.code("m0")}
	p.first.publishAlone(annInB)
	p.finish(annInA)
	wantError(t, p.claim(old...), "struck")
	check(p.claimAs("m0"))
}

// The same, but the member votes with their first code before the second registrar has any list.
func TestAVoteAfterAMoveThatOnlyTheFirstPublished(t *testing.T) {
	p := openClassedPoll(t, annInA)
	p.first.publishAlone(annInB)
	check(p.claimAs("m0"))
	if sent := p.finish(annInB) + p.finish(annInB); sent != 0 {
		t.Errorf("%d codes were sent", sent)
	}
}

// A wrong class that was never published costs the member nothing.
func TestAMoveThatIsTakenBack(t *testing.T) {
	p := openClassedPoll(t, annInA)
	must(p.first.Import(listOf(annInB), confirmed(nil)))
	if sent := p.finish(annInA); sent != 0 {
		t.Errorf("%d codes were sent", sent)
	}
	check(p.claimAs("m0"))
}

func TestAMoveOutlastsANewDraw(t *testing.T) {
	p := openClassedPoll(t, annInA)
	must(p.first.Import(listOf(annInB+"m2,Cy,cy@example.org,a\n"), confirmed(nil)))
	p.finish(annInB)
	check(p.claimAs("m0"))
}

func TestACorrectionOutlastsAMove(t *testing.T) {
	p := openClassedPoll(t, annInA)
	p.first.correct("id,email\nm0,right@example.org\n")
	p.finish(annInB)
	wantCounts(t, p.relist(annInB), importing.Counts{Unchanged: 2, Kept: 1})
}

func TestAnIDPassesToAnotherClass(t *testing.T) {
	p := openClassedPoll(t, annInA)
	const zoe = classed + boRow + "m0,Zoe,zoe@example.org,b\n"
	must(p.first.Import(listOf(zoe), confirmed(nil)))
	d := must(p.second.Import(listOf(zoe), confirmed(p.first.slotFile())))
	wantCounts(t, d.Counts, importing.Counts{Unchanged: 1, Strike: 1})
}

// A folder is rebuilt after a member has voted in their old class, and before their slot in the new one is struck.
func TestARebuiltFolderGivesAVoterNoCode(t *testing.T) {
	p := openClassedPoll(t, annInA)
	p.relist(annInB)
	check(p.claimAs("m0"))
	amend(p)
	rebuilt := newOffice(t, p.first.id)
	options := confirmed(p.first.slotFile())
	must(rebuilt.Import(listOf(annInB), options))
	rebuilt.vouch()
	wantTally(t, rebuilt.send(everyone), 1, 0)
}

// A member who has voted keeps their class, although the last list moves them.
func TestARebuiltFolderKeepsAVotersClass(t *testing.T) {
	p := openClassedPoll(t, annInA)
	check(p.claimAs("m0"))
	p.relist(annInB)
	rebuilt := newOffice(t, p.first.id)
	must(rebuilt.Import(listOf(annInB), confirmed(p.first.slotFile())))
	if must(rebuilt.Order().Digest()) != must(p.first.Order().Digest()) {
		t.Errorf("the rebuilt folder has the slots %s", rebuilt.slotFile())
	}
}

// The copy is from before some slots were published, or from before any was.
func TestAnOldCopyDrawsNoSlots(t *testing.T) {
	for _, published := range []bool{true, false} {
		t.Run(fmt.Sprint(published), func(t *testing.T) {
			t.Parallel()
			p := votertest.StartWithoutRoll(t, election.TestSmall)
			o := newOffice(t, p.Registrar(0))
			must(o.Import(list(numbered(0, 2)), confirmed(nil)))
			if published {
				check(o.Publish(t.Context()))
			}
			restore := o.backUp()
			o.publishAlone(plain + numbered(0, 4))
			slots := o.slotFile()
			restore()
			_, err := o.Import(list(numbered(0, 4)), confirmed(nil))
			wantError(t, err, "does not know of")
			if o.Len() != 2 {
				t.Errorf("the book has %d slots", o.Len())
			}
			must(o.Import(list(numbered(0, 4)), confirmed(slots)))
			check(o.Publish(t.Context()))
		})
	}
}

// The first registrar moves a member to another class, and then strikes them. The second sees only the last list, and has two slots to strike.
func TestOneStrikeForTwoSlots(t *testing.T) {
	p := openClassedPoll(t, annInA)
	p.first.publishAlone(annInB)
	p.first.publishAlone(classed + boRow)
	d := must(p.second.Import(listOf(classed+boRow), confirmed(p.first.slotFile())))
	wantCounts(t, d.Counts, importing.Counts{Unchanged: 1, Strike: 1})
	if owed := must(p.second.Status(t.Context())).Owed; owed != 2 {
		t.Errorf("%d slots are to be struck", owed)
	}
}

// The board keeps a request to strike a member who has since come back, and the folder that knew so is lost.
func TestRebuiltAfterAStrikeWasTakenBack(t *testing.T) {
	p := openClassedPoll(t, annInA)
	p.first.publishAlone(classed + boRow)
	p.first.publishAlone(annInA)
	rebuilt := newOffice(t, p.first.id)
	_, err := rebuilt.Import(listOf(annInA), importing.ImportOptions{Slots: p.second.WriteSlots})
	wantError(t, err, "--readmit 1")
	must(rebuilt.Import(listOf(annInA), confirmed(p.second.slotFile())))
	rebuilt.vouch()
	wantTally(t, rebuilt.send(everyone), 2, 0)
}

func TestOneAmendmentMendsAListThatWasTooLong(t *testing.T) {
	const extra, late = "m2,Cy,cy@example.org,a\nm3,Di,di@example.org,b\n", "m4,Ed,ed@example.org,a\n"
	for name, publishWrongList := range map[string]func(*poll){
		"both published it":      func(p *poll) { p.relist(annInA + extra) },
		"the first published it": func(p *poll) { p.first.publishAlone(annInA + extra) },
	} {
		t.Run(name, func(t *testing.T) {
			p := openClassedPoll(t, annInA)
			effect := func() string { return must(officer.Amendment(t.Context(), p.Registrar(0))).Effect }
			publishWrongList(p)
			p.relist(annInA)
			if got := effect(); got != "The roll has 2 members, and no change to it has the agreement of every registrar." {
				t.Errorf("after the right list: %s", got)
			}
			p.relist(annInA + late)
			if got := effect(); got != "The roll gains 1 member and loses 0, so that it has 3." {
				t.Errorf("with a late member: %s", got)
			}
			amend(p)
			for _, o := range []*office{p.first, p.second} {
				if s := must(o.Status(t.Context())); s.Owed != 0 || s.Members[registrar.Struck] != 2 {
					t.Errorf("the status is %+v", s)
				}
			}
			if sent := p.finish(annInA + late + extra); sent != 6 {
				t.Errorf("%d codes went to the late member and the two who were readmitted", sent)
			}
			check(p.claimAs("m2"))
		})
	}
}
