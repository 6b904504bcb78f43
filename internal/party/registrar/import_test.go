package registrar_test

import (
	"slices"
	"strings"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
)

// offline returns the two registrars of an election that has no board.
func offline(t *testing.T) (first, second *office) {
	p := electiontest.New(t, electiontest.Config{})
	return newOffice(t, offlineIdentity(p, 0)), newOffice(t, offlineIdentity(p, 1))
}

func offlineIdentity(p *electiontest.Poll, i int) *node.Identity {
	return &node.Identity{Election: p.Election, Key: p.Key(election.Registrar, i), Self: election.Party{Role: election.Registrar, Index: i}}
}

func (o *office) slots() []string { return strings.Fields(string(o.slotFile()))[3:] }

func TestSlotsAreRandomAndNeverMove(t *testing.T) {
	o, _ := offline(t)
	must(o.Import(list(numbered(10, 50)), registrar.ImportOptions{}))
	before := o.slots()
	other := newOffice(t, o.id)
	must(other.Import(list(numbered(10, 50)), registrar.ImportOptions{}))
	if slices.IsSorted(before) || slices.Equal(before, other.slots()) {
		t.Errorf("the list decides the slots: %v", before)
	}
	for _, want := range []registrar.Imported{{Added: 10, Unchanged: 30, Absent: 10}, {Unchanged: 40, Absent: 10}} {
		o.reopen()
		if got := must(o.Import(list(numbered(20, 60)), registrar.ImportOptions{})); got != want || !slices.Equal(o.slots()[:40], before) || o.Len() != 50 {
			t.Errorf("got %+v, want %+v; slots %v", got, want, o.slots())
		}
	}
}

func TestAnImportIsWholeOrRefused(t *testing.T) {
	o, _ := offline(t)
	must(o.Import(list(numbered(0, 2)), registrar.ImportOptions{}))
	for _, c := range []struct {
		rows    string
		options registrar.ImportOptions
		problem string
	}{
		{"x,X,\nX,X,\n", registrar.ImportOptions{}, "line 3: the id \"X\" differs"},
		{"x,X,\ny,Zo\xeb,\n", registrar.ImportOptions{SkipProblems: true}, "line 3: the text is not UTF-8"},
		{"x,X,\nM 1,Y,\n", registrar.ImportOptions{Update: true}, `line 3: the id "M 1" differs only in case or spaces from "m1"`},
		{"x,X,\nm1,Member 1,other@example.org\n", registrar.ImportOptions{}, "line 3: member \"m1\" was imported before"},
	} {
		_, err := o.Import(list(c.rows), c.options)
		if wantError(t, err, c.problem); o.Len() != 2 {
			t.Fatalf("%q was partly imported", c.rows)
		}
	}
	if got := must(o.Import(list("x,X,\nX,X,\n"), registrar.ImportOptions{SkipProblems: true})); got.Added != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestASlotFileIsTrustedForOrderAlone(t *testing.T) {
	first, second := offline(t)
	must(first.Import(list(numbered(0, 3)), registrar.ImportOptions{}))
	heading, _, _ := strings.Cut(string(first.slotFile()), "\n")
	follow := func(text string) error {
		_, err := second.Import(list(numbered(0, 3)), registrar.ImportOptions{Slots: []byte(text)})
		return err
	}
	_, err := second.Import(list(numbered(0, 3)), registrar.ImportOptions{})
	wantError(t, err, "--slots")
	wantError(t, follow(heading+"\nm0\nm1\nm2\nghost\n"), `"ghost" is on the first registrar's list, and not on yours`)
	wantError(t, follow(heading+"\nghost\nm0\nm2\tnorth\nspirit\n"), `(4):
  "ghost" is on the first registrar's list, and not on yours
  "m1" is on line 3 of your list, and not on the first registrar's
  "m2" is in the class "north" on the first registrar's list, but in "" on yours
  "spirit" is on`)
	wantError(t, follow(heading+"\nm0\nm1\nm2\nM1\n"), "second slot")
	wantError(t, follow(heading+"\nm0\nm2\n"), `"m1" is on line 3 of your list`)
	wantError(t, follow(heading+"0\nm0\nm1\nm2\n"), "another election")
	wantError(t, follow(strings.Replace(heading, " 2 ", " 3 ", 1)), "has version 3")
	wantError(t, follow(""), "not a hustings-slots file")
	for range 2 {
		check(follow(heading + "\r\nm2\r\nm0\r\nm1\r\n"))
	}
	wantError(t, follow(heading+"\nm0\nm2\nm1\n"), "already belongs to")
	if got := second.slots(); !slices.Equal(got, []string{"m2", "m0", "m1"}) {
		t.Errorf("got the slots %v", got)
	}
}

func TestABookHasOneOwner(t *testing.T) {
	first, second := offline(t)
	must(first.Import(list(numbered(0, 3)), registrar.ImportOptions{}))
	_, err := registrar.Open(first.dir, second.id)
	wantError(t, err, "another election or registrar")
}

func TestASlotFileMayGainBlankLinesOnItsWay(t *testing.T) {
	first, second := offline(t)
	must(first.Import(list(numbered(0, 3)), registrar.ImportOptions{}))
	mailed := strings.ReplaceAll(string(first.slotFile()), "\n", "\r\n \r\n") + "\r\n"
	if _, err := second.Import(list(numbered(0, 3)), registrar.ImportOptions{Slots: []byte(mailed)}); err != nil || !slices.Equal(first.slots(), second.slots()) {
		t.Errorf("got %v", err)
	}
}
