package election_test

import (
	"errors"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func drawCode(t *rapid.T) election.Code {
	return election.Code{
		Slot:      rapid.IntRange(0, election.MaxMembers-1).Draw(t, "slot"),
		Registrar: rapid.IntRange(0, 1).Draw(t, "registrar"),
		Version:   rapid.IntRange(0, election.MaxCodeVersion).Draw(t, "version"),
		Secret:    [election.CodeSecretSize]byte(rapid.SliceOfN(rapid.Byte(), 13, 13).Draw(t, "secret")),
	}
}

func TestCodeSurvivesTyping(t *testing.T) {
	_, e := readVectors(t, "log.json")
	sloppy := strings.NewReplacer("0", "o", "1", "l", "-", " \u2013\u00a0", "A", "\uff21", "K", "k\u200b")
	rapid.Check(t, func(t *rapid.T) {
		code := drawCode(t)
		if got, err := e.ParseCode(sloppy.Replace(e.FormatCode(code)) + "\r\n"); err != nil || got != code {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

func TestEveryTypoAndSwapIsCaught(t *testing.T) {
	_, e := readVectors(t, "log.json")
	rapid.Check(t, func(t *rapid.T) {
		text := strings.ReplaceAll(e.FormatCode(drawCode(t)), "-", "")
		i := rapid.IntRange(0, len(text)-1).Draw(t, "position")
		for j, c := range "0123456789ABCDEFGHJKMNPQRSTVWXYZ" {
			mistyped, swapped := []byte(text), []byte(text)
			mistyped[i] = byte(c)
			swapped[i], swapped[j] = swapped[j], swapped[i]
			for _, typed := range []string{string(mistyped), string(swapped)} {
				if _, err := e.ParseCode(typed); err == nil && typed != text {
					t.Fatalf("%s passes for %s", typed, text)
				}
			}
		}
	})
}

func FuzzCode(f *testing.F) {
	v, e := readVectors(f, "log.json")
	for _, c := range v.Codes {
		f.Add(c.Typed)
	}
	f.Fuzz(func(t *testing.T, typed string) {
		code, err := e.ParseCode(typed)
		if err != nil {
			return
		}
		if again, err := e.ParseCode(e.FormatCode(code)); err != nil || again != code {
			t.Fatalf("%+v comes back as %+v, %v", code, again, err)
		}
	})
}

func TestTestGroupNeedsConsent(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Suite: election.TestSmall})
	if _, err := election.Load(p.Bytes, false); !errors.Is(err, election.ErrInsecure) {
		t.Fatalf("got %v", err)
	}
	if e, err := election.Load(p.Bytes, true); err != nil || !e.Insecure() {
		t.Fatalf("got %v", err)
	}
}

func TestAnElectionIsNamedByItsIdentityOrFingerprint(t *testing.T) {
	e, other := electiontest.New(t, electiontest.Config{}).Election, electiontest.New(t, electiontest.Config{}).Election
	id, fingerprint := e.ID.String(), e.Fingerprint()
	misread := strings.NewReplacer("0", "O", "1", "l", "-", " ").Replace(fingerprint)
	for _, typed := range []string{id, strings.ToUpper(id) + "\n", id[:32] + " " + id[32:], fingerprint, strings.ToLower(misread)} {
		if err := e.CheckIdentity(typed); err != nil {
			t.Errorf("%q: %v", typed, err)
		}
	}
	for _, typed := range []string{"", "-", id[:40], id[:63], fingerprint[:34], other.ID.String(), other.Fingerprint()} {
		if e.CheckIdentity(typed) == nil {
			t.Errorf("%q names the election", typed)
		}
	}
}
