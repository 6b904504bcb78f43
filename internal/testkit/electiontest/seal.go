package electiontest

import (
	"slices"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// TakePaper is an Edit for an election with paper ballots.
func TakePaper(m *election.Manifest) { m.ReturnAddress = "The Scrutineer\n1 Quay Street" }

// Pile returns so many papers of the first box, marked alike in the contest at an index.
func Pile(contest, copies int, options ...int) election.Pile {
	return election.Pile{Pile: count.Pile{Question: contest, Options: options, Copies: copies}}
}

// Mark has every registrar list some slots of one class.
func (p *Poll) Mark(slots ...int) {
	p.t.Helper()
	for i := range p.Registrars {
		p.Post(p.newMarks(i, slots))
	}
}

func (p *Poll) newMarks(registrar int, slots []int) *election.Marks {
	return &election.Marks{Registrar: registrar, Number: p.written(election.KindMarks, registrar) + 1, Class: p.ClassOf(slots[0]).Index, Slots: slots}
}

// Attest has every registrar attest the papers that begin with an entry.
func (p *Poll) Attest(first *election.Papers) {
	p.t.Helper()
	for i := range p.Registrars {
		p.Post(p.newAttest(i, first))
	}
}

func (p *Poll) newAttest(registrar int, first *election.Papers) *election.Attest {
	return &election.Attest{Registrar: registrar, Number: p.written(election.KindAttest, registrar) + 1, Papers: p.PapersHash(first)}
}

// PostPapers attests and posts some piles.
func (p *Poll) PostPapers(piles ...election.Pile) {
	p.t.Helper()
	entries := p.NewPapers(piles)
	p.Attest(entries[0])
	for _, entry := range entries {
		p.Post(entry)
	}
}

// written counts the entries of a kind by the author at an index.
func (p *Poll) written(kind election.Kind, index int) (n int) {
	for _, notice := range p.State.Notices(0) {
		if author, _ := p.Author(notice.Entry); notice.Entry.Kind() == kind && author.Index == index {
			n++
		}
	}
	return n
}

func (w *Walk) drawSeal(m *election.Manifest) {
	if w.oneIn(3) {
		m.HeldUntil = m.Closes + 1
	}
	if !w.oneIn(3) {
		TakePaper(m)
	}
	if m.Rules().TimeLimits {
		m.PapersBySeconds, m.EndBySeconds = pick[int64](w, 0, 60), pick[int64](w, 0, 1)
	}
}

// advanceSeal takes a step towards the unsealing.
func (w *Walk) advanceSeal() {
	switch {
	case len(w.Chairs) > 0 && w.oneIn(4):
		w.direct()
	case w.State.PapersOwed() == nil:
		w.offer(&election.Unseal{})
	case w.PapersLimit() != 0 && w.oneIn(8):
		w.offer(&election.Unseal{Incomplete: true})
	case slices.ContainsFunc(w.State.Notices(0), isPapers):
		w.offer(w.attested...)
	case w.State.Summary().OnPaper < 3 && !w.oneIn(12):
		w.mark()
	default:
		w.signForPapers()
	}
}

func isPapers(n election.Notice) bool {
	_, ok := n.Entry.(*election.Papers)
	return ok
}

// publisher returns the officer or a registrar, who may be one that the version does not allow.
func (w *Walk) publisher() election.Party {
	if w.PapersLimit() != 0 && w.oneIn(2) || w.oneIn(40) {
		return election.Party{Role: election.Registrar, Index: w.IntN(len(w.Registrars))}
	}
	return election.Party{}
}

func (w *Walk) meddleInSeal() {
	w.doOne(w.mark, w.direct, func() { w.offer(&election.Unseal{Incomplete: w.oneIn(3)}) }, func() { w.offer(w.newPapers()...) })
}

func (w *Walk) direct() {
	w.offer(&election.Direction{Contest: pick(w, 0, 2, 2, 2, 3), Option: w.IntN(5)})
}

func (w *Walk) mark() {
	slots := []int{w.slot()}
	if w.oneIn(3) {
		slots = append(slots, slots[0]+w.IntN(3))
	}
	w.byRegistrars(func(i int) election.Entry { return w.newMarks(i, slots) })
}

func (w *Walk) signForPapers() {
	w.attested = w.newPapers()
	w.byRegistrars(func(i int) election.Entry { return w.newAttest(i, w.attested[0].(*election.Papers)) })
	w.offer(w.attested...)
}

// newPapers returns two entries, with about as many papers as there are marks.
func (w *Walk) newPapers() []election.Entry {
	var piles []election.Pile
	for _, box := range w.Boxes {
		marked := 0
		for _, class := range box.Classes {
			marked += w.State.Facts().Turnout[class].OnPaper
		}
		for _, contest := range box.Contests {
			for left := marked; left > 0; {
				pile := Pile(contest, 1+w.IntN(left), w.paperMarks(w.Contests[contest].Counting())...)
				pile.Box = box.Index
				piles = append(piles, pile)
				left -= pile.Copies
			}
		}
	}
	slices.SortFunc(piles, election.ComparePiles)
	piles = slices.CompactFunc(piles, func(a, b election.Pile) bool { return election.ComparePiles(a, b) == 0 })
	half := (len(piles) + 1) / 2
	if half > 0 && w.oneIn(4) {
		piles[0].Copies += w.State.Summary().OnPaper
	}
	last := &election.Papers{By: w.publisher(), Piles: piles[half:]}
	return []election.Entry{&election.Papers{By: w.publisher(), Next: w.PapersHash(last), Piles: piles[:half]}, last}
}

func (w *Walk) paperMarks(c count.Contest) (marks []int) {
	if w.oneIn(8) {
		return []int{count.SpoiledMark}
	}
	options := min(c.Options(), 6)
	for _, option := range w.Perm(options)[:w.IntN(1+min(options, c.MaxMarks()))] {
		marks = append(marks, option+1)
	}
	if !c.Rule.Ranked() {
		slices.Sort(marks)
	}
	return marks
}
