package officer

import (
	"errors"
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// checkLookalike refuses a corrected name that a reader would take for another option's. The record's own rule knows only ASCII.
func checkLookalike(e *election.Election, earlier []election.Entry, x *election.Correct) error {
	if other := x.Namesake(e, earlier, asRead); other != 0 {
		return fmt.Errorf("that reads as a name which candidate %d has or had, and a correction cannot swap two candidates", other)
	}
	if x.Candidate != 0 && !x.Long && e.Contests[x.Contest].Reopen && asRead(x.Text) == asRead(count.ReopenName) {
		return errors.New("that is the name of the contest's last option")
	}
	return nil
}

// asRead is a name without its capitals, spacing, punctuation and invisible characters. It keeps accents and vowel signs.
func asRead(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Space, unicode.Punct, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
			return -1
		}
		return r
	}, cases.Fold().String(norm.NFKC.String(name)))
}
