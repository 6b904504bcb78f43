package electiontest

import (
	"slices"
	"strings"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// This file holds a Walk's entries up to the close.

func (w *Walk) advancePoll(phase election.Phase) {
	summary := w.State.Summary()
	switch {
	case phase == election.Unstarted:
		w.offer(&election.Start{})
	case phase == election.Setup && w.oneIn(2):
		w.offer(w.roll(), w.State.Proposal().Approve())
	case phase == election.Setup:
		w.offer(w.State.Proposal().Approve())
	case phase == election.Approved && w.oneIn(3):
		w.offer(&election.Open{})
	case phase.Polling() && w.HasStamps() && (w.oneIn(14) || w.clock != 0 && !w.oneIn(6)):
		w.advanceClose()
	case phase == election.Voting && w.oneIn(14):
		w.offer(&election.LastCall{Deadline: summary.Deadline})
	case phase == election.Closing && w.oneIn(3):
		w.offer(&election.Close{Deadline: summary.Deadline})
	default:
		slot := w.slot()
		w.claim(slot)
		w.ballot(slot)
	}
}

func (w *Walk) meddleInPoll() {
	registrar, slot := w.IntN(len(w.Registrars)), w.slot()
	deadline := pick(w, 0, w.Closes, w.State.Summary().Deadline, w.State.Summary().Deadline+1, 253402300799, 253402300800)
	w.doOne(
		func() { w.offer(w.roll()) },
		func() { w.offer(w.State.Proposal().Amend()) },
		func() { w.offer(&election.Strike{Registrar: registrar, Slot: slot}) },
		func() {
			w.byRegistrars(func(i int) election.Entry { return &election.Removal{Registrar: i, Slot: slot} })
			if w.oneIn(2) {
				w.claim(slot)
				w.offer(w.State.Proposal().Amend())
			}
		},
		w.removeLateSlot,
		func() { w.reissue(registrar, slot) },
		func() { w.claim(slot) },
		func() { w.ballot(slot) },
		func() {
			w.change(&election.Withdraw{Contest: pick(w, 0, 0, 1, 1, 2), Candidate: pick(w, 0, 1, 1, 2, 2, 3, 4)})
		},
		func() { w.change(w.correction()) },
		func() { w.offer(&election.Extend{Deadline: deadline}) },
		func() { w.offer(&election.End{Deadline: deadline}) },
		func() {
			w.offer(&election.Delivery{Registrar: registrar, Number: pick(w, 0, 1, 2, 3, election.MaxDeliveries, election.MaxDeliveries+1)})
		},
		func() {
			file := w.Write(1, pick(w, logo, logo, []byte("another")))
			file.Rows = pick(w, file.Rows, 0, election.MaxImageSize, election.MaxImageSize+1)
			w.offer(&election.Image{File: file})
		},
	)
}

// removeLateSlot lists more slots, and asks to remove the last before any amendment.
func (w *Walk) removeLateSlot() {
	w.byRegistrars(func(int) election.Entry { return w.roll() })
	slot := max(0, slices.Max(w.listed())-1)
	w.byRegistrars(func(i int) election.Entry { return &election.Removal{Registrar: i, Slot: slot} })
	if w.oneIn(2) {
		w.offer(w.State.Proposal().Amend())
		w.claim(slot)
	}
}

// byRegistrars offers an entry from nearly every registrar.
func (w *Walk) byRegistrars(entry func(registrar int) election.Entry) {
	for i := range w.Registrars {
		if !w.oneIn(8) {
			w.offer(entry(i))
		}
	}
}

// listed returns the length of each registrar's list.
func (w *Walk) listed() []int {
	lengths := make([]int, len(w.Registrars))
	for _, n := range w.State.Notices(0) {
		if roll, ok := n.Entry.(*election.Roll); ok {
			lengths[roll.Registrar] += roll.Keys.Rows
		}
	}
	return lengths
}

func (w *Walk) slot() int { return w.IntN(slices.Max(w.listed()) + 2) }

// roll returns more rows for the shortest list. One may have another class, or no valid key.
func (w *Walk) roll() *election.Roll {
	lengths := w.listed()
	first, n := slices.Min(lengths), slices.Max(lengths)-slices.Min(lengths)
	if n == 0 || w.oneIn(8) {
		n = w.IntN(9)
	}
	roll := w.NewRoll(slices.Index(lengths, first), first, n)
	if rows, size := w.Read(roll.Keys), roll.Keys.RowSize; n > 0 && w.oneIn(4) {
		rows[(1+w.IntN(n))*size-1] ^= pick[byte](w, 1, 2, 0x80)
		roll.Keys = w.Write(size, rows)
	}
	return roll
}

// codes returns a slot's codes, which are nearly always the current ones.
func (w *Walk) codes(slot int) []election.Code {
	codes := w.Codes(slot)
	for i, version := range w.State.Slot(slot).Versions {
		codes[i].Version = version
	}
	if w.oneIn(10) {
		codes[0].Version ^= 1
	}
	return codes
}

func (w *Walk) reissue(registrar, slot int) {
	code := w.codes(slot)[registrar]
	code.Version++
	key := w.CodeKeys([]election.Code{code})[0]
	w.offer(&election.Reissue{Registrar: registrar, Slot: slot, Version: code.Version, Key: pick(w, key, key, key, group.Element{})})
}

func (w *Walk) voter(slot int) Voter {
	if _, ok := w.voters[slot]; !ok {
		voters, err := w.honest.issue([]int{slot})
		w.check(err)
		w.voters[slot] = voters[0]
	}
	return w.voters[slot]
}

func (w *Walk) claim(slot int) {
	var terms election.ClaimTerms
	if w.Rules().ClaimsNameChanges {
		terms.Changes = max(0, w.ClaimTerms(w.ClassOf(slot).Index).Changes+pick(w, 0, 0, 0, 0, 0, 0, -1, 1))
	}
	if w.Rules().DatedClaims && w.oneIn(2) {
		terms.Deadline = pick(w, w.Closes, w.State.Summary().Deadline, w.State.Summary().Deadline)
	}
	codes := w.codes(slot)
	if w.Rules().DatedClaims && w.oneIn(20) || w.HasStamps() && w.clock != 0 && !w.oneIn(4) {
		terms.Stamp = w.stamp(codes)
	}
	claim, err := w.honest.State.Keys().Class(codes[0].Class).NewClaim(codes, w.voter(slot).Claim.Blinded, terms)
	w.check(err)
	w.offer(claim)
}

// ballot offers a voter's ballot, which always has the same marks. Some are spoiled.
func (w *Walk) ballot(slot int) {
	if w.State.Slot(slot).Claim == 0 && !w.forging {
		return
	}
	v := w.voter(slot)
	paper, ok := w.papers[election.Hash(v.Credential)]
	if !ok {
		marks := make(count.Marks, len(w.Contests))
		for i, contest := range w.Contests {
			options := min(contest.Counting().Options(), 6)
			for _, option := range w.Perm(options)[:w.IntN(1+min(options, contest.Counting().MaxMarks()))] {
				marks[i] = append(marks[i], option+1)
			}
		}
		paper = vote{v.Claim.Class, w.PackFor(w.ClassOf(slot), marks)}
		if w.oneIn(10) {
			paper.payloads[0][0] = 0xff
		}
		w.papers[election.Hash(v.Credential)] = paper
	}
	w.offer(w.honest.NewBallot(v, paper.payloads, group.RandomScalar()))
}

// corrections returns the Correct entries so far.
func (w *Walk) corrections() (entries []election.Entry) {
	for _, n := range w.State.Notices(0) {
		if n.Entry.Kind() == election.KindCorrect {
			entries = append(entries, n.Entry)
		}
	}
	return entries
}

func (w *Walk) correction() *election.Correct {
	name := pick(w, "Bo", "b-O", "Bø", "BØ", "candidate1", "Candidate 2", "UNO", "?", "😀")
	edge := pick(w, "", " ", "\u00a0\u3000", "\u200b", "\ufeff", "a\nb", "\u0085", "\x7f", "\u2028",
		"\ufffd", "\xff", "\xed\xa0\x80", strings.Repeat("é", 250), strings.Repeat("é", 250)+"a", strings.Repeat("a", 20_000), strings.Repeat("a", 20_001))
	return &election.Correct{
		Number:   len(w.corrections()) + 1,
		Place:    election.Place{Contest: pick(w, 0, 0, 0, 1, 2, election.WholeElection), Candidate: w.IntN(3), Long: w.oneIn(4)},
		Language: pick(w, "", "", "", "", "es", "es", "en", "constructor"),
		Text:     pick(w, name, name, edge),
	}
}

// change offers a withdrawal or correction, often after the registrars' consent.
func (w *Walk) change(entry election.Entry) {
	if hash := w.ChangeHash(entry, w.corrections()); !w.oneIn(3) {
		w.byRegistrars(func(i int) election.Entry { return &election.Consent{Registrar: i, Change: hash} })
	}
	w.offer(entry)
}
