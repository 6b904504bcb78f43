package letter

import (
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"html"
	"image/png"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/makiuchi-d/gozxing"
	"github.com/makiuchi-d/gozxing/qrcode"

	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
)

var (
	ann  = members.Member{ID: "007", Name: "Zoë Lee", Email: "zoe@example.org", Address: "1 Quay Street\nLeith\nEH6 6AA"}
	code = election.Code{Slot: 5, Secret: [13]byte{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}}
)

func newForm(t *testing.T, registrars int, page election.Hash, o Options, addresses ...string) *Form {
	e := electiontest.New(t, electiontest.Config{Registrars: registrars, Edit: func(m *election.Manifest) {
		m.Page = page
		m.PageAddresses = addresses
	}}).Election
	network := &addressbook.Network{Nodes: map[election.Party]addressbook.Address{
		{Role: election.Issuer, Index: 1}: {Public: "https://one.example.org"},
		{Role: election.Issuer, Index: 2}: {Public: "https://two.example.org"},
	}}
	f, err := NewForm(e, network, 0, e.Closes, o)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func page(t *testing.T, letters ...Letter) string {
	var out strings.Builder
	if err := letters[0].WritePages(&out, slices.Values(letters)); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestQRCodeHoldsTheLink(t *testing.T) {
	for want, addresses := range map[string][]string{
		"https://two.example.org/#e=ID&c=CODE&l=en":                                       nil,
		"https://club.example.org/vote/#e=ID&c=CODE&l=en&b=https%3A%2F%2Ftwo.example.org": {"https://club.example.org/vote/"},
	} {
		f := newForm(t, 1, election.Hash{1}, Options{}, addresses...)
		source := regexp.MustCompile(`src="data:image/png;base64,([^"]*)"`).FindStringSubmatch(page(t, f.Letter(ann, code)))
		data, _ := base64.StdEncoding.DecodeString(html.UnescapeString(source[1]))
		image, err := png.Decode(bytes.NewReader(data))
		if err != nil {
			t.Fatal(err)
		}
		bitmap, _ := gozxing.NewBinaryBitmapFromImage(image)
		got, err := qrcode.NewQRCodeReader().Decode(bitmap, nil)
		want = strings.NewReplacer("ID", f.e.ID.String(), "CODE", f.e.FormatCode(code)).Replace(want)
		if err != nil || got.GetText() != want {
			t.Errorf("got %v, %v; want %s", got, err, want)
		}
	}
}

func TestEveryLinkWorksByAClickAndCarriesTheLanguage(t *testing.T) {
	f := newForm(t, 2, election.Hash{1}, Options{})
	f.Logo = []byte("\x89PNG\r\n\x1a\n")
	for written, language := range map[string]string{"": "&l=en", "Klingon": "&l=en", "English": "&l=en"} {
		l := f.Letter(members.Member{ID: "1", Language: written}, code)
		start := "https://one.example.org/#e=" + f.e.ID.String()
		for _, link := range []string{start + "&c=" + l.Code + language, start + language + "&s=5&k=0"} {
			mail, anchor := l.Mail(), `href="`+html.EscapeString(link)+`"`
			if !strings.Contains(mail.Body, "    "+link+"\n") || !strings.Contains(mail.HTML, anchor) || !strings.Contains(page(t, l), anchor) {
				t.Errorf("%q: no link %s in one of:\n%s\n%s\n%s", written, link, mail.Body, mail.HTML, page(t, l))
			}
		}
	}
	if reminder := f.Plain(ann, code.Slot); reminder.Own.Address != f.Letter(ann, code).Own.Address {
		t.Errorf("a reminder leads to %s", reminder.Own.Address)
	}
}

func TestWhatALetterSays(t *testing.T) {
	reissued := code
	reissued.Version = 1
	for _, c := range []struct {
		letter     Letter
		has, lacks []string
	}{
		{newForm(t, 1, election.Hash{1}, Options{Contact: "desk 4"}).Letter(ann, code),
			[]string{"Dear Zoë Lee,", "desk 4", "https://two.example.org"}, []string{"not enough", "replaces", "hustings vote"}},
		{newForm(t, 2, election.Hash{}, Options{}).Letter(members.Member{ID: "8"}, reissued),
			[]string{"Dear member,", "not enough", "replaces", "hustings vote --board https://one.example.org"}, []string{"<img", "#e="}},
	} {
		l := c.letter
		for _, text := range []string{l.Mail().Body, page(t, l)} {
			for _, part := range slices.Concat(c.has, c.lacks, l.Others, []string{l.Code, l.e.Fingerprint(), l.Closes}) {
				if strings.Contains(text, part) == slices.Contains(c.lacks, part) {
					t.Errorf("%q is wrongly there or missing in:\n%s", part, text)
				}
			}
		}
	}
}

func TestTextStaysText(t *testing.T) {
	f := newForm(t, 2, election.Hash{1}, Options{Contact: "<script>"})
	f.texts[0].Title = "@SUM(1)<script>"
	f.Others = []string{"-1<script>"}
	l := f.Letter(members.Member{ID: "+1<script>", Name: `=HYPERLINK("x"),<script>{{.Code}}{member}`, Address: "a\n<script>"}, code)
	if text := page(t, l); strings.Contains(text, "<script") || strings.Count(text, l.Code) != 1+len(l.Spare) {
		t.Errorf("text became markup:\n%s", text)
	}
	var out strings.Builder
	if err := f.WriteMerge(&out, slices.Values([]Letter{l})); err != nil {
		t.Fatal(err)
	}
	rows, err := csv.NewReader(strings.NewReader(out.String())).ReadAll()
	want := []string{"'" + l.ID, "'" + l.Name, "", l.Address, l.Code, l.Own.URL, l.Fingerprint, "'" + l.Title, l.Closes, "'-1<script>", "en", "", l.Spare[0].URL, "", l.Check.URL, ""}
	if err != nil || len(rows) != 2 || !slices.Equal(rows[1], want) {
		t.Errorf("got %q, %v", rows, err)
	}
}

func TestEachMemberGetsTheOfficersWordingInTheirLanguage(t *testing.T) {
	e := electiontest.New(t, electiontest.Config{Edit: func(m *election.Manifest) {
		m.Introduction = "Have <your> say."
		m.Translations = map[string]map[string]string{"es": {"Have <your> say.": "Opine."}}
		m.Mail = map[string]map[string]string{"en": {"greeting": "Ahoy {name}!"}, "cy": {"greeting": "Annwyl {name},"}}
		m.TimeZone = "America/Los_Angeles"
	}}).Election
	network := &addressbook.Network{Nodes: map[election.Party]addressbook.Address{{Role: election.Issuer}: {Public: "https://one.example.org"}}}
	f, err := NewForm(e, network, 0, time.Date(2040, 5, 5, 3, 0, 0, 0, time.UTC).Unix(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	f.Logo = []byte("\x89PNG\r\n\x1a\n")
	english := []string{"Ahoy {title}!", "Have <your> say.", "Friday 4 May 2040 at 20:00 (America/Los Angeles, UTC-07:00)"}
	spanish := []string{"Hola, {title}:", "Opine.", "4 de mayo de 2040 a las 20:00 (America/Los Angeles, UTC-07:00)"}
	for written, want := range map[string][]string{
		"": english, "Klingon": english, "es_MX": spanish, "Spanish (Spain)": spanish, "Español": spanish, "Cymraeg": {"Annwyl {title},", "Your voting code"},
	} {
		l := f.Letter(members.Member{ID: "1", Name: "{title}", Language: written}, code)
		mail, printed := l.Mail(), page(t, l)
		for _, part := range append(want, l.Code, l.Fingerprint) {
			if escaped := html.EscapeString(part); !strings.Contains(mail.Body, part) || !strings.Contains(mail.HTML, escaped) || !strings.Contains(printed, escaped) {
				t.Errorf("%q: no %q in one of:\n%s\n%s\n%s", written, part, mail.Body, mail.HTML, printed)
			}
		}
		if !strings.Contains(printed, `url("data:image/png;base64,`) {
			t.Errorf("no logo in %s", printed)
		}
	}
}

func TestAZoneMayBeAnOffset(t *testing.T) {
	for zone, want := range map[string]string{"+05:30": "1970-01-01 05:30 (UTC+05:30)", "": "1970-01-01 00:00 UTC"} {
		if got := FormatTime(&election.Election{Manifest: election.Manifest{TimeZone: zone}}, 0, "cy"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestMonthsAreNamed(t *testing.T) {
	at := time.Date(2040, 12, 3, 9, 5, 0, 0, time.UTC).Unix()
	for tag, want := range map[string]string{
		"en":    "Monday 3 December 2040 at 09:05 UTC",
		"es-US": "3 de diciembre de 2040 a las 09:05 UTC",
		"ar":    "3 ديسمبر 2040 الساعة 09:05 UTC",
		"fr":    "3 décembre 2040 à 09:05 UTC",
		"de":    "3. Dezember 2040 um 09:05 UTC",
		"pt":    "3 de dezembro de 2040 às 09:05 UTC",
	} {
		if got := FormatTime(new(election.Election), at, tag); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAFormFollowsAMove(t *testing.T) {
	moved := &addressbook.Network{Nodes: map[election.Party]addressbook.Address{{Role: election.Issuer, Index: 2}: {Public: "https://new.example.org"}}}
	l := newForm(t, 1, election.Hash{1}, Options{}).Moved(moved).Letter(ann, code)
	if !strings.HasPrefix(l.Own.URL, "https://new.example.org/") {
		t.Errorf("the link is %s", l.Own.URL)
	}
}
