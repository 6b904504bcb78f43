package letter

import (
	"regexp"
	"strings"

	"golang.org/x/text/unicode/bidi"
)

// groupedNumber matches a word that begins a number such as "+44 113 496 0000" or "12-0417", and the rest of that number.
var groupedNumber = regexp.MustCompile(`(^|\s)([+(]?\d[\d ()./-]*)`)

// inOrder returns a text to put into a phrase. A sentence that runs from right to left would show a number's
// groups of digits in reverse order, so there each number gets a left-to-right mark. That works in plain mail too.
func inOrder(text, phrase string) string {
	if !strings.ContainsFunc(phrase, isRightToLeft) {
		return text
	}
	return groupedNumber.ReplaceAllString(text, "${1}\u200e${2}")
}

func isRightToLeft(r rune) bool {
	properties, _ := bidi.LookupRune(r)
	return properties.Class() == bidi.R || properties.Class() == bidi.AL
}
