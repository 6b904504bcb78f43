package registrar_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
)

// openPoll returns a poll whose members have their codes.
func openPoll(t *testing.T, rows string) *poll {
	p := newPoll(t, rows)
	p.sendAll()
	p.Open()
	return p
}

func (p *poll) sendAll() (sent int) {
	return p.first.send(everyone).Sent + p.second.send(everyone).Sent
}

// relist has both registrars confirm and publish a list, and returns what it did at the first.
func (p *poll) relist(text string) importing.Counts {
	d := must(p.first.Import(listOf(text), confirmed(nil)))
	must(p.second.Import(listOf(text), confirmed(p.first.slotFile())))
	check(errors.Join(p.first.Publish(p.t.Context()), p.second.Publish(p.t.Context())))
	return d.Counts
}

func wantCounts(t *testing.T, got, want importing.Counts) {
	t.Helper()
	if got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

const plain = "id,name,email\n"

// An old script imports only the joiners.
func TestStrikesNeedTheirNumber(t *testing.T) {
	p := newPoll(t, numbered(0, 3))
	var shown []string
	o := importing.ImportOptions{}
	o.Show = func(d *importing.Difference) { shown = slices.Collect(d.Lines()) }
	_, err := p.first.Import(list(numbered(3, 4)), o)
	wantError(t, err, "--strike 3")
	wantText(t, strings.Join(shown, "\n"), `add      "m3"`, `strike   "m0" (Member 0, m0@example.org)`, `strike   "m1"`, `strike   "m2"`)
	check(p.first.Publish(t.Context()))
	if status := must(p.first.Status(t.Context())); status.Members[registrar.Waiting] != 3 || p.first.Len() != 3 {
		t.Errorf("got %+v", status)
	}
}

// A member's id, name and address are all new. Only one registrar strikes the old id at first.
func TestNewCodesWaitForStrikes(t *testing.T) {
	p := openPoll(t, numbered(0, 2))
	const wed = "A,Annie Wed,wed@example.net\n"
	must(p.first.Import(list(numbered(1, 2)+wed), confirmed(nil)))
	must(p.second.Import(list(numbered(0, 2)+wed), confirmed(p.first.slotFile())))
	check(errors.Join(p.first.Publish(t.Context()), p.second.Publish(t.Context())))
	amend(p)
	wantTally(t, p.first.send(everyone), 0, 0)
	_, err := p.first.Send(t.Context(), p.first.server(), sending.Selection{Members: []string{"A"}}, letter.Options{})
	wantError(t, err, "gets no code yet")

	p.relist(plain + numbered(1, 2) + wed)
	amend(p)
	p.sendAll()
	wantError(t, p.claimAs("m0"), "struck")
	check(p.claimAs("A"))
}

func TestALeaversID(t *testing.T) {
	p := openPoll(t, numbered(0, 3))
	leaver := []election.Code{p.first.code("m0"), p.second.code("m0")}
	wantCounts(t, p.relist(plain+"m0,Zoe Hart,zoe@example.org\n"+numbered(1, 2)), importing.Counts{Changed: 1, Unchanged: 1, Strike: 1, Replace: 1})
	amend(p)
	p.sendAll()
	wantError(t, p.claim(leaver...), "version")
	check(p.claimAs("m0"))

	wantCounts(t, p.relist(plain+"m0,Zoe Hart,zoe@example.org\n"+numbered(1, 2)+"m2,Yan Wu,yan@example.org\n"), importing.Counts{Unchanged: 2, Readmit: 1})
	amend(p)
	p.sendAll()
	check(p.claimAs("m2"))

	// A folder that is rebuilt from the slot file and the last list has the same slots, and owes nothing.
	rebuilt := newOffice(t, p.first.id)
	must(rebuilt.Import(list("m0,Zoe Hart,zoe@example.org\n"+numbered(1, 2)+"m2,Yan Wu,yan@example.org\n"), importing.ImportOptions{Slots: p.first.WriteSlots}))
	if must(rebuilt.Order().Digest()) != must(p.first.Order().Digest()) || must(rebuilt.Status(t.Context())).Owed != 0 {
		t.Errorf("the rebuilt folder has the slots %v", rebuilt.slots())
	}
}

func TestALeaverWhoHasVoted(t *testing.T) {
	p := openPoll(t, numbered(0, 2))
	check(p.claimAs("m0"))
	_, err := p.first.Import(list(numbered(1, 2)), importing.ImportOptions{})
	wantError(t, err, "--claimed 1")
	// A namesake at another address needs no more than that decision, which is asked for once.
	rows := numbered(1, 2) + "n,Member 0,other@example.org\n"
	wantCounts(t, p.relist(plain+rows), importing.Counts{Added: 1, Unchanged: 1, Claimed: 1})
	amend(p)
	if d := must(p.first.Import(list(rows), importing.ImportOptions{})); d.VotedAndLeft != 1 || p.sendAll() != 2 {
		t.Errorf("got %+v", d)
	}
	_, err = p.first.Import(list(rows+"again,Member 0,m0@example.org\n"), confirmed(nil))
	wantError(t, err, `"again" has the name and address of "m0", who has used their code`)
	must(p.first.Import(listOf("id,name,email,distinct\n"+rows+"child,Member 0,m0@example.org,yes\n"), confirmed(nil)))
}

// Two members move to another class, and one of them claims before the officer's amendment.
func TestMovesBetweenClasses(t *testing.T) {
	t.Parallel()
	p := &poll{t: t, Poll: votertest.StartWithoutRoll(t, election.TestSmall, func(m *election.Manifest) {
		m.ClassList = []election.ClassSpec{{ID: "a", Title: "A", Weight: 1}, {ID: "b", Title: "B", Weight: 1}}
	})}
	p.first, p.second = newOffice(t, p.Registrar(0)), newOffice(t, p.Registrar(1))
	text := func(class string) string {
		rows := "id,name,email,class\n"
		for i := range 42 {
			rows += fmt.Sprintf("m%d,Member %[1]d,m%[1]d@example.org,%s\n", i, []string{class, "a", "b"}[min(i/2, 1)*(1+i%2)])
		}
		return rows
	}
	p.relist(text("a"))
	p.sendAll()
	p.Open()
	wantCounts(t, p.relist(text("b")), importing.Counts{Unchanged: 40, Strike: 2})
	check(p.claimAs("m0"))
	amend(p)
	if sent := p.sendAll(); sent != 0 || must(p.first.Status(t.Context())).Overtaken != 1 {
		t.Errorf("%d codes were sent", sent)
	}
	wantCounts(t, p.relist(text("b")), importing.Counts{Unchanged: 41, Strike: 1, Claimed: 1})
	amend(p)
	if sent := p.sendAll(); sent != 2 || p.first.code("m1").Class != 1 || p.first.code("m0").Class != 0 {
		t.Errorf("%d codes were sent", sent)
	}
	check(p.claimAs("m1"))
	wantCounts(t, p.relist(text("b")), importing.Counts{Unchanged: 41})
}

func TestACorrectionReplacesACodeThatHasGone(t *testing.T) {
	p := newPoll(t, numbered(0, 3))
	o := p.first
	wantCounts(t, o.correct("id,email\nm2,early@example.org\n"), importing.Counts{Changed: 1})
	p.sendAll()
	p.Open()
	wantCounts(t, o.correct("id,email,address\nm0,right@example.org,\nm2,early@example.org,1 Quay St\n"), importing.Counts{Changed: 2, Replace: 1})
	edit := importing.Edit{Shown: importing.Addresses{Email: "m1@example.org"}, Typed: importing.Addresses{Email: "desk@example.org"}}
	check(o.Correct(t.Context(), o.server(), "m1", edit, letter.Options{}))
	wantError(t, p.claimAs("m0"), "version")
	wantError(t, p.claimAs("m1"), "version")
	wantTally(t, o.send(everyone), 2, 0)
	check(errors.Join(p.claimAs("m0"), p.claimAs("m1"), p.claimAs("m2")))

	_, err := o.CorrectAll(t.Context(), list("ghost,Ghost,\n"), importing.Confirmer{})
	wantError(t, err, "only 'hustings roll import' adds members")
}

// The import is stored, and the program is killed before it posts anything.
func TestAReplacementOutlivesACrash(t *testing.T) {
	p := openPoll(t, numbered(0, 1))
	must(p.first.Import(list("m0,Member 0,right@example.org\n"), confirmed(nil)))
	old := p.first.code("m0")
	p.first.reopen()
	wantTally(t, p.first.send(everyone), 1, 0)
	wantError(t, p.claim(old, p.second.code("m0")), "version")
	check(p.claimAs("m0"))
}

func TestAClaimWhileTheImportAsks(t *testing.T) {
	p := openPoll(t, numbered(0, 2))
	o := confirmed(nil)
	o.Approve = func(*importing.Difference) error { return p.claimAs("m0") }
	if _, err := p.first.Import(list(numbered(1, 3)), o); !errors.Is(err, store.ErrChanged) {
		t.Errorf("got %v", err)
	}
}

func TestAListThatLacksACorrection(t *testing.T) {
	o, _ := offline(t)
	const heading = "id,name,email,address,do not email\n"
	must(o.Import(listOf(heading+"a,Ann Lea,ann@bücher.example,1 Quay St 02134,no\nb,Bo,,,no\n"), importing.ImportOptions{}))
	o.correct(heading + "a,Ann Lee,ann@example.org,2 Low Rd,yes\nb,Bo,bo@example.org,,no\n")
	held := func() string { return fmt.Sprint(must(o.Members([]string{"a", "b"}))) }
	corrected := held()
	d := must(o.Import(listOf(heading+"a,ANN LEA,ann@xn--bcher-kva.example,1 Quay St. 2134,no\nb,Bo,,,no\n"), importing.ImportOptions{}))
	if d.Counts != (importing.Counts{Unchanged: 2, Kept: 2}) || held() != corrected {
		t.Errorf("got %+v, and the members %s", d.Counts, held())
	}
	// A detail that is new is the list's to change, and another person does not inherit a correction.
	must(o.Import(listOf(heading+"a,Ann Lea,ann@bücher.example,3 Top Rd,no\nb,Cy,,,no\n"), confirmed(nil)))
	if got := must(o.Members([]string{"a", "b"})); got[0].Describe() != "Ann Lee, ann@example.org, 3 Top Rd" || got[1].Describe() != "Cy" {
		t.Errorf("got %v", got)
	}
}

// The membership system has not heard of a correction, and now puts a title before the name.
func TestAPlainYesUndoesNoCorrection(t *testing.T) {
	o, _ := offline(t)
	must(o.Import(list("a,Ann Lee,wrong@example.org\n"), importing.ImportOptions{}))
	o.correct("id,email\na,ann@example.org\n")
	_, err := o.Import(list("a,Ms Ann Lee,wrong@example.org\n"), importing.ImportOptions{})
	wantError(t, err, "--undo 1")
	d := must(o.Import(list("a,Ms Ann Lee,ann@example.org\n"), importing.ImportOptions{}))
	wantCounts(t, d.Counts, importing.Counts{Changed: 1})
}

func TestASkippedRowStrikesNobody(t *testing.T) {
	o := newPoll(t, numbered(0, 3)).first
	options := confirmed(nil)
	options.SkipProblems = true
	text := "id,name,email,status\nm0,Lee, Ann,m0@example.org,Active\nm1,Member 1,m1@example.org,Lapsed\nm2,Member 2,m2@example.org,Active\n"
	d := must(o.Import(must(members.Read(strings.NewReader(text), members.Options{Lenient: true})), options))
	wantCounts(t, d.Counts, importing.Counts{Unchanged: 2, Strike: 1})
}

// The ids are row numbers, and the second list is sorted the other way.
func TestRegistrarsMustAgreeOnNames(t *testing.T) {
	for lists, want := range map[[2]string]int{
		{"id,name\n1,Ann Lee\n2,Bo Chan\n", "id,name\n1,Bo Chan\n2,Ann Lee\n"}:            2,
		{"id,email\n1,ann@x.org\n2,bo@x.org\n", "id,name\n1,Bo Chan\n2,Ann Lee\n"}:        2,
		{"id,name\n1,Ann Lee\n2,Bo Chan\n", "id,name\n1,\"LEE, ANN\"\n2,Mr Chan\n"}:       1,
		{"id,email\n1,ann@x.org\n2,bo@x.org\n", plain + "1,Ann,ann@x.org\n2,Bo,bo@x.org"}: 0,
	} {
		first, second := offline(t)
		must(first.Import(listOf(lists[0]), importing.ImportOptions{}))
		if _, err := second.Import(listOf(lists[1]), importing.ImportOptions{Slots: first.WriteSlots}); want > 0 {
			wantError(t, err, fmt.Sprint("--differ ", want))
		} else {
			check(err)
		}
	}
}

// A father and a son have one name, so only their addresses show that the second list has swapped them.
func TestRegistrarsMustAgreeOnNamesakes(t *testing.T) {
	const heading = "id,name,email,address\n"
	for rows, want := range map[string]int{
		"3,Cy Diaz,,1 Quay St\n4,Cy Diaz,cy@example.org,\n":        2,
		"3,Cy Diaz,dad@example.org,1 Quay St\n4,Cy Diaz,,\n":       1,
		"3,Cy Diaz,cy@work.example,\n4,Cy Diaz,dad@example.org,\n": 0,
		"3,Cy Diaz,cy@example.org,1 Quay St\n4,Cy Diaz,,\n":        0,
	} {
		first, second := offline(t)
		must(first.Import(listOf(heading+"3,Cy Diaz,cy@example.org,\n4,Cy Diaz,,1 Quay St\n"), importing.ImportOptions{}))
		d := must(second.Import(listOf(heading+rows), confirmed(first.slotFile())))
		if d.Differ != want {
			t.Errorf("%q: %d members differ, not %d", rows, d.Differ, want)
		}
	}
}

func TestVotersDoNotBlockOtherStrikes(t *testing.T) {
	p := openPoll(t, numbered(0, 3))
	check(errors.Join(p.claimAs("m0"), p.claimAs("m1")))
	n, err := p.first.Strike(t.Context(), []string{"m0", "m1", "m2"})
	wantText(t, fmt.Sprint(n, err), `1 member "m0" has already claimed`, `member "m1" has already claimed`)
}

// A code's key depends on its class, so a replacement works only if it was made for the member's.
func TestAReplacementKeepsItsClass(t *testing.T) {
	t.Parallel()
	p := &poll{t: t, Poll: votertest.StartWithoutRoll(t, election.TestSmall, func(m *election.Manifest) {
		m.ClassList = []election.ClassSpec{{ID: "a", Title: "A", Weight: 1}, {ID: "b", Title: "B", Weight: 1}}
	})}
	p.first = newOffice(t, p.Registrar(0))
	p.second = newOffice(t, p.Registrar(1))
	const rows = "id,name,email,class\nm0,Ann,ann@example.org,b\nm1,Bo,bo@example.org,b\n"
	must(p.first.Import(listOf(rows), confirmed(nil)))
	must(p.second.Import(listOf(rows), confirmed(p.first.slotFile())))
	check(p.first.Publish(t.Context()))
	check(p.second.Publish(t.Context()))
	p.sendAll()
	p.Open()
	must(p.first.Reissue(t.Context(), []string{"m0"}))
	p.first.correct("id,email\nm1,new@example.org\n")
	wantTally(t, p.first.send(everyone), 2, 0)
	for _, id := range []string{"m0", "m1"} {
		if err := p.claimAs(id); err != nil {
			t.Errorf("%s: %v", id, err)
		}
	}
}

func TestNobodyIsAddedAfterTheClose(t *testing.T) {
	p := newPoll(t, numbered(0, 2))
	p.Open().Close()
	_, err := p.first.Import(list(numbered(0, 3)), confirmed(nil))
	wantError(t, err, "no member can be added")
	if !must(p.first.Status(t.Context())).Ended {
		t.Error("the status would advise a mailing")
	}
}

func TestALaterListExchangesNoNamesakesUnasked(t *testing.T) {
	p := newPoll(t, "3,Cy Diaz,son@example.org\n4,Cy Diaz,dad@example.org\n")
	_, err := p.second.Import(list("4,Cy Diaz,son@example.org\n3,Cy Diaz,dad@example.org\n"), importing.ImportOptions{})
	wantError(t, err, "--namesakes 2")
}
