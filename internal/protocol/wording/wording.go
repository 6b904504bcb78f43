// Package wording holds the phrases of the mail and letters that members get. An
// election's manifest may replace any of them, in each of its languages. The voting
// code, the link and the fingerprint are printed outside the phrases, so no wording can
// hide them.
package wording

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// Phrases maps the name of a phrase to its text in one language.
type Phrases = map[string]string

// Blanks are the placeholders that a phrase may contain, and that each letter fills in.
var Blanks = []string{"{name}", "{member}", "{title}", "{opens}", "{closes}", "{registrar}", "{others}", "{portal}", "{addresses}", "{contact}"}

var blank = regexp.MustCompile(`\{[^{}]*\}`)

// Check checks an officer's text for a phrase.
func Check(name, text string) error {
	if _, known := builtIn["en"][name]; !known && forPaper["en"][name] == "" {
		return fmt.Errorf("there is no phrase %.40q: the phrases are %s", name, strings.Join(slices.Sorted(maps.Keys(builtIn["en"])), ", "))
	}
	if strings.HasSuffix(name, "subject") && strings.Contains(text, "\n") {
		return fmt.Errorf("the %s must be one line", name)
	}
	for _, found := range blank.FindAllString(text, -1) {
		if !slices.Contains(Blanks, found) {
			return fmt.Errorf("%.40s cannot be filled in: use %s", found, strings.Join(Blanks, ", "))
		}
	}
	return nil
}

// In returns every phrase in a language such as pt-BR. For each phrase it takes the
// first of these that exists: the officer's text in that language, the built-in text in
// that language, the same two in the election's main language, and the built-in
// English.
func In(language, main string, officer map[string]Phrases) Phrases {
	phrases := maps.Clone(builtIn["en"])
	maps.Copy(phrases, forPaper["en"])
	for _, tag := range []string{main, language} {
		base, _, _ := strings.Cut(tag, "-")
		for _, better := range []Phrases{builtIn[base], forPaper[base], officer[base], officer[tag]} {
			maps.Copy(phrases, better)
		}
	}
	return phrases
}

// PaperInDoubt returns, in a language, the sentence for a member whose paper may yet be cancelled. No manifest can replace it.
func PaperInDoubt(language, main string) string { return fixed(paperInDoubt, language, main) }

func fixed(sentences map[string]string, language, main string) string {
	base, _, _ := strings.Cut(language, "-")
	mainBase, _, _ := strings.Cut(main, "-")
	return cmp.Or(sentences[base], sentences[mainBase], sentences["en"])
}

// Missing returns the phrases that a reader of a language would get in another.
func Missing(language string, officer map[string]Phrases) []string {
	return missing(builtIn, language, officer)
}

// MissingForPaper is Missing, for the phrases of a paper ballot.
func MissingForPaper(language string, officer map[string]Phrases) []string {
	return missing(forPaper, language, officer)
}

func missing(table map[string]Phrases, language string, officer map[string]Phrases) []string {
	base, _, _ := strings.Cut(language, "-")
	return slices.DeleteFunc(slices.Sorted(maps.Keys(table["en"])), func(name string) bool {
		return table[base][name]+officer[base][name]+officer[language][name] != ""
	})
}
