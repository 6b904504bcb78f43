package members

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func withCell(heading, cell string) string {
	return fmt.Sprintf("id,First name,email,%s\n1,Ann,ann@x.org,\n2,Bo,bo@x.org,%q\n", heading, cell)
}

func TestAMemberWhoIsMarkedAsGoneStopsTheList(t *testing.T) {
	for heading, cells := range map[string][]string{
		"Deceased":         {"✓", "†", "✔", "☑", "Y", "ja"},
		"State":            {"Deceased", "LAPSED"},
		"Address 1":        {"*** DECEASED ***", "Died 3 March 2026"},
		"Surname":          {"Chan (deceased)", "Chan - resigned", "Chan (dec'd)", "Chan †"},
		"Membership Class": {"Lapsed", "Expired"},
		"Membership Type":  {"Lapsed member", "Former Member", "Full (expired)", "Ex-member", "Life member - passed away", "No longer a member"},
		"Notes":            {"left in 2019", "Membership cancelled on 1 May 2026", "verstorben", "R.I.P.", "Left the club in 2020", "De\u0301ce\u0301de\u0301"},
	} {
		for _, cell := range cells {
			if err := readWith(t, withCell(heading, cell), Options{}).Refusal(false); !strings.Contains(fmt.Sprint(err), "line 3") {
				t.Errorf("%s is %s: got %v", heading, cell, err)
			}
			if l := readWith(t, withCell(heading, cell), Options{LeaveOut: []string{heading}}); l.Err() != nil || !slices.Equal(ids(l), []string{"1"}) {
				t.Errorf("%s is %s, and is left out: got %v and %v", heading, cell, ids(l), l.Err())
			}
		}
	}
}

// Neither --leave-out nor --skip-problems may drop a member on a guess.
func TestAnUnclearMarkIsLeftToAPerson(t *testing.T) {
	for heading, cells := range map[string][]string{
		"Deceased": {"?", "✗"},
		"Surname":  {"Chan DECEASED"},
		"Notes":    {"her husband died last year", "Resigned from the committee", "Widow of John (deceased)", "Treasurer (resigned 2020)", "Expired Family"},
	} {
		for _, cell := range cells {
			if l := readWith(t, withCell(heading, cell), Options{LeaveOut: []string{heading}, Lenient: true}); !l.Partial {
				t.Errorf("%s is %s: got %v and %v", heading, cell, ids(l), l.Err())
			}
		}
	}
	if l := readWith(t, "id,name,Status,Active\n1,Ann,Member,✓\n2,Bo,Member,✗\n", Options{}); len(l.Questions) != 1 {
		t.Errorf("a cross under Active: got %v", l.Problems)
	}
	if l := readWith(t, "id,name,email,status,notes\n1,Ann,a@x.org,Active,\n2,Chan, Bo,b@x.org,Active,\n", Options{Eligible: []string{"Active"}}); !l.Partial {
		t.Errorf("an email address in the status column: got %v and %v", ids(l), l.Err())
	}
}

func TestAnEmptyBoxUnderActiveMeansNo(t *testing.T) {
	if l := readWith(t, "id,name,Status,Active\n1,Ann,Member,☑\n2,Bo,Member,☐\n", Options{LeaveOut: []string{"Active"}}); !slices.Equal(ids(l), []string{"1"}) {
		t.Errorf("got %v and %v", ids(l), l.Err())
	}
}

func TestAnEmptyRowMarksATitle(t *testing.T) {
	for _, title := range []string{"Harbour Club,,Printed 9 January", "Members as at January 9, 2027", "09/01/2027,Membership report"} {
		for _, rest := range []string{"id,name,address\n1,Ann,Quay Street", "name,id,address\nAnn,1,Quay Street"} {
			if err := readWith(t, title+"\n\n"+rest, Options{}).Err(); err != nil {
				t.Errorf("%s: %v", title, err)
			}
		}
	}
}

