package event

import (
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

// A way is how something goes to a member.
type way uint8

// The ways.
const (
	noWay way = iota
	ByMail
	InFile
)

func (n notice) IsDue() bool { return n.paper != letter.Kept && n.went == noWay }

// With returns what the letter with a version of the code must say.
func (n notice) With(version int) letter.Fate {
	switch {
	case n.IsDue() || int(n.version) == version:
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
func (s *Summary) applyToNotice(e Event) {
	switch kind := e.Kind; kind {
	case Offered, Drafted:
		s.draft = afterNotice
	case PaperCancelled, PaperStruck, PaperMaybeStruck, PaperUndecided:
		s.draft = min(s.draft, beforeNotice)
	case Mailed, Printed, Exported:
		if s.draft == beforeNotice || s.draft == unnoted && kind == Exported {
			return
		}
	}
	s.Notice = s.Notice.after(e)
}

// after returns the notice as an event leaves it.
func (n notice) after(e Event) notice {
	version := uint8(e.Number)
	switch kind := e.Kind; {
	case kind == PaperCancelled || kind == PaperStruck:
		return notice{paper: letter.Cancelled, version: version}
	case (kind == PaperUndecided || kind == PaperMaybeStruck) && n.IsDue():
		return notice{paper: n.paper, version: version}
	case kind == PaperUndecided || kind == PaperMaybeStruck:
		return notice{paper: letter.Undecided, version: version}
	case (kind == Bounced || kind == Delayed || kind == Readdressed) && n.went == ByMail:
		n.went = noWay
	case kind == Returned && version >= n.version:
		n.isHeeded = true
	case kind == Mailed && n.went == noWay && version >= n.version:
		return notice{paper: n.paper, went: ByMail, version: version}
	case (kind == Printed || kind == Exported) && n.went == noWay && version >= n.version:
		return notice{paper: n.paper, went: InFile, version: version}
	}
	return n
}
