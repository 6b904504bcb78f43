package election

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"hustings/internal/protocol/count"
)

// This file holds the entries that put the paper ballots on the record.
//
// The papers may need many entries. Each names the hash of the next, and the registrars attest the hash of the first.
// So the log takes no paper that a registrar has not signed for, and never holds a part of a wrong batch.

// A Pile is the paper ballots of one box that are marked alike in one contest.
type Pile struct {
	Box int
	count.Pile
}

// ComparePiles gives the order in which the record has its piles.
func ComparePiles(a, b Pile) int {
	return cmp.Or(cmp.Compare(a.Box, b.Box), cmp.Compare(a.Question, b.Question), slices.Compare(a.Options, b.Options))
}

// pileSize is the length of a pile's encoding.
func (e *Election) pileSize(options int) int { return 8 + e.Rules().IndexSize + 2*options }

// A boxContest holds the indexes of a box and of one of its contests.
type boxContest struct{ box, contest int }

// paper is what the Attest and Papers entries so far have said.
type paper struct {
	// attests counts each registrar's Attest entries, and attested holds what the one that stands names.
	attests  [MaxRegistrars]int
	attested [MaxRegistrars]Hash
	// begun says that the log has a Papers entry, and next is what the last one names.
	begun bool
	next  Hash
	piles []Pile
	sums  map[boxContest]int
	// givenUp says that the ballots were unsealed without the papers.
	givenUp bool
}

func (p *paper) complete() bool { return p.begun && p.next == Hash{} }

// Attest is a registrar's word that some papers are those of the marked envelopes. Its latest one stands.
type Attest struct {
	Registrar int
	// Number counts the registrar's Attest entries from 1.
	Number int
	// Papers is the PapersHash of the first Papers entry.
	Papers Hash
}

// Kind implements Entry.
func (*Attest) Kind() Kind { return KindAttest }

func (x *Attest) fields(c *codec) {
	c.party(Registrar, &x.Registrar)
	number(c, &x.Number, 2)
	c.fixed(x.Papers[:])
}

func (x *Attest) key() uniqueKey { return keyFor(KindAttest, x.Registrar, 0, x.Number) }

func (x *Attest) check(s *State) *Refusal {
	switch next := s.paper.attests[x.Registrar] + 1; {
	case s.paper.begun:
		return refuse(TooLate, "too late to attest papers: some have been published")
	case x.Number != next:
		return refuse(OutOfOrder, "the attest entry of %s has number %d, not %d", Party{Registrar, x.Registrar}, x.Number, next)
	}
	return nil
}

func (x *Attest) apply(s *State) {
	s.paper.attests[x.Registrar]++
	s.paper.attested[x.Registrar] = x.Papers
}

// Papers is the next part of the paper ballots.
type Papers struct {
	// By is the registrar who publishes it, or zero for the officer. The attestations fix its content either way.
	By Party
	// Next is the PapersHash of the entry that follows, or zero in the last.
	Next  Hash
	Piles []Pile
}

// Kind implements Entry.
func (x *Papers) Kind() Kind {
	if x.By.Role == Registrar {
		return KindRegistrarPapers
	}
	return KindPapers
}

func (x *Papers) fields(c *codec) {
	if x.By.Role == Registrar {
		c.party(Registrar, &x.By.Index)
	}
	c.fixed(x.Next[:])
	for i := range counted(c, &x.Piles, c.e.pileSize(0)) {
		pile := &x.Piles[i]
		c.box(&pile.Box)
		c.contest(&pile.Question)
		number(c, &pile.Copies, 4)
		for j := range counted(c, &pile.Options, 2) {
			number(c, &pile.Options[j], 2)
		}
	}
}

func (x *Papers) key() uniqueKey { return keyForHash(KindPapers, x.Next) }

// PapersHash names a Papers entry, and with it all that follow. The name does not depend on who publishes it.
func (e *Election) PapersHash(x *Papers) Hash {
	return sha256.Sum256(slices.Concat([]byte("hustings/v5/papers"), e.Encode(&Papers{Next: x.Next, Piles: x.Piles})))
}

// NewPapers returns the entries for some piles, which are in the record's order. There is always at least one.
func (e *Election) NewPapers(piles []Pile) []*Papers {
	const room = 20_000 // A replica's listing of entries is sized for none longer.
	entries := []*Papers{{}}
	size := 0
	for _, pile := range piles {
		if size+e.pileSize(len(pile.Options)) > room {
			entries = append(entries, new(Papers))
			size = 0
		}
		last := entries[len(entries)-1]
		last.Piles = append(last.Piles, pile)
		size += e.pileSize(len(pile.Options))
	}
	for i := len(entries) - 1; i > 0; i-- {
		entries[i-1].Next = e.PapersHash(entries[i])
	}
	return entries
}

func (x *Papers) check(s *State) *Refusal {
	if refusal := s.checkAttested(s.e.PapersHash(x)); refusal != nil {
		return refusal
	}
	previous := Pile{Box: -1}
	if n := len(s.paper.piles); n > 0 {
		previous = s.paper.piles[n-1]
	}
	added := map[boxContest]int{}
	for _, pile := range x.Piles {
		if err := s.e.checkPile(pile); err != nil {
			return refuse(Malformed, "a pile of papers in box %d: %v", pile.Box+1, err)
		}
		if ComparePiles(previous, pile) >= 0 {
			return refuse(Malformed, "the piles of papers are not in rising order")
		}
		previous = pile
		at := boxContest{pile.Box, pile.Question}
		added[at] += pile.Copies
		if marked := s.boxMarks(pile.Box); s.paper.sums[at]+added[at] > marked {
			return refuse(TooLarge, "contest %s has more papers in %s than envelopes were marked, which is %d",
				s.e.Contests[pile.Question].ID, s.e.boxName(s.e.Boxes[pile.Box]), marked)
		}
	}
	return nil
}