func TestOrdinaryCellsRaiseNoDoubt(t *testing.T) {
	for heading, cells := range map[string][]string{
		"Deceased":  {"-", "—", "☐", "No", "nein", "n/a", "0.0", "0000-00-00"},
		"Address 1": {"2 Left", "Flat 3 (left)", "Dead End Lane", "Former School House"},
		"Surname":   {"Rip", "Suspended Ceilings Ltd", "Diedrich"},
		"Class":     {"Left bank"},
		"Notes":     {"left a message", "former treasurer", "died@x.org", "Moved to 3 High St, Leicester, LE2 1FT", "DE1 3AD", "in active service", "0dec4d12-de00-cd00"},
	} {
		for _, cell := range cells {
			if l := readWith(t, withCell(heading, cell), Options{LeaveOut: []string{heading}}); l.Err() != nil || l.Len() != 2 {
				t.Errorf("%s is %s: got %v and %v", heading, cell, ids(l), l.Err())
			}
		}
	}
	if l := readWith(t, withCell("Class", "Inactive"), Options{Columns: []Column{{Field: Class, Heading: "Class"}}}); l.Err() != nil {
		t.Errorf("a class that is named as one: got %v", l.Err())
	}
}

// Wherever a sort leaves the header, the list is refused or has every member.
func TestNoOrderOfRowsLosesAMember(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, text := range []string{
		"Name,Email\nAnn Lee,ann@x.org\nBo Chan,\nCy Dee,cy@x.org",
		"Email,Surname\nann@x.org,\n,Chan\ncy@x.org,Dee",
		"Name,Member No,Address\nAnn Lee,1,1 Quay Street\nBo Chan,B 2,\n,3,3 Quay Street",
		"id;name\nann;Ann Lee\n2;Bo Chan\n3;Cy Dee",
	} {
		rows := strings.Split(text, "\n")
		for range 100 {
			random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			if l := readWith(t, strings.Join(rows, "\n"), Options{Lenient: true}); !l.Partial && l.Len() != 3 {
				t.Fatalf("%q has the members %v", rows, ids(l))
			}
		}
	}
}

func TestTitlesAreSkippedAndCounted(t *testing.T) {
	l := readWith(t, "sep=,\nQuay Rowing Club,\n,\n# Exported: today\nName,Email\nAnn Lee,ann@x.org\n", Options{})
	if l.Err() != nil || l.Len() != 1 || !strings.Contains(l.Describe(0), "above the header that were skipped as titles: 3.") {
		t.Errorf("got %v and %q", l.Err(), l.Describe(0))
	}
}

func TestADomainHoldsNoPunctuation(t *testing.T) {
	for address, want := range map[string]bool{"a@x.org/": false, "'a@x.org'": false, "a@x.org?": false, "o'a@X.org": true, "a@bücher.example": true, "a@ab--c.org": true} {
		if IsEmail(address) != want {
			t.Errorf("%s: got %v", address, !want)
		}
	}
}

func TestEpitaphsAndForeignDenials(t *testing.T) {
	for row, isGone := range map[string]bool{
		"Ann Lee (R.I.P.),Active,WAHR": true, "The late Ann Lee,Active,WAHR": true, "Ann Lee,Active,FALSCH": true,
		"Rip Winkle,Active,WAHR": false, "The Late Shop,Active,WAHR": false,
	} {
		if l := readWith(t, "id,name,status,active\n1,"+row+"\n", Options{}); (l.Refusal(false) != nil) != isGone {
			t.Errorf("%s: %v", row, l.Err())
		}
	}
}

func TestAMarkStopsTheListUnderAnyHeading(t *testing.T) {
	for cell, headings := range map[string][]string{
		"2020-01-01": {"Date cancelled", "DateCeased", "Cancellation date", "Termination date", "Withdrawn", "DOD", "struck_off", "cancelled_at", "deleted_at", "Date of cancellation", "Year died", "Year left", "Date", "退会日"},
		"Yes":        {"Ineligible", "Non-voting", "Not eligible", "Ex-member", "Former member", "Ineligible to vote", "Not eligible to vote"},
		"No":         {"Entitled to vote", "Voting rights"},
	} {
		for _, heading := range headings {
			if err := readWith(t, withCell(heading, cell), Options{}).Refusal(false); !strings.Contains(fmt.Sprint(err), "line 3") {
				t.Errorf("%s is %s: got %v", heading, cell, err)
			}
		}
	}
}
