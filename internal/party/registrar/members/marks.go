package members

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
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

// maxSharers is the most members who are tried for one detail, which thousands may share.
const maxSharers = 100

// FindMoved is CompareMoved for a list that follows another. theirs holds the other list's marks for each row's id, if it has any.
// moved is told of each row that is likely to be the member whom the other list has under another row's id.
func (l *List) FindMoved(salt []byte, theirs []Marks, moved func(i, other int)) {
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
		for _, mark := range own[i] {
			at := slices.IndexFunc(losers[mark], func(other int32) bool {
				return !slices.Contains(theirs[i][:], mark) && keepsOnly(i, theirs[other][:]) && keepsOnly(int(other), own[i][:])
			})
			if at >= 0 {
				moved(i, int(losers[mark][at]))
				break
			}
		}
	}
}
