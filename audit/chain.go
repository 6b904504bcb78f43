package audit

import (
	"slices"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/election"
)

// previewed is the index of an entry that is not in the log yet.
const previewed = -1

// item is a mixer's completion, move or decryption.
type item struct {
	election.Notice
	author election.Party
	// key is the entry's encoding, under which its verdict is kept.
	key string
}

// verdicts holds nil for each entry whose proofs are known to hold, and the
// reason for each whose proofs do not. An entry's verdict is about its own
// statement, wherever that stands in the chain.
type verdicts map[string]*shuffle.CheckError

func (v verdicts) known(it item) bool {
	_, ok := v[it.key]
	return ok
}

func (v verdicts) wrong(it item) bool { return v[it.key] != nil }

// stands reports whether an entry is valid, and in the log.
func (v verdicts) stands(it item) bool { return v.known(it) && !v.wrong(it) && it.Index != previewed }

// replay is the valid chain that the items give if every proof holds that is not
// known to fail. Up to its first link that does not stand, it is final.
type replay struct {
	verdicts verdicts
	order    []election.Party
	links    []item
	// last is the output of the last link, or the ballots.
	last election.Blob
}

func newReplay(mixers int, input election.Blob, items []item, v verdicts) *replay {
	r := &replay{verdicts: v, last: input}
	for i := range mixers {
		r.order = append(r.order, mixer(i))
	}
	var completions []item
	for _, it := range items {
		switch entry := it.Entry.(type) {
		case *election.Completion:
			completions = append(completions, it)
		case *election.Move:
			if at := slices.Index(r.order, mixer(entry.Target)); it.Carried && at >= len(r.links) {
				r.order = append(slices.Delete(r.order, at, at+1), mixer(entry.Target))
			}
		default:
			continue
		}
		r.extend(completions)
	}
	return r
}

func (r *replay) extend(completions []item) {
	for len(r.links) < len(r.order) {
		next := slices.IndexFunc(completions, func(it item) bool {
			c := it.Entry.(*election.Completion)
			return it.author == r.order[len(r.links)] && c.Position == len(r.links) && c.Input == r.last.Index && !r.verdicts.wrong(it)
		})
		if next < 0 {
			return
		}
		r.links, r.last = append(r.links, completions[next]), completions[next].Entry.(*election.Completion).Output
	}
}

// standing is the number of links that are final.
func (r *replay) standing() int {
	if i := slices.IndexFunc(r.links, func(it item) bool { return !r.verdicts.stands(it) }); i >= 0 {
		return i
	}
	return len(r.links)
}

// complete reports whether last is the list to decrypt.
func (r *replay) complete() bool { return r.standing() == len(r.order) }

// decryptions returns each party's earliest decryption of a complete chain's last
// list that is not known to be wrong, and whether those suffice to open it.
func (r *replay) decryptions(items []item) (chosen []item, enough bool) {
	for _, it := range items {
		d, ok := it.Entry.(*election.Decryption)
		if ok && d.List == r.last.Index && !r.verdicts.wrong(it) &&
			!slices.ContainsFunc(chosen, func(earlier item) bool { return earlier.author == it.author }) {
			chosen = append(chosen, it)
		}
	}
	slices.SortFunc(chosen, func(a, b item) int { return a.author.Index - b.author.Index })
	return chosen, len(chosen) == len(r.order)
}

// entriesOf returns the entries of items that are all of one type.
func entriesOf[T election.Entry](items []item) []T {
	entries := make([]T, len(items))
	for i, it := range items {
		entries[i] = it.Entry.(T)
	}
	return entries
}
