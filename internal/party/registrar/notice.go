package registrar

import (
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/store"
)

// A notice tells a member that a paper which they may have posted will not count, or may not. It goes with
// the next code that is sent to them, and with every copy of that code. Until then they wait for one.
// It may have been lost with that code, so later codes repeat it until an envelope shows that they have a new paper.
type notice struct {
	paper letter.Fate
	went  way
	// version is that of the code that it went with, or else the first that can take it.
	version  uint8
	isHeeded bool
}

// paperMaybeStruck is paperStruck for a member who may already have had the new slot's letter, whose paper counts.
const paperMaybeStruck State = "paper-maybe-struck"

// lateNotice returns the event for a member who may not have been told what became of their earlier slot.
func (b *Book) lateNotice(slot int, mayHaveNewPaper bool) store.Event {
	if mayHaveNewPaper {
		return b.event(paperMaybeStruck, slot, 0, "")
	}
	return b.event(paperStruck, slot, 0, "")
}

// A way is how something goes to a member.
type way uint8

const (
	noWay way = iota
	byMail
	inFile
)

func (n notice) isDue() bool { return n.paper != letter.Kept && n.went == noWay }

// with returns what the letter with a version of the code must say.
func (n notice) with(version int) letter.Fate {
	switch {
	case n.isDue() || int(n.version) == version:
		return n.paper
	case n.isHeeded:
		return letter.Kept
	}
	return min(n.paper, letter.Undecided) // The paper that went with the notice still counts.
}

// A draft says when a member's last mail or file was begun.
type draft uint8

const (
	// unnoted is that of an earlier release, which noted no beginning, and whose exports had no notice.
	unnoted draft = iota
	beforeNotice
	afterNotice
)

// applyToNotice keeps from the notice the outcome of any mail or file that did not have it.
func (s *sending) applyToNotice(e store.Event) {
	switch kind := State(e.Kind); kind {
	case offered, drafted:
		s.draft = afterNotice
	case paperCancelled, paperStruck, paperMaybeStruck, paperUndecided:
		s.draft = min(s.draft, beforeNotice)
	case Mailed, Printed, Exported:
		if s.draft == beforeNotice || s.draft == unnoted && kind == Exported {
			return
		}
	}
	s.notice = s.notice.after(e)
}

// after returns the notice as an event leaves it.
func (n notice) after(e store.Event) notice {
	version := uint8(e.Number)
	switch kind := State(e.Kind); {
	case kind == paperCancelled || kind == paperStruck:
		return notice{paper: letter.Cancelled, version: version}
	case (kind == paperUndecided || kind == paperMaybeStruck) && n.isDue():
		return notice{paper: n.paper, version: version}
	case kind == paperUndecided || kind == paperMaybeStruck:
		return notice{paper: letter.Undecided, version: version}
	case (kind == bounced || kind == delayed || kind == readdressed) && n.went == byMail:
		n.went = noWay
	case kind == returned && version >= n.version:
		n.isHeeded = true
	case kind == Mailed && n.went == noWay && version >= n.version:
		return notice{paper: n.paper, went: byMail, version: version}
	case (kind == Printed || kind == Exported) && n.went == noWay && version >= n.version:
		return notice{paper: n.paper, went: inFile, version: version}
	}
	return n
}
