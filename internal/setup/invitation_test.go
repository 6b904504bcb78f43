package setup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
)

var (
	sample  = Invitation{election.Mixer, "setup.example.org:7440", [pinSize]byte{1, 2, 3}, Secret{4, 5, 6}}
	samples = []Invitations{{sample}, {{election.Board, sample.Address, sample.Pin, Secret{7}}, sample}}
)

func TestAnInvitationSurvivesMail(t *testing.T) {
	for _, sample := range samples {
		text := sample.String()
		for _, mailed := range []string{
			text, "  " + text + "\r\n", "<" + text + ">.", "“" + text + "”", strings.ToUpper(text), "\ufeff" + text,
			"> " + text[:60] + "\n> " + text[60:], text[:9] + "\u00ad" + text[9:],
		} {
			if got, err := ParseInvitation(mailed); err != nil || !slices.Equal(got, sample) {
				t.Errorf("%q gives %v, %v", mailed, got, err)
			}
		}
	}
}

func TestADamagedInvitationIsRefusedAndNotQuoted(t *testing.T) {
	for _, sample := range samples {
		text := sample.String()
		for i := range text {
			for _, damaged := range []string{text[:i], text[:i] + text[i+1:], text[:i] + "7" + text[i+1:]} {
				if _, err := ParseInvitation(damaged); damaged != text && (err == nil || strings.Contains(err.Error(), text[len(text)-30:len(text)-20])) {
					t.Errorf("%q gives the error %v", damaged, err)
				}
			}
		}
	}
	_, err := ParseInvitation(strings.Replace(sample.String(), "hustings-1", "hustings-3", 1))
	wantError(t, err, "of version 3")
}

func FuzzInvitation(f *testing.F) {
	for _, sample := range samples {
		f.Add(sample.String())
	}
	f.Add(Invitation{Role: election.Board, Address: "[::1]:1"}.String())
	f.Fuzz(func(t *testing.T, text string) {
		v, err := ParseInvitation(text)
		if err != nil {
			return
		}
		again, err := ParseInvitation(v.String())
		if err != nil || !slices.Equal(again, v) || v[0].Role == election.Officer || strings.ContainsAny(v[0].Address, "/@?# ") {
			t.Fatalf("%+v comes back as %+v, %v", v, again, err)
		}
	})
}

func TestAStoredFileOfAnotherVersionIsRefused(t *testing.T) {
	dir := t.TempDir()
	for content, want := range map[string]string{`{"version":2,"content":[]}`: "version 2", `{"content":[]}`: "is damaged", `{"version":1,"cont`: "is damaged"} {
		check(t, os.WriteFile(filepath.Join(dir, guestsFile), []byte(content), 0o600))
		wantError(t, CheckReuse(dir), want)
	}
}

func FuzzStoredGuests(f *testing.F) {
	dir := f.TempDir()
	check(f, writeGuests(dir, []guest{{Party: election.Party{Role: election.Mixer}, Name: "North"}}))
	f.Add(must(os.ReadFile(filepath.Join(dir, guestsFile))))
	f.Fuzz(func(t *testing.T, data []byte) {
		check(t, os.WriteFile(filepath.Join(dir, guestsFile), data, 0o600))
		if guests, err := readGuests(dir); err == nil {
			if reused := checkReuse(guests) != nil; reused != (CheckReuse(dir) != nil) {
				t.Fatal("the same file is read in two ways")
			}
		} else if !strings.Contains(err.Error(), guestsFile) {
			t.Fatalf("the error does not name the file: %v", err)
		}
	})
}
