package registrar

import (
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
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

// lateNotice returns the event for a member who may not have been told what became of their earlier slot.
func (b *Book) lateNotice(slot int, mayHaveNewPaper bool) event.Event {
	if mayHaveNewPaper {
		return b.event(event.PaperMaybeStruck, slot, 0, "")
	}
	return b.event(event.PaperStruck, slot, 0, "")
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
func (s *sending) applyToNotice(e event.Event) {
	switch kind := e.Kind; kind {
	case event.Offered, event.Drafted:
		s.draft = afterNotice
	case event.PaperCancelled, event.PaperStruck, event.PaperMaybeStruck, event.PaperUndecided:
		s.draft = min(s.draft, beforeNotice)
	case event.Mailed, event.Printed, event.Exported:
		if s.draft == beforeNotice || s.draft == unnoted && kind == event.Exported {
			return
		}
	}
	s.notice = s.notice.after(e)
}

// after returns the notice as an event leaves it.
func (n notice) after(e event.Event) notice {
	version := uint8(e.Number)
	switch kind := e.Kind; {
	case kind == event.PaperCancelled || kind == event.PaperStruck:
		return notice{paper: letter.Cancelled, version: version}
	case (kind == event.PaperUndecided || kind == event.PaperMaybeStruck) && n.isDue():
		return notice{paper: n.paper, version: version}
	case kind == event.PaperUndecided || kind == event.PaperMaybeStruck:
		return notice{paper: letter.Undecided, version: version}
	case (kind == event.Bounced || kind == event.Delayed || kind == event.Readdressed) && n.went == byMail:
		n.went = noWay
	case kind == event.Returned && version >= n.version:
		n.isHeeded = true
	case kind == event.Mailed && n.went == noWay && version >= n.version:
		return notice{paper: n.paper, went: byMail, version: version}
	case (kind == event.Printed || kind == event.Exported) && n.went == noWay && version >= n.version:
		return notice{paper: n.paper, went: inFile, version: version}
	}
	return n
}