func (s *State) checkAttested(papers Hash) *Refusal {
	if s.paper.begun && papers != s.paper.next {
		return refuse(OutOfOrder, "the papers are not those that follow the ones on the record")
	}
	for i := range s.e.Registrars {
		if !s.paper.begun && s.paper.attested[i] != papers {
			return refuse(OutOfOrder, "%s has not attested these papers", Party{Registrar, i})
		}
	}
	return nil
}

func (e *Election) checkPile(pile Pile) error {
	if pile.Copies == 0 || !slices.Contains(e.Boxes[pile.Box].Contests, pile.Question) {
		return fmt.Errorf("it is empty, or the box has no contest %d", pile.Question+1)
	}
	return e.Contests[pile.Question].Counting().CheckPile(pile.Options)
}

func (s *State) boxMarks(box int) (marked int) {
	for _, class := range s.e.Boxes[box].Classes {
		marked += s.marks.ofClass(class)
	}
	return marked
}

func (x *Papers) apply(s *State) {
	p := &s.paper
	if !p.begun {
		p.sums = map[boxContest]int{}
	}
	p.begun = true
	p.next = x.Next
	p.piles = append(p.piles, x.Piles...)
	for _, pile := range x.Piles {
		p.sums[boxContest{pile.Box, pile.Question}] += pile.Copies
	}
}

// What a party may owe before the papers are on the record.
const (
	OwesMarks  = "mark the returned envelopes, and then attest their papers"
	OwesAttest = "attest the papers, from the same files as every other registrar"
	OwesPapers = "publish the attested papers"
	// OwesPapersAny is owed by every registrar until one has done it.
	OwesPapersAny = "publish the attested papers, by giving the command that attests them again"
)

// PapersOwed says whom the paper ballots of a closed poll are waiting for.
func (s *State) PapersOwed() (owed []Owed) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.e.TakesPaper() || s.summary.Phase != Mixing || s.paper.complete() || s.paper.givenUp {
		return nil
	}
	attested := s.paper.attested[:len(s.e.Registrars)]
	for i, own := range attested {
		differs := func(other Hash) bool { return other != own && other != Hash{} }
		switch {
		case own == Hash{} && s.marks.entries[i] == 0:
			owed = append(owed, Owed{Party{Registrar, i}, OwesMarks})
		case own == Hash{} || slices.ContainsFunc(attested, differs):
			owed = append(owed, Owed{Party{Registrar, i}, OwesAttest})
		}
	}
	if owed != nil {
		return owed
	}
	if !s.e.Has(KindRegistrarPapers) {
		return []Owed{{Party{Role: Officer}, OwesPapers}}
	}
	for i := range attested {
		owed = append(owed, Owed{Party{Registrar, i}, OwesPapersAny})
	}
	return owed
}

// A PaperTrail is what a log says of its paper ballots, for a party that has read only the Marks, Attest, Papers and Unseal entries.
type PaperTrail struct{ s *State }

// NewPaperTrail takes such entries of a valid log, in order.
func (e *Election) NewPaperTrail(entries []Entry) PaperTrail {
	t := PaperTrail{&State{e: e}}
	for _, entry := range entries {
		entry.(effective).apply(t.s)
	}
	return t
}

// Marked is the number of slots that every registrar has listed.
func (t PaperTrail) Marked() int { return t.s.marks.total }

// IsGivenUp reports whether the ballots were unsealed without the papers. Nothing is then marked or attested.
func (t PaperTrail) IsGivenUp() bool { return t.s.paper.givenUp }

// Attested returns what a registrar's attestation names, if one stands.
func (t PaperTrail) Attested(registrar int) Hash { return t.s.paper.attested[registrar] }

// IsMarked reports whether every registrar has listed a slot.
func (t PaperTrail) IsMarked(slot int) bool {
	for i := range t.s.e.Registrars {
		if !t.s.marks.hasListed(i, slot) {
			return false
		}
	}
	return true
}

// ClassMarks is the number of marked slots in the class at an index.
func (t PaperTrail) ClassMarks(class int) int { return t.s.marks.ofClass(class) }

// BoxMarks is the number of marked slots whose members vote in the box at an index.
func (t PaperTrail) BoxMarks(box int) int { return t.s.boxMarks(box) }

// Admits returns the refusal, if any, that the whole of some papers would meet once every registrar had attested them.
// A batch that broke a rule only in a later entry could never be finished, so nobody signs for one without this check.
func (t PaperTrail) Admits(papers []*Papers) error {
	trial := &State{e: t.s.e, marks: t.s.marks}
	for i := range trial.e.Registrars {
		trial.paper.attested[i] = trial.e.PapersHash(papers[0])
	}
	for _, entry := range papers {
		if refusal := entry.check(trial); refusal != nil {
			return refusal
		}
		entry.apply(trial)
	}
	return nil
}
