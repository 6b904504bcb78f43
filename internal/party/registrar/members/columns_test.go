package members

import (
	"fmt"
	"strings"
	"testing"

	sheetfile "hustings/internal/util/sheet"

	"golang.org/x/text/encoding/charmap"

	"pgregory.net/rapid"
)

func readWith(t rapid.TB, text string, o Options) *List {
	t.Helper()
	l, err := Read(strings.NewReader(text), o)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestHeadingsOfMembershipSystems(t *testing.T) {
	want := Member{ID: "7", Name: "Zoë Lee", Email: "z@example.org", Address: "1 Quay St\nLeith\nEH6"}
	for text, o := range map[string]Options{
		"Member #,Full Name,Primary Email,Address Line 1,Town/City,Post Code\n7,Zoë Lee,z@example.org,1 Quay St,Leith,EH6":       {},
		"Contact ID,First Name,Last Name,Email,Street Address,City,Postal Code\n7,Zoë,Lee,z@example.org,1 Quay St,Leith,EH6":     {},
		"User ID,Member No,Display Name,E-mail 1,Mailing Street,Mailing City,ZIP\n9,7,Zoë Lee,z@example.org,1 Quay St,Leith,EH6": {},
		"Mitgliedsnr.;Vorname;Name;E-Mail-Adresse;Straße;Ort;PLZ\n7;Zoë;Lee;z@example.org;1 Quay St;Leith;EH6":                   {},
		"id,name,email,address,town,zip\n7,Zo\xeb Lee,z@example.org,1 Quay St,Leith,EH6":                                         {Encoding: charmap.Windows1252},
		"id,Rhif,Enw,Ebost,Cod,Stryd,Tref,Status\n1,7,Zoë Lee,z@example.org,EH6,1 Quay St,Leith,Lapsed": {Columns: []Column{
			{Field: ID, Heading: "rhif"}, {Field: Name, Heading: "Enw"}, {Field: Email, Heading: "Ebost"}, {Heading: "Status"},
			{Field: Address, Heading: "Stryd"}, {Field: Address, Heading: "Tref"}, {Field: Address, Heading: "Cod"},
		}},
	} {
		if l := readWith(t, text, o); l.Err() != nil || l.inOrder()[0].Member() != want {
			t.Errorf("%q: got %q, %v", text, l.inOrder(), l.Err())
		}
	}
}

func TestARefusedHeaderNamesItsCause(t *testing.T) {
	for text, want := range map[string]string{
		"Members,May\nName,Phone\nAnn,555 0101\n":                       `line 2: no id column was found among the headings "Name", "Phone": name the right one with --column "id=HEADING"`,
		"id,e-mial\n1,a@example.org\n":                                  `line 1: no column of names or email addresses was found among the headings "id", "e-mial"`,
		"id,name,email,Work Email\n1,Ann,,a@example.org\n":              `line 2: column 4, "Work Email", holds email addresses, and "email" holds none`,
		"id,name,address\n1,Ann,a@example.org\n":                        `line 2: column 3, "address", holds email addresses, but no column is headed "email"`,
		"Member ID,Member No,name\n1,2,Ann\n":                           `line 1: two columns could be the id, "Member ID" and "Member No"`,
		"ID,Name,Town\n1,Ann,Leith\nid,name,town\n2,Bo,Leith\n":         `line 3: the header is repeated`,
		"Num\xe9ro de membre;Pr\xe9nom\n1;Ann\n":                        `line 1: the text is not UTF-8`,
		"id,name,Status\n1,Ann,Active\n2,Bo,Lapsed\n":                   `line 3: "Status" is "Lapsed"`,
		"id,name,Votes\n1,Ann,1\n2,Quay Society,250\n":                  `line 3: "Votes" is "250"`,
		"id,name,Do Not Email\n1,Ann,perhaps\n":                         `line 2: "Do Not Email" is "perhaps"`,
		"id,name,email\n0042,Ann,a@example.org\n42,ann,A@example.org\n": `line 3: "42" is likely a duplicate of "0042" on line 2`,
		"id,name,email\n07,Ann Lee,a@x.org\n7,Lee Ann,a@x.org\n":        `line 3: "7" is likely a duplicate of "07" on line 2`,
		"id,name,address\n07,Ann,Elm 02134\n7,Ann,Elm 2134\n":           `line 3: "7" is likely a duplicate of "07" on line 2`,
		"id,name,address\n42,Ann,1 Quay St\n042,Ann,1 Quay St\n":        `line 3: "042" is likely a duplicate of "42" on line 2`,
	} {
		if l := readWith(t, text, Options{}); len(l.Problems) != 1 || !strings.HasPrefix(l.Problems[0].String(), want) {
			t.Errorf("%q: got %v, want %s", text, l.Problems, want)
		}
	}
	l := readWith(t, clean, Options{Columns: []Column{{Field: Email, Heading: "Post"}}})
	if !strings.Contains(fmt.Sprint(l.Err()), `no column is headed "Post"`) {
		t.Errorf("a column that is not there: got %v", l.Err())
	}
}

func TestNothingIsIgnoredInSilence(t *testing.T) {
	l := readWith(t, `id,name,email,Joined,Status,Do Not Email,Language,Other Email
1,Ann,a@example.org,2001,Active,No,,
2,Al,a@example.org,2031,Life,TRUE,cy,
3,Bo,a@example.org,2002,Active,,,
4,Cy,,2002,Active,,,c@example.org
`, Options{})
	const want = `Columns read: "id" as id, "name" as name, "email" as email, "Status" as status, "Do Not Email" as no-email, "Language" as language.
Columns ignored: "Joined" (column 4), "Other Email" (column 8).
Members with these statuses get a vote: "Active" (3), "Life" (1).
warning: line 5: column 8, "Other Email", holds email addresses that are not used, and 1 members who have no other will get letters
`
	if got := l.Describe(9); got != want || l.Err() != nil {
		t.Errorf("got %v and\n%s", l.Err(), got)
	}
	if m := l.inOrder()[1].Member(); m.Mailbox() != "" || m.Language != "cy" || l.inOrder()[0].Member().Mailbox() == "" {
		t.Errorf("got %+v", m)
	}
}

func TestSkippingProblemsNeverGuessesWhoMayVote(t *testing.T) {
	const text = "id,name,email,status,no email\n1,Ann,ann@example,Active,\n2,Bo,bo@example.org,Lapsed,\n3,Cy,cy@example.org,Active,perhaps\n"
	l := readWith(t, text, Options{Lenient: true})
	if l.Partial || len(l.Problems) != 1 || len(l.Warnings) != 2 || l.Len() != 2 || l.inOrder()[0].Member().Mailbox()+l.inOrder()[1].Member().Mailbox() != "" {
		t.Errorf("got %q, %v, %v", l.inOrder(), l.Problems, l.Warnings)
	}
	for _, status := range []string{"Pending", "", "#N/A"} {
		if l := readWith(t, text+"4,Di,di@example.org,"+status+",\n", Options{Lenient: true}); !l.Partial {
			t.Errorf("the status %q can be skipped", status)
		}
	}
}

func TestARowOfTotalMembersIsNoMember(t *testing.T) {
	l := readWith(t, "id,name,email\nTotal Fitness Ltd,Ann,\nTotal members,1,\n", Options{})
	if l.Len() != 1 || len(l.Problems) != 1 || !strings.Contains(l.Problems[0].Message, `"Total members" looks like a total`) {
		t.Errorf("got %d members: %v", l.Len(), l.Problems)
	}
}

func TestAListingOfTheRollIsReadAsItWasWritten(t *testing.T) {
	for _, want := range []Member{
		{ID: "1", Name: "Bo", Email: "b@x.org", Address: "2 Oak St"},
		{ID: "'+447700900003", Email: "c@x.org"},
		{ID: "+447700900002", Name: "'t Hart", Email: "+b@x.org", Address: "-"},
	} {
		var text strings.Builder
		rows := sheetfile.NewWriter(&text, ListingHeadings...)
		rows.InertRow(want.ID, want.Name, want.Email, want.Address, "failed", "550")
		if err := rows.Flush(); err != nil {
			t.Fatal(err)
		}
		if got := readWith(t, text.String(), Options{Corrections: true}).inOrder()[0].Member(); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	if got := readWith(t, "id,name,email,address,state\n1,Bo,,2 Oak St,Ohio\n", Options{}).inOrder()[0].Member().Address; got != "2 Oak St\nOhio" {
		t.Errorf("another list gave the address %q", got)
	}
}
