package registrar_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
)

// offline returns the two registrars of an election that has no board.
func offline(t *testing.T) (first, second *office) {
	p := electiontest.New(t, electiontest.Config{})
	return newOffice(t, offlineIdentity(p, 0)), newOffice(t, offlineIdentity(p, 1))
}

func offlineIdentity(p *electiontest.Poll, i int) *node.Identity {
	return &node.Identity{Election: p.Election, Network: new(addressbook.Network), Key: p.Key(election.Registrar, i), Self: election.Party{Role: election.Registrar, Index: i}}
}

func (o *office) slots() []string {
	_, order, _ := strings.Cut(string(o.slotFile()), "\n")
	var ids []string
	for line := range strings.Lines(order) {
		ids = append(ids, strings.Fields(line)[0])
	}
	return ids
}

// An import that was killed has left most of a database under a temporary name.
func TestImportAfterAKill(t *testing.T) {
	o, _ := offline(t)
	var left string
	check(durable.WriteStream(filepath.Join(t.TempDir(), "any"), 0o600, func(w io.Writer) error {
		left = write(filepath.Join(o.dir, filepath.Base(w.(*os.File).Name())), "Ann Lee")
		return nil
	}))
	must(o.Import(list(numbered(0, 3)), importing.ImportOptions{}))
	if _, err := os.Stat(left); err == nil || o.Len() != 3 {
		t.Errorf("%s is still there, or there are %d members", left, o.Len())
	}
}

func TestSlotsAreRandomAndNeverMove(t *testing.T) {
	o, _ := offline(t)
	must(o.Import(list(numbered(10, 50)), importing.ImportOptions{}))
	before := o.slots()
	other := newOffice(t, o.id)
	must(other.Import(list(numbered(10, 50)), importing.ImportOptions{}))
	if slices.IsSorted(before) || slices.Equal(before, other.slots()) {
		t.Errorf("the list decides the slots: %v", before)
	}
	for _, want := range []importing.Counts{{Added: 10, Unchanged: 40}, {Unchanged: 50}} {
		o.reopen()
		if got := must(o.Import(list(numbered(10, 60)), importing.ImportOptions{})).Counts; got != want || !slices.Equal(o.slots()[:40], before) || o.Len() != 50 {
			t.Errorf("got %+v, want %+v; slots %v", got, want, o.slots())
		}
	}
}

