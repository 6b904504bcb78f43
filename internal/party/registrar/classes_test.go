package registrar_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func listOf(text string) *members.List {
	return must(members.Read(strings.NewReader(text), members.Options{}))
}

func TestRegistrarsMustAgreeOnEachMembersClass(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Classes: []election.ClassSpec{
		{ID: "north", Title: "North coast", Weight: 1}, {ID: "societies", Title: "Societies", Weight: 250},
	}})
	first, second := newOffice(t, offlineIdentity(p, 0)), newOffice(t, offlineIdentity(p, 1))
	load := func(o *office, text string, options importing.ImportOptions) error {
		_, err := o.Import(listOf(text), options)
		return err
	}
	for text, want := range map[string]string{
		"id,name\n1,Ann\n":                                    `needs a column headed "class"`,
		"id,name,class\n1,Ann,north\n2,Bo,south\n":            `line 3: the class "south" is not one of`,
		"id,name,class\n1,Ann,\n":                             `line 2: the class ""`,
		"id,name,class,votes\n1,Ann,north,1\n2,Q,north,250\n": "line 3: the list gives this member 250 votes, and the election gives them 1",
	} {
		wantError(t, load(first, text, importing.ImportOptions{}), want)
	}
	check(load(first, "id,name,class,votes\n1,Ann,North Coast,1\n2,Quay,SOCIETIES,250\n", importing.ImportOptions{}))
	check(load(first, "id,name\n1,Ann\n2,Quay\n", importing.ImportOptions{}))
	check(load(first, "id,name,class\n1,Ann,north\n2,Quay,\n3,Cy,\n", importing.ImportOptions{SkipProblems: true}))
	first.reopen()

	slots := importing.ImportOptions{Slots: first.WriteSlots}
	wantError(t, load(second, "id,name,class\n1,Ann,north\n2,Quay,north\n", slots), `"2" is in the class "societies" on the first registrar's list, but in "north" on yours`)
	check(load(second, "id,name,class\n1,Ann,north\n2,Quay,societies\n", slots))
	wantError(t, load(second, "id,name,class\n1,Ann,north\n2,Quay,north\n", importing.ImportOptions{}), "--slots")
}

func TestATitleThatTwoClassesShareNamesNeither(t *testing.T) {
	m := &election.Manifest{ClassList: []election.ClassSpec{
		{ID: "small", Title: "Societies", Weight: 10}, {ID: "large", Title: "societies", Weight: 250},
		{ID: "staff", Title: "Staff", Weight: 1}, {ID: "retired", Title: "Staff", Weight: 1},
	}}
	list := listOf("id,name,class\n1,Pier,small\n2,Quay,Societies\n")
	check(importing.FitClasses(list, m, true))
	wantError(t, list.Err(), `line 3: several classes have the title "Societies"`)
	list = listOf("id,name,class\n1,Ann,Staff\n")
	check(importing.FitClasses(list, m, true))
	var classes []string
	check(list.Each(func(m members.Listed) error {
		classes = append(classes, m.Member().Class)
		return nil
	}))
	if !slices.Equal(classes, []string{"staff"}) {
		t.Errorf("a class's id was read as %q", classes)
	}
}

func TestAClassColumnGivesNoWeightWithoutClasses(t *testing.T) {
	o, _ := offline(t)
	_, err := o.Import(listOf("id,name,class,votes\n1,Quay,society,250\n"), importing.ImportOptions{})
	wantError(t, err, "the election gives them 1")
}

