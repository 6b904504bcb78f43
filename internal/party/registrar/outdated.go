package registrar

import (
	"slices"
	"strings"
	"unicode"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// keepCorrections returns a listed member with the book's own detail wherever the list gives one that was corrected.
func (m *merger) keepCorrections(i int, row, listed members.Row, history []store.Event, o ImportOptions) members.Row {
	if listed == row || o.UndoCorrections {
		return listed
	}
	given, now := listed.Member(), row.Member()
	kept := given
	for _, e := range history {
		switch State(e.Kind) {
		case readdressed:
			if strings.EqualFold(e.Detail, given.Email) {
				kept.Email = now.Email
			}
		case corrected:
			name, address := splitCorrected(e.Detail, now)
			if strings.HasPrefix(e.Detail, oneLine(given.Name+"\n")) || isFormer(given.Name, name, now.Name) {
				kept.Name = now.Name
			}
			if strings.HasSuffix(e.Detail, oneLine("\n"+given.Address)) || isFormer(given.Address, address, now.Address) {
				kept.Address = now.Address
			}
			// The history does not say whether this was the detail that changed.
			kept.NoEmail = kept.NoEmail || now.NoEmail
		}
	}
	if kept != given {
		m.Kept++
		m.notes.Add(m.list.Line(i), "member %q keeps a correction (%s), and the list is out of date", now.ID, details(kept.Row()))
	}
	return kept.Row()
}

// splitCorrected parts the name from the postal address in an event's detail. Either may hold the separator,
// so it takes the address that did not change, or else a name with as many parts as the present one.
func splitCorrected(detail string, now members.Member) (name, address string) {
	const separator = ", "
	if name, same := strings.CutSuffix(detail, oneLine("\n"+now.Address)); same {
		return name, now.Address
	}
	parts := strings.SplitN(detail, separator, strings.Count(now.Name, separator)+2)
	return strings.Join(parts[:len(parts)-1], separator), parts[len(parts)-1]
}

// isFormer reports whether a listed detail is a former one, as a spreadsheet or a tidy hand may have respelled it:
// it has most of the former's words, and is nearer to that than to the present one.
func isFormer(listed, former, present string) bool {
	likeness := sharedWords(listed, former)
	return likeness >= 2.0/3 && likeness > sharedWords(listed, present)
}

// sharedWords is the share of two texts' words that both have, whatever their case, order, punctuation and leading zeros.
func sharedWords(a, b string) float64 {
	words := func(text string) (keys []members.Key) {
		for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) }) {
			if word = strings.TrimLeft(word, "0"); word != "" {
				keys = append(keys, members.KeyOf(word))
			}
		}
		return keys
	}
	left, right := words(a), words(b)
	all := len(left) + len(right)
	shared := 0
	for _, word := range left {
		if i := slices.Index(right, word); i >= 0 {
			right, shared = slices.Delete(right, i, i+1), shared+2
		}
	}
	return float64(shared) / float64(max(1, all))
}
