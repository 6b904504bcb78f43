package members

import (
	"fmt"
	"strings"
	"testing"

	"hustings/internal/testkit/bugtest"
	sheetfile "hustings/internal/util/sheet"

	"golang.org/x/text/encoding/charmap"
)

func readWith(t *testing.T, text string, o Options) *List {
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
		if l := readWith(t, text, o); l.Err() != nil || l.Rows[0].Member() != want {
			t.Errorf("%q: got %q, %v", text, l.Rows, l.Err())
		}
	}
}

func TestARefusedHeaderNamesItsCause(t *testing.T) {
	for text, want := range map[string]string{
		"Members,May\nName,Email\nAnn,a@example.org\n":                  `line 2: no id column was found among the headings "Name", "Email": name the right one with --column "id=HEADING"`,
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
2,Ann,a@example.org,2031,Life,TRUE,cy,
3,Bo,a@example.org,2002,Active,,,
4,Cy,,2002,Active,,,c@example.org
`, Options{})
	const want = `Columns read: "id" as id, "name" as name, "email" as email, "Status" as status, "Do Not Email" as no-email, "Language" as language.
Columns ignored: "Joined" (column 4), "Other Email" (column 8).
Members with these statuses get a vote: "Active" (3), "Life" (1).
warning: line 3: "2" may be a duplicate of "1" on line 2, with the same name and address; each gets a vote
warning: line 5: column 8, "Other Email", holds email addresses that are not used, and 1 members who have no other will get letters
`
	if got := l.Describe(9); got != want || l.Err() != nil {
		t.Errorf("got %v and\n%s", l.Err(), got)
	}
	if m := l.Rows[1].Member(); m.Mailbox() != "" || m.Language != "cy" || l.Rows[0].Member().Mailbox() == "" {
		t.Errorf("got %+v", m)
	}
}

func TestSkippingProblemsNeverGuessesWhoMayVote(t *testing.T) {
	const text = "id,name,email,status,no email\n1,Ann,ann@example,Active,\n2,Bo,bo@example.org,Lapsed,\n3,Cy,cy@example.org,Active,perhaps\n"
	l := readWith(t, text, Options{Lenient: true})
	if l.Partial || len(l.Problems) != 1 || len(l.Warnings) != 2 || l.Len() != 2 || l.Rows[0].Member().Mailbox()+l.Rows[1].Member().Mailbox() != "" {
		t.Errorf("got %q, %v, %v", l.Rows, l.Problems, l.Warnings)
	}
	for _, status := range []string{"Pending", "", "#N/A"} {
		if l := readWith(t, text+"4,Di,di@example.org,"+status+",\n", Options{Lenient: true}); !l.Partial {
			t.Errorf("the status %q can be skipped", status)
		}
	}
}

func TestStrayQuotesInAnyColumnHideNoRow(t *testing.T) {
	const refused, warned, clean = "refused", "warned", ""
	for text, want := range map[string]string{
		"id\tname\taddress\n1\tAnn\t\"\n2\tBo\t2 Elm St\n3\tCy\t\"\n":                          refused,
		"id\tname\taddress\tnotes\n1\tAnn\t\"\n2\tBo\t\"\n":                                    refused,
		"id,notes,name\n1,\",Ann\n2,\",Bo\n":                                                   refused,
		"id,notes,name\nann,\",Ann\nbo,\",Bo\n":                                                warned,
		"notes,id,name\n\",1,Ann\n\",2,Bo\n":                                                   refused,
		"id, name, address, email\n1, Ann, \", a@x.org\n2, Bo, \", b@x.org\n":                  refused,
		"id,name,email,notes\n1,Ann,a@x.org,\"new\n2,Bo,b@x.org,\n3,Cy,c@x.org,left in 09\"\n": warned,
		"id,name,email,notes\n1,Ann,a@x.org,\"Next of kin:\nTom, son, t@x.org, 555 0101\"\n":   warned,
		"id,name,notes\n9,Ann,\"new\n10,Bo,left in 09\"\n":                                     warned,
		"id;address;name\nM-1;\"The Elms;Ann\nM-2;2 Oak St;Bo\nM-3;Oaks\";Cy\n":                warned,
		"id,name,address\n1,Ann,\"Apt 3\n12, rue de la Paix\nParis\"\n":                        clean,
		"id,name,address\n1,Ann,\"Flat 2\n1 Elm St, Leith, EH6\"\n":                            clean,
		"id,name,address\n1,Ann,\"\nFlat 2, 1 Elm St\nLeith, EH6\n\"\n":                        clean,
		"id,name,email,notes\n1,Ann,a@x.org,\"paid, late\nsee, also, b@x.org or phone, ok\"\n": clean,
	} {
		l, got := readWith(t, text, Options{}), clean
		for outcome, notes := range map[string]Problems{refused: l.Problems, warned: l.Warnings} {
			if len(notes) == 1 && strings.Contains(notes[0].Message, "stray quotation mark") {
				got = outcome
			}
		}
		if got != want || want != refused && l.Len() != 1 {
			t.Errorf("%q gave %d members: %v %v", text, l.Len(), l.Problems, l.Warnings)
		}
	}
}

func TestWarningsOfStrayQuotesBuryNoOtherWarning(t *testing.T) {
	text := "id,name,address\n"
	for i := range 30 {
		text += fmt.Sprintf("%d,Ann %c,\"Flat %[1]d\n99, MG Road, Indiranagar\"\n", i+1, 'a'+rune(i%26))
	}
	l := readWith(t, text+"31,Bo Quay,2 Oak St\n32,Bo Quay,2 Oak St\n", Options{})
	if shown := l.Describe(20); len(l.Warnings) != 31 || !strings.Contains(shown, "may be a duplicate") {
		t.Errorf("of %d warnings, these are shown:\n%s", len(l.Warnings), shown)
	}
}

func TestStrayQuotesBesideTextHideNoRowWhoseIDIsAWord(t *testing.T) {
	bugtest.Expect(t, "journal/ditto-marks.md", "hidden without a word")
	l := readWith(t, "id,name,notes\nann,Ann,\"new\nbo,Bo,left in 09\"\n", Options{})
	if l.Len() != 2 && len(l.Problems)+len(l.Warnings) == 0 {
		t.Error("a member was hidden without a word")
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
		if got := readWith(t, text.String(), Options{}).Rows[0].Member(); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	if got := readWith(t, "id,name,email,address,state\n1,Bo,,2 Oak St,Ohio\n", Options{}).Rows[0].Member().Address; got != "2 Oak St\nOhio" {
		t.Errorf("another list gave the address %q", got)
	}
}

func TestAListingWithoutItsLastColumnKeepsItsStatesOutOfTheAddresses(t *testing.T) {
	bugtest.Expect(t, "journal/an-apostrophe-from-a-listing.md", "the address is")
	l := readWith(t, "id,name,email,address,state\n1,Bo,,2 Oak St,printed\n", Options{})
	if len(l.Problems) == 0 && l.Rows[0].Member().Address != "2 Oak St" {
		t.Errorf("the address is %q", l.Rows[0].Member().Address)
	}
}