func TestAnImportIsWholeOrRefused(t *testing.T) {
	o, _ := offline(t)
	must(o.Import(list(numbered(0, 2)), importing.ImportOptions{}))
	for _, c := range []struct {
		rows    string
		options importing.ImportOptions
		problem string
	}{
		{"x,X,\nX,X,\n", importing.ImportOptions{}, "line 3: the id \"X\" differs"},
		{"x,X,\ny,Zo\xeb,\n", importing.ImportOptions{SkipProblems: true}, "line 3: the text is not UTF-8"},
		{"x,X,\n" + numbered(1, 2), importing.ImportOptions{}, "--strike 1"},
	} {
		_, err := o.Import(list(c.rows), c.options)
		wantError(t, err, c.problem)
		if o.Len() != 2 {
			t.Fatalf("%q was partly imported", c.rows)
		}
	}
	if got := must(o.Import(list("x,X,\nX,X,\n"+numbered(0, 2)), importing.ImportOptions{SkipProblems: true})); got.Added != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestASlotFileIsTrustedForOrderAlone(t *testing.T) {
	first, second := offline(t)
	must(first.Import(list(numbered(0, 3)), importing.ImportOptions{}))
	heading, _, _ := strings.Cut(string(first.slotFile()), "\n")
	follow := func(text string) error {
		_, err := second.Import(list(numbered(0, 3)), importing.ImportOptions{Slots: importing.SlotsIn([]byte(text))})
		return err
	}
	_, err := second.Import(list(numbered(0, 3)), importing.ImportOptions{})
	wantError(t, err, "--slots")
	wantError(t, follow(heading+"\nm0\nm1\nm2\nghost\n"), `"ghost" is on the first registrar's list, and not on yours`)
	wantError(t, follow(heading+"\nghost\nm0\nm2\tnorth\nspirit\n"), `(4):
  "ghost" is on the first registrar's list, and not on yours
  "m1" is on line 3 of your list, and not on the first registrar's
  "m2" is in the class "north" on the first registrar's list, but in "" on yours
  "spirit" is on`)
	wantError(t, follow(heading+"\nm0\nm1\nm2\nM1\n"), "second slot")
	wantError(t, follow(heading+"\nm0\nm2\n"), `"m1" is on line 3 of your list`)
	wantError(t, follow(strings.Replace(heading, " 4 ", " 4 0", 1)+"\nm0\nm1\nm2\n"), "another election")
	wantError(t, follow(strings.Replace(heading, " 4 ", " 5 ", 1)), "has version 5")
	wantError(t, follow(heading+"x\nm0\nm1\nm2\n"), "the number of slots that are published")
	wantError(t, follow(""), "not a hustings-slots file")
	for range 2 {
		check(follow(heading + "\r\nm2\r\nm0\r\nm1\r\n"))
	}
	// The slots are not published, so a file of another draw takes their place.
	check(follow(heading + "\nm0\nm2\nm1\n"))
	if got := second.slots(); !slices.Equal(got, []string{"m0", "m2", "m1"}) {
		t.Errorf("got the slots %v", got)
	}
}

func TestASlotFileMovesNoPublishedSlot(t *testing.T) {
	p := newPoll(t, numbered(0, 2))
	lines := strings.Split(string(p.first.slotFile()), "\n")
	_, err := p.second.Import(list(numbered(0, 2)), confirmed([]byte(lines[0]+"\n"+lines[2]+"\n"+lines[1])))
	wantError(t, err, "already belongs to")
}

func TestABookHasOneOwner(t *testing.T) {
	first, second := offline(t)
	must(first.Import(list(numbered(0, 3)), importing.ImportOptions{}))
	_, err := registrar.Open(first.dir, first.keys, second.id)
	wantError(t, err, "another election or registrar")
}

func TestASlotFileMayGainBlankLinesOnItsWay(t *testing.T) {
	first, second := offline(t)
	must(first.Import(list(numbered(0, 3)), importing.ImportOptions{}))
	mailed := strings.ReplaceAll(string(first.slotFile()), "\n", "\r\n \r\n") + "\r\n"
	if _, err := second.Import(list(numbered(0, 3)), importing.ImportOptions{Slots: importing.SlotsIn([]byte(mailed))}); err != nil || !slices.Equal(first.slots(), second.slots()) {
		t.Errorf("got %v", err)
	}
}

func TestANewDrawKeepsTheCorrectionsOfTheMembersWhoStay(t *testing.T) {
	p := newPoll(t, numbered(0, 2))
	must(p.first.Import(list(numbered(0, 30)), importing.ImportOptions{}))
	must(p.second.Import(list(numbered(0, 30)), importing.ImportOptions{Slots: p.first.WriteSlots}))
	var slots []byte
	for _, o := range []*office{p.first, p.second} {
		o.correct("id,email\nm4,new@example.org\n")
		if got := must(o.Import(list(numbered(0, 19)), confirmed(slots))); got.Kept != 1 {
			t.Errorf("got %+v", got)
		}
		for i := range 19 {
			if h := must(o.History(t.Context(), fmt.Sprint("m", i))); (h.Email == "new@example.org") != (i == 4) || (len(h.Events) == 1) != (i == 4) {
				t.Errorf("got %+v", h)
			}
		}
		slots = p.first.slotFile()
	}
}

func TestANewDrawLosesNoCorrectionThatIsMadeWhileItAsks(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	must(o.Import(list(numbered(0, 4)), importing.ImportOptions{}))
	options := confirmed(nil)
	options.Approve = func(*importing.Difference) error {
		edit := importing.Edit{Shown: importing.Addresses{Email: "m1@example.org"}, Typed: importing.Addresses{Email: "new@example.org"}}
		return o.another().Correct(t.Context(), o.server(), "m1", edit, letter.Options{})
	}
	_, err := o.Import(list(numbered(0, 3)), options)
	if got := must(o.Members([]string{"m1"}))[0].Email; got != "new@example.org" {
		t.Errorf("the address is %s, after %v", got, err)
	}
}

// The second list gives the father's id to the son's house, and has no email address by which to tell.
func TestNamesakesAreNotSwappedBetweenListsThatShareNoAddress(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{})
	first, second := newOffice(t, offlineIdentity(p, 0)), newOffice(t, offlineIdentity(p, 1))
	must(first.Import(list("3,Cy Diaz,son@example.org\n4,Cy Diaz,dad@example.org\n5,Di Eze,di@example.org\n"), importing.ImportOptions{}))
	swapped, shown := listOf("id,name,address\n4,Cy Diaz,1 Son Street\n3,Cy Diaz,2 Dad Road\n5,Di Eze,3 Quay Street\n"), ""
	options := importing.ImportOptions{Slots: first.WriteSlots}
	options.Show = func(d *importing.Difference) { shown = fmt.Sprint(slices.Collect(d.Lines())) }
	_, err := second.Import(swapped, options)
	wantError(t, err, "--namesakes 2")
	wantText(t, shown, `namesake "3"`, `namesake "4"`)

	// With the postal addresses on both lists, only the swapped one is stopped.
	right := listOf("id,name,address\n3,Cy Diaz,1 Son Street\n4,Cy Diaz,2 Dad Road\n5,Di Eze,3 Quay Street\n")
	must(first.Import(right, importing.ImportOptions{}))
	_, err = second.Import(swapped, options)
	wantError(t, err, "--namesakes 2")
	must(second.Import(right, options))
}

// Ann Lee has married and moved, and the membership system has her twice.
func TestOnePersonInTwoRowsHasOneVote(t *testing.T) {
	bugtest.Expect(t, "journal/registrar/what-no-list-shows.md", "one person has two slots")
	o, _ := offline(t)
	if _, err := o.Import(list("1,Ann Lee,ann@example.org\n2,Ann Shaw,shaw@example.com\n"), importing.ImportOptions{}); err == nil {
		t.Error("one person has two slots")
	}
}
