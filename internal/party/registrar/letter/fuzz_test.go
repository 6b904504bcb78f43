package letter

import (
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/wording"
	"hustings/internal/testkit/electiontest"
)

// FuzzLanguages gives an election any language tag and subject, and a member any language.
func FuzzLanguages(f *testing.F) {
	manifest := electiontest.New(f, electiontest.Config{}).Manifest
	f.Add("pt-BR", "Vote em {title}", "Portuguese (Brazil)")
	f.Add("zzz", "{", "zzz_1")
	f.Fuzz(func(t *testing.T, tag, subject, written string) {
		if wording.Check("subject", subject) == nil && strings.Contains(subject, "\n") {
			t.Fatalf("the subject %q has two lines", subject)
		}
		if election.CheckLanguage(tag) != nil {
			return
		}
		e := &election.Election{Manifest: manifest}
		e.Mail = map[string]map[string]string{tag: {"subject": subject}}
		languages, tags := NewLanguages(e), e.Languages()
		if index, found := languages.Find(tag); !found || !strings.EqualFold(tags[index], tag) {
			t.Fatalf("the election's own language %q is read as %q", tag, tags[index])
		}
		if index, found := languages.Find(written); index >= len(tags) || !found && index != 0 {
			t.Fatalf("%q is read as language %d of %d", written, index, len(tags))
		}
	})
}
