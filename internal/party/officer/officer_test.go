package officer

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"hustings/internal/party/officer/picture"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
)

var today = time.Date(2030, 4, 1, 0, 0, 0, 0, time.UTC)

// edited returns the template with one change, and the line of that change.
func edited(t *testing.T, from, to string) (text string, line int) {
	before, after, ok := strings.Cut(string(Template(today)), from)
	if !ok {
		t.Fatalf("the template has no %q", from)
	}
	return before + to + after, 1 + strings.Count(before+to, "\n")
}

func TestErrorsNameTheLineAndTheFix(t *testing.T) {
	const opens = `opens = "2030-04-15 12:00 UTC"`
	for _, c := range []struct{ from, to, want string }{
		{opens, `opens = "2030-04-15 12:00"`, "has no time zone: add one"},
		{opens, `opens = 2030-04-15T12:00:00`, "has no time zone: add one"},
		{opens, `opens = "15/04/2030 12:00 UTC"`, "write year-month-day"},
		{`closes = "2030-04-18`, `closes = "2030-04-14`, "must close after it opens"},
		{`grace = "5m"`, `grace = "5 minutes"`, `written as "90s"`},
		{`grace = "5m"`, `grace = "500ms"`, "from a second"},
		{`title = "Annual election"`, `title = “Annual election”`, "straight quotes"},
		{"seats = 2", "\u00a0seats = 2", "U+00A0"},
		{"seats = 2", "seats =\u00a02", "U+00A0"},
		{`language = "en"`, `language = "EN"`, "small letters"},
		{`title = "Annual election"`, "title = \"Caf\xe9\"", "save the file again"},
		{"seats = 2", "seat = 2", "check its spelling"},
		{"seats = 2", `seats = "2"`, "wrong kind"},
		{"seats = 2", "seats = 0", "from 1 to 1000"},
		{"seats = 2", "seats = 2\nseats = 3", "remove one of the two"},
		{`rule = "motion"`, `rule = "yes-no"`, "use scottish-stv, meek, ers97, approval or motion"},
		{`id = "rules"`, `id = "board"`, "give this one its own"},
		{`name = "Third Candidate"`, `name = "first  candidate"`, "tells them apart"},
		{`name = "Second Candidate"`, `name = " "`, "name is empty"},
		{"# [translations.es]", "[translations.es]\n\"Yearly election\" = \"Elección\"", "copy the original exactly"},
		{`# hold_result_until = "2030-05`, `hold_result_until = "2030-04`, "must be after the closing time"},
		{`# hold_result_until = "2030`, `hold_result_until = "2031`, "by at most 92 days"},
		{"# [paper]", "[paper]\nreturn_address = ' '", "needs a return_address"},
		{"version = 6", "version = 7", "reads version 6"},
		{"version = 6", "novelty = true\nversion = 7", "has version 7"},
	} {
		text, line := edited(t, c.from, c.to)
		_, err := parseDraft("e.toml", []byte(text))
		if got := fmt.Sprint(err); !strings.HasPrefix(got, fmt.Sprintf("e.toml, line %d: ", line)) || !strings.Contains(got, c.want) {
			t.Errorf("%s:\n got %s\nwant line %d and %q", c.to, got, line, c.want)
		}
	}
}

func TestAFileOfAnyReleasedVersionMakesTheNewestManifest(t *testing.T) {
	want, err := parseDraft("", Template(today))
	if err != nil || want.Manifest.Version != election.Version {
		t.Fatal(want, err)
	}
	for version := 1; version <= draftVersion; version++ {
		text := regexp.MustCompile(`(?m)^version = .*`).ReplaceAll(Template(today), fmt.Append(nil, "version = ", version))
		if got, err := parseDraft("", text); err != nil || !reflect.DeepEqual(got.Manifest, want.Manifest) {
			t.Errorf("version %d: %v", version, err)
		}
	}
}

func TestTheTemplateGivesTheRealLimitOfAPhotograph(t *testing.T) {
	if limit := fmt.Sprintf("up to %d MiB", picture.MaxFileSize>>20); !strings.Contains(string(Template(today)), limit) {
		t.Errorf("the template does not say %q", limit)
	}
}

func TestWindowsFilesReadTheSame(t *testing.T) {
	text, _ := edited(t, `"The wording of the motion."`, "\"\"\"\nTwo\nlínes\n\"\"\"")
	crlf := strings.ReplaceAll(text, "\n", "\r\n")
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	want, err := parseDraft("", []byte(text))
	if err != nil || want.Manifest.Contests[1].Text != "Two\nlínes" {
		t.Fatal(want, err)
	}
	for _, variant := range []string{"\ufeff" + crlf, utf16} {
		if got, err := parseDraft("", []byte(variant)); err != nil || !reflect.DeepEqual(got.Manifest, want.Manifest) {
			t.Errorf("%.20q: %v", variant, err)
		}
	}
}

