package store

import (
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/members"
)

// A term is a hash of something by which a member is found: 64-bit FNV-1a, which gives each beginning of a text on the way.
type term uint64

// The kinds of term begin from different values.
const (
	wholeWord term = 14695981039346656037 + iota<<32
	nameBeginning
	wholeEmail
)

// leastBeginning is the fewest bytes by which a name is found.
const leastBeginning = 3

func (t term) then(text string) term {
	for i := range len(text) {
		t = (t ^ term(text[i])) * 1099511628211
	}
	return t
}

func wordTerm(word string) term { return wholeWord.then(unpadded(word)) }

func emailTerm(address string) term { return wholeEmail.then(mailer.NormalAddress(address)) }

// appendTerms appends those under which a member is found: the parts of each word, and those that people write
// as one, such as "obrien" for O'Brien and "ls11aa" for LS1 1AA. An id is also found by its digits alone.
func appendTerms(terms []term, row members.Row) []term {
	m := row.Member()
	words := make([]string, 0, 32)
	for _, name := range appendWords(words, m.Name) {
		terms = append(terms, wordTerm(name))
		beginning := nameBeginning
		for i := range len(name) - 1 {
			beginning = beginning.then(name[i : i+1])
			if i+1 >= leastBeginning {
				terms = append(terms, beginning)
			}
		}
	}
	for _, field := range []string{m.ID, m.Email, m.Address} {
		words = appendWords(words, field)
	}
	if !isNumber(m.ID) {
		words = append(words, strings.FieldsFunc(m.ID, func(r rune) bool { return !isDigit(r) })...)
	}
	for _, word := range words {
		terms = append(terms, wordTerm(word))
	}
	if m.Email != "" {
		terms = append(terms, emailTerm(m.Email))
	}
	return terms
}

func appendWords(words []string, field string) []string {
	previous := ""
	for word := range strings.FieldsSeq(field) {
		first := len(words)
		words = appendParts(words, word)
		whole := strings.Join(words[first:], "")
		if len(words) > first+1 && !strings.Contains(word, "@") {
			words = append(words, whole)
		}
		if isPostcode(previous, whole) {
			words = append(words, previous+whole)
		}
		previous = whole
	}
	return words
}

// appendParts splits a word at its punctuation, and drops its case and accents. Each Chinese character is a part, since such names have no spaces.
func appendParts(parts []string, word string) []string {
	if strings.ContainsFunc(word, func(r rune) bool { return r > unicode.MaxASCII }) {
		word = simplified(word)
	}
	for part := range strings.FieldsFuncSeq(strings.ToLower(word), endsPart) {
		parts = append(parts, part)
	}
	return parts
}

func endsPart(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) && !unicode.IsMark(r) }

func simplified(word string) string {
	var spaced strings.Builder
	for _, r := range norm.NFKD.String(cases.Fold().String(word)) {
		switch {
		case '\u0300' <= r && r <= '\u036f': // Only these marks are accents. Those of other scripts are their vowels.
		case r > unicode.MaxASCII && unicode.Is(unicode.Han, r):
			spaced.WriteString(" " + string(r) + " ")
		default:
			spaced.WriteRune(r)
		}
	}
	return spaced.String()
}

// isPostcode reports whether two words may be the halves of one.
func isPostcode(first, second string) bool {
	const longest = 4
	return first != "" && second != "" && max(len(first), len(second)) <= longest && strings.ContainsFunc(first+second, isDigit)
}

func isDigit(r rune) bool { return '0' <= r && r <= '9' }

func isNumber(word string) bool { return strings.TrimLeftFunc(word, isDigit) == "" }

// unpadded drops a number's leading zeros.
func unpadded(word string) string {
	if !isNumber(word) {
		return word
	}
	return strings.TrimLeft(word[:len(word)-1], "0") + word[len(word)-1:]
}
