package members

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func ids(l *List) (found []string) {
	for _, row := range l.inOrder() {
		found = append(found, row.ID())
	}
	return found
}

// Quotation marks are put at random places. The list must be refused, or have every true row.
func TestStrayQuotes(t *testing.T) {
	const text = "id,name,notes\nann,Ann,new\nbo,Bo,left in 09\ncy,Cy,\ndi,Di,x\n"
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		spoiled := text
		for range 2 {
			at := random.IntN(len(spoiled))
			spoiled = spoiled[:at] + `"` + spoiled[at:]
		}
		for _, o := range []Options{{}, {Multiline: []string{"notes"}, Members: 4}} {
			if l := readWith(t, spoiled, o); l.Err() == nil && l.Len() != 4 {
				t.Fatalf("%q has the members %v", spoiled, ids(l))
			}
		}
	}
}

// Each of these stops an import, and the options are what a person then decides.
func TestDoubts(t *testing.T) {
	const lines, dead, twins = "id,name,address\n1,Ann,\"Flat 2\n1 Elm St\"\n", "id,name,Deceased,Status\n1,Ann,0,Current\n2,Bo,1,Current\n", "1,Ann,a@x.org,yes\n2,Ann,a@x.org,"
	for _, c := range []struct {
		text    string
		options Options
		// want is part of the problem, or the ids.
		want string
	}{
		{lines, Options{}, "has a line break"},
		{lines, Options{Multiline: []string{"address"}}, "needs --expect-members"},
		{lines, Options{Multiline: []string{"address"}, Members: 2}, "--expect-members is 2"},
		{lines, Options{Multiline: []string{"address"}, Members: 1}, "[1]"},
		{"id,name,\"notes\n1,Ann,\"\n2,Bo,\n", Options{}, "has a line break"},
		{"id,name,status,notes\n1,Ann,Lapsed,\"\n2,Bo,Active,\"\n3,Cy,Active,\n", Options{Eligible: []string{"Active"}}, "has a line break"},
		{"id,name,email,distinct\n" + twins + "\n", Options{}, `"2" is likely a duplicate of "1"`},
		{"id,name,email,distinct\n" + twins + "yes\n", Options{}, "[1 2]"},
		{"id,name,email,address,code_state\n1,Bo,,2 Oak St,struck\n", Options{}, "listing of a roll"},
		{"id,name,email,address,state\n1,Bo,,2 Oak St,printed\n", Options{}, "listing of a roll"},
		{dead, Options{}, `"0" (1, on line 2), "1" (1, on line 3)`},
		{dead, Options{LeaveOut: []string{"deceased"}}, "[1]"},
		{dead, Options{Columns: []Column{{Heading: "Deceased"}}}, "[1 2]"},
		{"id,name,Deceased\n1,Ann,0.0\n2,Bo,1.0\n", Options{LeaveOut: []string{"Deceased"}}, "[1]"},
		{"id,name,Deceased\n1,Ann,0\n2,Bo,#N/A\n", Options{LeaveOut: []string{"Deceased"}}, "mend the formula"},
		{"id,name,Status,Is Active\n1,Ann,Member,0.0\n", Options{}, `"0.0" (1, on line 2)`},
		{"id,name,Date of death\n1,Ann,\n2,Bo,2026-03-01\n", Options{}, `"Date of death" has dates for only some`},
		{"id,name,Status,Is Active\n1,Ann,Member,1\n2,Bo,Member,0\n", Options{Eligible: []string{"Member"}}, `"0" (1, on line 3)`},
		{"id,name,Kind\n1,Ann,Full\n2,Bo,Resigned\n", Options{}, `line 3: "Kind" is "Resigned"`},
	} {
		l := readWith(t, c.text, c.options)
		got := fmt.Sprint(l.Refusal(false))
		if l.Refusal(false) == nil {
			got = fmt.Sprint(ids(l))
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%q with %+v: got %s, want %s", c.text, c.options, got, c.want)
		}
	}
}

func TestAListWithoutIDs(t *testing.T) {
	l := readWith(t, "Name,Email\nAnn Lee,lee@x.org\nBo,bo@x.org\nAl Lee,lee@x.org\nPostal Only,\n", Options{})
	if want := []string{"Ann Lee <lee@x.org>", "bo@x.org", "Al Lee <lee@x.org>", "Postal Only"}; l.Err() != nil || !slices.Equal(ids(l), want) {
		t.Errorf("got %q, %v", ids(l), l.Err())
	}
	id, email := Column{Field: ID, Heading: "Email"}, Column{Field: Email, Heading: "Email"}
	for _, columns := range [][]Column{{id}, {id, email}, {email, id}} {
		l := readWith(t, "Name,Email\nBo,bo@x.org\n", Options{Columns: columns})
		if l.Err() != nil || l.inOrder()[0].Member() != (Member{ID: "bo@x.org", Name: "Bo", Email: "bo@x.org"}) {
			t.Errorf("%v: got %q, %v", columns, l.inOrder(), l.Err())
		}
	}
}

func TestProblemsAreGrouped(t *testing.T) {
	l := readWith(t, "id,name,status\n1,Ann,Lapsed\n2,Bo,Lapsed\n3,Cy,Lapsed\n", Options{})
	if lines := l.Problems.Grouped(); len(lines) != 1 || !strings.HasSuffix(lines[0], "(and on 2 later lines)") {
		t.Errorf("got %q", lines)
	}
}

// Without ids, a footer is a row with only a name.
func TestAFooterIsNoMember(t *testing.T) {
	l := readWith(t, "Name,Email\nAnn,a@example.org\nTotal Fitness Ltd,\nTotal: 2,\n---\nExported 8 May\n", Options{})
	if l.Len() != 3 || len(l.Problems) != 2 || len(l.Warnings) != 1 || l.Warnings[0].Line != 6 {
		t.Errorf("got %q, %v and %v", l.inOrder(), l.Problems, l.Warnings)
	}
}

func TestAddressesThatMayBeStrangers(t *testing.T) {
	shared := "id,name,email\n"
	for i := range 7 {
		shared += fmt.Sprintf("%d,Member %[1]d,none@none.com\n", i)
	}
	if l := readWith(t, shared, Options{}); !l.Partial || !strings.Contains(l.Problems.Error(), "gets all their codes") {
		t.Errorf("got the problems %v", l.Problems)
	}
	if l := readWith(t, shared, Options{Shared: []string{"none@None.com"}}); l.Err() != nil {
		t.Error(l.Err())
	}
}

func TestAListThatIsCutOffIsRefused(t *testing.T) {
	const above = "id,name,email\n1,Ann,a@example.com\n"
	for last, isCut := range map[string]bool{
		"2,Bo,b@example.co": true, "2,B": true,
		"2,Bo,b@example.co\n": false, "2,Bo,b@example.com": false, "2,Bo,b@other.co": false, "2,Bo,": false, "2,Bo\n3,Cy": false,
	} {
		if l := readWith(t, above+last, Options{}); l.Partial != isCut {
			t.Errorf("%q has the problems %v", last, l.Problems)
		}
	}
}

func TestACorrectionGivesAWholeNameOrAddress(t *testing.T) {
	for headings, isWhole := range map[string]bool{
		"postcode,email": false, "street,email": false, "last name,email": false, "town,postcode": false, "address 1,country": false,
		"address,email": true, "street,city": true, "address 1,address 2,address 3": true, "first name,last name": true,
	} {
		if l := readWith(t, "id,"+headings+"\n1,Quay,\n", Options{Corrections: true}); (l.Err() == nil) != isWhole {
			t.Errorf("%s: %v", headings, l.Err())
		}
	}
}
