package officer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
)

func FuzzCard(f *testing.F) {
	f.Add(NewCard(partykey.Generate("North"), election.Board, addressbook.Address{Public: "https://a.example", Peer: "a.example:7443"}).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		card, err := ParseCard("card", data)
		if err != nil {
			return
		}
		if again, err := ParseCard("card", card.Bytes()); err != nil || again.SigningKey != card.SigningKey || again.Role != card.Role {
			t.Fatalf("%+v comes back as %+v, %v", card, again, err)
		}
		if name := card.FileName(); strings.ContainsAny(name, `/\`) {
			t.Fatalf("the card's file is %q", name)
		}
	})
}

func FuzzElectionFile(f *testing.F) {
	f.Add(Template(time.Now()))
	f.Add([]byte(`version = 1
title = "T"
opens = 2030-05-01T09:00:00Z
closes = "2030-05-02 09:00 Europe/London"
reminders = [2030-05-01T10:00:00Z]
resend = [{registrar = "G", address = "https://a.example"}]
sign_in = [{registrar = "H", address = "https://b.example", portal = "https://c.example/", portal_owner = "H"}]
group = [{name = "G", roles = ["board", "mixer"]}]
contest = [{id = "a", rule = "approval", title = "A", seats = 1, candidate = [{name = "N"}]}]
[translations.fr]
T = "U"
`))
	f.Fuzz(func(t *testing.T, data []byte) {
		d, err := parseDraft("file", data)
		if err != nil {
			if !strings.HasPrefix(err.Error(), "file") {
				t.Fatalf("the error does not name the file: %v", err)
			}
			return
		}
		for _, c := range d.Manifest.Contests {
			if err := c.Counting().Validate(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func FuzzTime(f *testing.F) {
	for _, text := range []string{"2030-10-27 01:30 Europe/London", "2030-05-01T9:00:05+01:00", "2030-05-01 09:00 UTC"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if moment, err := ParseTime(text); err == nil && !strings.Contains(text, moment.Format(time.DateOnly)) {
			t.Fatalf("read as %v", moment)
		}
	})
}

func TestAFileWithTooManySettingsIsRefusedUnread(t *testing.T) {
	var names []string
	for i := range maxKeyNames + 1 {
		names = append(names, fmt.Sprintf("k%d = 1", i))
	}
	for text, want := range map[string]string{
		strings.Join(names, "\n"):                                    "different names",
		"a = {" + strings.Join(names, ", ") + "}":                    "different names",
		"contest = [" + strings.Repeat("{},", maxSeparators/2) + "]": "at most 1000000 of the characters",
		strings.Repeat("a.", maxKeyParts) + "a = 1":                  "at most 8 parts",
		"[mail." + strings.Repeat("a", 201) + "]":                    "at most 200 bytes",
		"mail." + strings.Repeat("a", 201) + " = {a = 'b'}":          "at most 200 bytes",
	} {
		if _, err := parseDraft("file", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q: got %v, want %q", text, err, want)
		}
	}
}
