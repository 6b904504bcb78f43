package officer

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"hustings/internal/party/officer/picture"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
)

func TestThePagesHostsAreReadAsTypedAndListedUnderTrust(t *testing.T) {
	parse := func(list string) (*Draft, error) {
		return parseDraft("e.toml", append([]byte("page_addresses = ["+list+"]\n"), Template(time.Now())...))
	}
	for list, want := range map[string]string{
		`"http://vote.example.org"`: "use https", `"a.org", "https://A.org/"`: "twice", `"a.org/vote.html"`: "is a file",
		`"https://good.org@evil.org/"`: "not the address", `"a.org/?x"`: "not the address", `"a.org/../"`: "not the address", `""`: "not the address",
	} {
		if _, err := parse(list); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", list, err, want)
		}
	}
	for list, want := range map[string]string{
		`" Vote.Example.org", "HTTPS://b.org:8443/Vote/index.html"`: "from:\n  https://vote.example.org/\n  https://b.org:8443/Vote/\n",
		`"http://localhost:80"`: "  http://localhost:80/\nWith one host",
		``:                      "from:\n  issuer:1  North\n  issuer:2  South\n",
	} {
		d, err := parse(list)
		if err != nil {
			t.Fatal(err)
		}
		m, cards := d.Manifest, []election.Card{{Name: "North"}, {Name: "South"}}
		m.Registrars = cards
		m.Replicas = cards
		m.Issuers = cards
		m.Mixers = cards
		var out strings.Builder
		err = Preview{Manifest: m, Zone: time.UTC}.Write(&out)
		if _, trust, _ := strings.Cut(out.String(), "== Trust"); err != nil || !strings.Contains(trust, want) || !strings.Contains(trust, "read and change") {
			t.Errorf("%s: got %v and\n%s", list, err, trust)
		}
	}
}

func TestImagesAndWordingAreCheckedByLine(t *testing.T) {
	dir := t.TempDir()
	var small bytes.Buffer
	err := png.Encode(&small, image.NewGray(image.Rect(0, 0, 2100, 8)))
	for name, data := range map[string][]byte{"a.png": small.Bytes(), "a.svg": []byte("<svg/>"), "big.png": make([]byte, 33<<20)} {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	parse := func(logo, phrase string) (*Draft, error) {
		return parseDraft(filepath.Join(dir, "e.toml"), []byte(`logo = "`+logo+`"
version = 2
title = "T"
opens = "2040-05-01 09:00 UTC"
closes = "2040-05-02 09:00 UTC"
mail.en.`+phrase+`
[[contest]]
id = "c"
rule = "approval"
title = "C"
seats = 1
candidate = [{name = "Ann", photo = "a.png"}, {name = "Bo"}]
`))
	}
	const good = `greeting = "Ahoy {name}"`
	for want, c := range map[string][2]string{
		"not a JPEG or PNG": {"a.svg", good}, "less than 32 MiB": {"big.png", good}, "gone.png": {"gone.png", good},
		"no phrase": {"a.png", `greting = "Ahoy"`}, "{code} cannot be filled in": {"a.png", `subject = "{code}"`},
	} {
		if _, err := parse(c[0], c[1]); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	d, err := parse("a.png", good)
	if err != nil {
		t.Fatal(err)
	}
	logo, errLogo := picture.Logo(small.Bytes())
	photo, errPhoto := picture.Photo(small.Bytes())
	if m := d.Manifest; errLogo != nil || errPhoto != nil || m.Logo != sha256.Sum256(logo) || m.Contests[0].Candidates[0].Photo != sha256.Sum256(photo) || len(d.images) != 2 || m.Mail["en"]["greeting"] != "Ahoy {name}" {
		t.Errorf("got %+v", m)
	}
}

func TestAnElectionOfVersion2WithImagesIsNotTakenForEdited(t *testing.T) {
	dir := t.TempDir()
	var logo bytes.Buffer
	text, _ := edited(t, `name = "Third Candidate"`, `name = "Third Candidate"`+"\nphoto = \"a.png\"")
	path := filepath.Join(dir, "e.toml")
	err := png.Encode(&logo, image.NewGray(image.Rect(0, 0, 600, 8)))
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, "a.png"), logo.Bytes(), 0o600), os.WriteFile(path, []byte("logo = \"a.png\"\n"+strings.Replace(exampleGroups.ReplaceAllString(text, ""), "max_members =", "# max_members =", 1)), 0o600)); err != nil {
		t.Fatal(err)
	}
	d, err := ReadDraft(path)
	if err != nil {
		t.Fatal(err)
	}
	var cards []Card
	for _, role := range election.Roles {
		if !role.IsOptional() {
			cards = append(cards, Card{Card: partykey.Generate("North").Card(), Role: role})
		}
	}
	m, _, err := d.WithParties(cards)
	m.Version, m.Logo, m.Contests[0].Candidates[2].Photo = 2, sha256.Sum256(logo.Bytes()), sha256.Sum256(logo.Bytes())
	m.Salt[0] = 1
	m.IntakeAddresses = nil
	e, errNew := election.New(m)
	if err := errors.Join(err, errNew); err != nil {
		t.Fatal(err)
	}
	if err := CheckUnedited(path, e); err != nil {
		t.Error(err)
	}
	logo.Reset()
	if err := errors.Join(png.Encode(&logo, image.NewGray(image.Rect(0, 0, 9, 9))), os.WriteFile(filepath.Join(dir, "a.png"), logo.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := CheckUnedited(path, e); err == nil || !strings.Contains(err.Error(), "contests, logo") {
		t.Errorf("with another image, got %v", err)
	}
}

func TestAFolderOfCardsThatCannotBeReadIsNotTakenForEmpty(t *testing.T) {
	dir := t.TempDir()
	d, err := parseDraft(filepath.Join(dir, "e.toml"), Template(today))
	if err := errors.Join(err, os.Symlink("cards", filepath.Join(dir, "cards"))); err != nil {
		t.Fatal(err)
	}
	if cards, err := d.Cards(); err == nil {
		t.Errorf("got the cards %v", cards)
	}
}
