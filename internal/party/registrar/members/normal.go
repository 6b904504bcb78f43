package members

import (
	"bytes"
	"hash/maphash"
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"hustings/internal/party/registrar/mailer"
	"hustings/internal/util/table"
)

// Every comparison of two members' names or addresses goes through this file, so that none is misled by a spelling that another sees through.

// appendNormal appends a text without its case, spaces, punctuation and accents.
func appendNormal(normal []byte, text string) []byte {
	start := len(normal)
	for i := range len(text) {
		if text[i] > unicode.MaxASCII {
			return appendAnyNormal(normal[:start], text)
		}
		if c := normalASCII[text[i]]; len(c) > 0 {
			normal = append(normal, c[0])
		}
	}
	return normal
}

// normalASCII holds what becomes of each of those characters, which is one or none.
var normalASCII = func() (table [unicode.MaxASCII + 1]string) {
	for c := range table {
		table[c] = string(appendAnyNormal(nil, string(rune(c))))
	}
	return table
}()

func appendAnyNormal(normal []byte, text string) []byte {
	folded := table.AppendFolded(make([]byte, 0, len(text)), text)
	if bytes.ContainsFunc(folded, func(r rune) bool { return r > unicode.MaxASCII }) {
		folded = norm.NFD.Bytes(folded)
	}
	for _, r := range string(folded) {
		// Only these marks are accents. Those of other scripts are their vowels.
		if isAccent := '\u0300' <= r && r <= '\u036f'; !isAccent && !unicode.IsPunct(r) {
			normal = utf8.AppendRune(normal, r)
		}
	}
	return normal
}

// SameWords reports whether two texts have the same words in the same order.
func SameWords(a, b string) bool {
	return a == b || slices.EqualFunc(wordsOf(a), wordsOf(b), bytes.Equal)
}

// SameEmail reports whether two email addresses are one, however its case and domain are spelled.
func SameEmail(a, b string) bool { return a == b || mailer.NormalAddress(a) == mailer.NormalAddress(b) }

// wordsOf returns a text's words without what a spreadsheet or a tidy hand may change: case, punctuation, accents and leading zeros.
func wordsOf(text string) [][]byte { return appendWords(nil, nil, text) }

// appendWords is wordsOf into a slice. It spells the words in room, while that lasts.
func appendWords(words [][]byte, room []byte, text string) [][]byte {
	for text != "" {
		end, next := len(text), len(text)
		for i, r := range text {
			if unicode.IsSpace(r) || unicode.IsPunct(r) {
				end = i
				next = i + utf8.RuneLen(r)
				break
			}
		}
		start := len(room)
		room = appendNormal(room, text[:end])
		if word := bytes.TrimLeft(room[start:], "0"); len(word) > 0 {
			words = append(words, word)
		}
		text = text[next:]
	}
	return words
}

// A trait is a hash of a name or address.
type trait uint64

// A detail is a name or address as it is compared: the trait of its normal text, and that of its words in any order.
// Two that share either are the same.
type detail [2]trait

func detailOf(text string) detail {
	room := make([]byte, 0, 128)
	whole := trait(maphash.Bytes(likenessSeed, appendNormal(room, text)))
	words := appendSortedWords(room, text)
	if len(words) == 0 {
		return detail{whole, whole}
	}
	return detail{whole, trait(maphash.Bytes(likenessSeed, words))}
}

// appendSortedWords is also behind the Marks in slot files. If it changes, the marks of an older file may match nobody.
func appendSortedWords(sorted []byte, text string) []byte {
	words := appendWords(make([][]byte, 0, 16), make([]byte, 0, len(text)), text)
	slices.SortFunc(words, bytes.Compare)
	for i, word := range words {
		if i > 0 {
			sorted = append(sorted, ' ')
		}
		sorted = append(sorted, word...)
	}
	return sorted
}

const detailKinds = 3

func (m Member) texts() [detailKinds]string {
	return [...]string{m.Name, mailer.NormalAddress(m.Email), m.Address}
}