// These are the bytes that the first release wrote, but for the election's identity.
func TestAFolderAndASlotFileOfVersion1StillOpen(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Version: 1})
	dir, id := t.TempDir(), offlineIdentity(p, 0)
	rows := fmt.Sprintf("hustings-members 1 %s registrar:1\nm1\tMember 1\tm1@example.org\t\nm0\tMember 0\tm0@example.org\t\n", p.ID)
	write(filepath.Join(dir, "members"), fmt.Sprintf("%s%x\n", rows, sha256.Sum256([]byte(rows))))
	const event = "owned 2 0 "
	write(filepath.Join(dir, "journal"), fmt.Sprintf("hustings-journal 1 %s registrar:1\n\n%08x %s", p.ID, crc32.ChecksumIEEE([]byte(event)), event))
	first := &office{t: t, id: id, dir: dir}
	first.use(must(openWithJournal(t, dir, t.TempDir(), id)))
	if got := must(first.Members([]string{"m0", "m1"})); got[1].Describe() != "Member 1, m1@example.org" {
		t.Errorf("got %+v", got)
	}
	if got := string(first.slotFile()); !strings.HasPrefix(got, fmt.Sprintf("hustings-slots 4 %s 2\n", p.ID)) || !slices.Equal(first.slots(), []string{"m1", "m0"}) {
		t.Errorf("the slot file is %q", got)
	}
	must(newOffice(t, offlineIdentity(p, 1)).Import(list(numbered(0, 2)), importing.ImportOptions{Slots: importing.SlotsIn(fmt.Appendf(nil, "hustings-slots 1 %s\nm1\nm0\n", p.ID))}))
	check(first.Close())
}

func TestACorrectedClassGivesTheDrawANewName(t *testing.T) {
	t.Parallel()
	p := electiontest.New(t, electiontest.Config{Classes: []election.ClassSpec{{ID: "a", Title: "A", Weight: 1}, {ID: "b", Title: "B", Weight: 1}}})
	o := newOffice(t, offlineIdentity(p, 0))
	heading := func(row string) string {
		must(o.Import(listOf("id,name,class\n"+row), importing.ImportOptions{}))
		line, _, _ := strings.Cut(string(o.slotFile()), "\n")
		return line
	}
	if first, renamed, moved := heading("1,Ann,a"), heading("1,Anne,a"), heading("1,Anne,b"); first != renamed || first == moved {
		t.Errorf("the headings are\n%s\n%s\n%s", first, renamed, moved)
	}
}

func TestAMembersConstituenciesChooseTheirClass(t *testing.T) {
	m := &election.Manifest{ConstituencyColumns: []string{"Parish", "Town"}, ClassList: []election.ClassSpec{
		{ID: "yew", Title: "Ash", Weight: 1, ListedAs: [][]string{{"Ash", "Leeds"}, {"Left Bank", "Leeds"}}},
		{ID: "ash", Title: "Yew", Weight: 1, ListedAs: [][]string{{"Yew", "York"}}},
	}}
	read := func(text string, columns ...members.Column) (*members.List, error) {
		list := must(members.Read(strings.NewReader(text), members.Options{Constituencies: m.ConstituencyColumns, Columns: columns}))
		return list, errors.Join(importing.FitClasses(list, m, true), importing.FitClasses(list, m, true), list.Refusal(false))
	}
	const rows = "1,Ann,1 High St,leeds,ASH\n2,Bo,2 High St,York,Yew\n3,Cy,3 High St,Leeds,Left Bank\n"
	renamed := []members.Column{{Field: members.Class, Heading: "Kirk"}, {Field: members.Class, Heading: "Burgh"}}
	for header, columns := range map[string][]members.Column{"id,name,address,town,parish\n": nil, "id,name,address,Burgh,Kirk\n": renamed} {
		list, err := read(header+rows, columns...)
		check(err)
		var got []string
		check(list.InFileOrder(func(m members.Listed) error {
			got = append(got, m.Class())
			if columns == nil && !strings.Contains(m.Member().Address, "\n") {
				t.Errorf("the address %q has lost its town", m.Member().Address)
			}
			return nil
		}))
		if !slices.Equal(got, []string{"yew", "ash", "yew"}) {
			t.Errorf("the classes are %v", got)
		}
	}
	for text, want := range map[string]string{
		"id,name\n1,Ann\n":                               "the list needs the columns that choose constituencies",
		"id,name,parish\n1,Ann,Ash\n":                    `no column is headed "Town"`,
		"id,name,parish,town\n1,Ann,Oak,Leeds\n":         `line 2: "Parish" is "Oak", which is not one of`,
		"id,name,parish,town\n1,Ann,,Leeds\n":            `line 2: "Parish" is empty`,
		"id,name,parish,town\n1,Ann,Ash,York\n":          `line 2: no member was in all of ["Ash" "York"]`,
		"id,name,parish,town,Parish\n1,Ann,Ash,York,Yew": `two columns are headed "Parish"`,
	} {
		_, err := read(text)
		wantError(t, err, want)
	}
}
