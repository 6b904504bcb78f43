package members

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"hustings/internal/util/parallel"
)

// Marks say who has an id on a list that is not at hand: a short hash of their name, and one of their email address,
// or else of their postal address. A detail that the member lacks has the mark 0.
type Marks [2]uint64

// Marks returns a member's. The salt keeps those of two elections apart.
func (m Member) Marks(salt []byte) Marks {
	texts := m.texts()
	return Marks{markOf(salt, texts[0]), markOf(salt, cmp.Or(texts[1], texts[2]))}
}

func markOf(salt []byte, text string) uint64 {
	words := sortedWords(text)
	if words == "" {
		return 0
	}
	sum := sha256.Sum256(append(slices.Clip(salt), words...))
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

const (
	// maxSharers is the most members who are tried for one detail, which thousands may share.
	maxSharers = 100
	// fewStrangers is how many rows may match no mark of their id, before one of them is likely to match another's by chance.
	// It is also the most that are named.
	fewStrangers = 20
)

// CompareMarks is CompareMoved for a list that follows another. theirs holds the other list's marks for each row's id, if it has any.
//
// Two honest lists of a large roll differ in many names, and by chance some of those are another member's. But where ids have shifted,
// most of the rows that differ are another's. So such a row is only a warning if it is one of few among many, and not known by its email address.
// unmatched counts the rows that keep no mark of their id.
func (l *List) CompareMarks(salt []byte, theirs []Marks) (differences []string, warnings Problems, unmatched int) {
	moves, strangers := l.findMoves(salt, theirs)
	byChance := len(strangers) > fewStrangers && 2*len(moves) < len(strangers)
	for _, m := range moves {
		if id, other := l.Rows[m.row].ID(), l.Rows[m.from].ID(); byChance && !m.byEmail {
			warnings.Add(l.Line(m.row), "warning: %q may be the member who has the id %q on the list that the slots were drawn for", id, other)
		} else {
			differences = append(differences, fmt.Sprintf("%q on line %d of your list is likely the member who has the id %q on the list that the slots were drawn for: "+
				"give each member the same id, and the same name, on both", id, l.Line(m.row), other))
		}
	}
	for _, i := range strangers[:min(len(strangers), fewStrangers)] {
		warnings.Add(l.Line(i), "warning: %q has neither the name nor the address that this id has on the list that the slots were drawn for, "+
			"so make sure that it is the same member (such rows: %d in all)", l.Rows[i].ID(), len(strangers))
	}
	return differences, warnings, len(strangers)
}

// A move is a row that may be the member whom the other list has under the id of the row from.
type move struct {
	row, from int
	byEmail   bool
}

// findMoves also returns the rows that keep no mark of their id.
func (l *List) findMoves(salt []byte, theirs []Marks) (moves []move, strangers []int) {
	const name, email, postal = 0, 1, 2
	own := make([][detailKinds]uint64, len(theirs))
	parallel.Do(len(own), 1<<10, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			if theirs[i] != (Marks{}) {
				for kind, text := range l.Rows[i].Member().texts() {
					own[i][kind] = markOf(salt, text)
				}
			}
		}
	})
	losers := map[uint64][]int32{}
	for i, marks := range theirs {
		for _, mark := range marks {
			if mark != 0 && !slices.Contains(own[i][:], mark) && len(losers[mark]) < maxSharers {
				losers[mark] = append(losers[mark], int32(i))
			}
		}
	}
	// keepsOnly reports whether each mark that a row keeps is among some others, and so tells nobody apart.
	keepsOnly := func(i int, others []uint64) bool {
		return !slices.ContainsFunc(theirs[i][:], func(mark uint64) bool {
			return mark != 0 && slices.Contains(own[i][:], mark) && !slices.Contains(others, mark)
		})
	}
	for i := range own {
		if theirs[i] != (Marks{}) && keepsOnly(i, nil) {
			strangers = append(strangers, i)
		}
		for _, kind := range []int{email, name, postal} {
			mark := own[i][kind]
			at := slices.IndexFunc(losers[mark], func(other int32) bool {
				return !slices.Contains(theirs[i][:], mark) && keepsOnly(i, theirs[other][:]) && keepsOnly(int(other), own[i][:])
			})
			if at >= 0 {
				moves = append(moves, move{i, int(losers[mark][at]), kind == email})
				break
			}
		}
	}
	return moves, strangers
}
