package members

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"strings"
)

// Marks say who has an id on a list that is not at hand: a short hash of their name, and one of their email address,
// or else of their postal address. A detail that the member lacks has the mark 0.
type Marks [2]uint64

// Marks returns a member's. The salt keeps those of two elections apart.
func (m Member) Marks(salt []byte) Marks {
	texts := m.texts()
	return Marks{markOf(salt, texts[0]), markOf(salt, cmp.Or(texts[1], texts[2]))}
}

// Fits reports whether a member has the name that some marks give. If either lacks a name, the address must be the same.
// A slot file of an earlier release has no marks, and everyone fits those.
func (m Member) Fits(salt []byte, marks Marks) bool {
	texts := m.texts()
	if name := markOf(salt, texts[0]); name != 0 && marks[0] != 0 {
		return name == marks[0]
	}
	return marks == Marks{} || marks[1] != 0 && (marks[1] == markOf(salt, texts[1]) || marks[1] == markOf(salt, texts[2]))
}

// Name is the mark that registrars compare. They may hold different addresses, so one stands in only for a name that is lacking.
func (k Marks) Name() uint64 { return cmp.Or(k[0], k[1]) }

// A Person is a short hash of a name together with one address.
type Person uint64

// Person returns whom the marks describe.
func (k Marks) Person() Person { return Person(k[0] ^ k[1]) }

// Persons yields the member under each of their addresses, since another list may have either.
func (m Member) Persons(salt []byte) iter.Seq[Person] {
	return func(yield func(Person) bool) {
		texts := m.texts()
		name := markOf(salt, texts[0])
		for _, text := range texts[1:] {
			address := markOf(salt, text)
			if address != 0 && !yield(Marks{name, address}.Person()) {
				return
			}
		}
	}
}

func markOf(salt []byte, text string) uint64 {
	salted := appendSortedWords(append(make([]byte, 0, 128), salt...), text)
	if len(salted) == len(salt) {
		return 0
	}
	sum := sha256.Sum256(salted)
	return binary.BigEndian.Uint64(sum[:])
}

func (k Marks) String() string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, k[0]), k[1]))
}

// ParseMarks reads what String gives. An empty text has no marks.
func ParseMarks(text string) (Marks, error) {
	switch raw, err := base64.RawURLEncoding.DecodeString(strings.TrimSpace(text)); {
	case err != nil || len(raw) != 0 && len(raw) != 16:
		return Marks{}, errors.New("the mark after the class is damaged")
	case len(raw) == 0:
		return Marks{}, nil
	default:
		return Marks{binary.BigEndian.Uint64(raw), binary.BigEndian.Uint64(raw[8:])}, nil
	}
}

// Prints returns short hashes of a member's name, email address and postal address, with commas between them.
// Unlike Marks, each differs wherever SameWords or SameEmail finds a difference.
func (m Member) Prints(salt []byte) string {
	var prints []string
	for _, text := range [][]byte{bytes.Join(wordsOf(m.Name), []byte(" ")), []byte(m.texts()[1]), bytes.Join(wordsOf(m.Address), []byte(" "))} {
		sum := sha256.Sum256(slices.Concat(salt, text))
		prints = append(prints, base64.RawURLEncoding.EncodeToString(sum[:6]))
	}
	return strings.Join(prints, ",")
}