func TestParseTime(t *testing.T) {
	for text, want := range map[string]string{
		"2030-07-01 09:00 Europe/London":       "2030-07-01T08:00:00Z",
		"2030-01-01 9:00 Europe/London":        "2030-01-01T09:00:00Z",
		"2030-07-01T09:00:30-03:30":            "2030-07-01T12:30:30Z",
		"2030-07-01 09:00 +0545":               "2030-07-01T03:15:00Z",
		"2030-10-27 02:00 Europe/London":       "2030-10-27T02:00:00Z",
		"2030-10-27 01:30 Europe/London":       "comes twice in Europe/London, as the clocks go back: give the offset, +01:00 or +00:00",
		"2030-03-31 01:30 Europe/London":       "never comes",
		"2030-04-07 01:45 Australia/Lord_Howe": "comes twice",
		"2030-07-01 09:00 EST":                 "is not a time zone",
		"2030-07-01 09:00 Local":               "is not a time zone",
		"2030-07-01 09:00 pm UTC":              "is not a time zone",
		"2030-02-30 09:00 UTC":                 "not on the calendar",
		"2030-07-01":                           "is not a time",
	} {
		moment, err := ParseTime(text)
		got := moment.UTC().Format(time.RFC3339)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", text, got, want)
		}
	}
}

func cardsFor(roles ...election.Role) (cards []Card) {
	for i, role := range roles {
		var address addressbook.Address
		if role == election.Board {
			address = addressbook.Address{Public: fmt.Sprintf("https://%d.example", i), Peer: fmt.Sprintf("%d.example:7443", i)}
		}
		if role == election.Intake {
			address.Public = "https://cast.example"
		}
		cards = append(cards, NewCard(partykey.Generate(fmt.Sprint("Party ", i)), role, address))
	}
	return cards
}

func TestSeal(t *testing.T) {
	text, _ := edited(t, `12:00 UTC"`+"\n# You", `12:00 Asia/Tokyo"`+"\n# You")
	text = exampleGroups.ReplaceAllString(text, "")
	unedited, err := parseDraft("e.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := unedited.Seal(cardsFor(election.Roles...), election.Hash{}, today); strings.Count(fmt.Sprint(err), "is the template's example") != 5 {
		t.Errorf("the template's candidates, statement and wording: got %v", err)
	}
	text = strings.NewReplacer(" Candidate", " Nominee", "statement = ", "# ", "The wording of", "That we pass").Replace(text)
	draft, err := parseDraft("e.toml", []byte(text+"[translations.es]\n\"Annual election\" = \"Elección del año\""))
	if err != nil {
		t.Fatal(err)
	}
	cards := cardsFor(append([]election.Role{election.Board, election.Board, election.Mixer}, election.Roles...)...)
	if _, _, err := draft.Seal(cards, election.Hash{1}, today); !strings.Contains(fmt.Sprint(err), "no motion has chair_decides") {
		t.Errorf("with a chair who has nothing to decide: got %v", err)
	}
	cards = cards[:len(cards)-1]
	e, network, err := draft.Seal(cards, election.Hash{1}, today)
	if err != nil || e.ReceiptQuorum != 2 || e.Replicas[1] != cards[1].Card || network.Nodes[election.Party{Role: election.Board, Index: 1}] != cards[1].Address {
		t.Fatal(e, network, err)
	}
	if again, _, _ := draft.Seal(cards, election.Hash{1}, today); again.ID == e.ID {
		t.Error("two elections share an identity, and so their secrets")
	}
	var preview strings.Builder
	if err := (Preview{Manifest: e.Manifest, Network: network, Zone: draft.Zone, Language: "es"}).Write(&preview); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"Elección del año", "03:00 UTC, which is Thu 18 Apr 2030 12:00 local time (UTC+09:00)", "2 days 15 hours", "There are custodians"} {
		if !strings.Contains(preview.String(), want) {
			t.Errorf("the preview lacks %q:\n%s", want, &preview)
		}
	}
	for want, bad := range map[string][]Card{
		"no card for the roles [officer registrar": cards[:3],
		"has the same key as board:1":              append(cards[:1:1], cards...),
		"are both at cast.example":                 append(cards[:len(cards):len(cards)], NewCard(partykey.Generate("South"), election.Issuer, addressbook.Address{Public: "https://cast.example:8443"})),
		"has the same URL as board:1":              append(cards[:len(cards):len(cards)], NewCard(partykey.Generate("South"), election.Issuer, addressbook.Address{Public: cards[0].Address.Public})),
		"2 officers' cards":                        append(cardsFor(election.Officer), cards...),
	} {
		if _, _, err := draft.Seal(bad, election.Hash{}, today); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	if _, _, err := draft.Seal(cards, election.Hash{}, today.AddDate(1, 0, 0)); !strings.Contains(fmt.Sprint(err), "has passed") {
		t.Errorf("a poll in the past: %v", err)
	}
}

func TestCards(t *testing.T) {
	card := cardsFor(election.Board)[0]
	if got, err := ParseCard("c", card.Bytes()); err != nil || got != card {
		t.Errorf("got %v, %v", got, err)
	}
	for want, bad := range map[string]string{
		"secret key":                     string(partykey.Generate("North").Bytes()),
		"begins with https://":           strings.Replace(string(card.Bytes()), "https", "http", 1),
		"has not signed this public URL": strings.Replace(string(card.Bytes()), "https://0.", "https://other.", 1),
		"has no peer address":            strings.Replace(string(card.Bytes()), "'board'", "'issuer'", 1),
		"line 6: box_key is damag":       strings.Replace(string(card.Bytes()), "box_key = '", "box_key = '0", 1),
	} {
		if _, err := ParseCard("c", []byte(bad)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
