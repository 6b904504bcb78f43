package registrar

import (
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/store"
)

// A notice tells a member that a paper which they may have posted will not count, or may not. It goes with
// the next code that is sent to them, and with every copy of that code. Until then they wait for one.
type notice struct {
	paper letter.Fate
	went  way
	// version is that of the code that it went with, or else the first that can take it.
	version uint8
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
	if n.isDue() || int(n.version) == version {
		return n.paper
	}
	return letter.Kept
}

// after returns the notice as an event leaves it.
func (n notice) after(e store.Event) notice {
	version := uint8(e.Number)
	switch kind := State(e.Kind); {
	case kind == paperCancelled || kind == paperStruck:
		return notice{letter.Cancelled, noWay, version}
	case kind == paperUndecided && n.isDue():
		return notice{n.paper, noWay, version}
	case kind == paperUndecided:
		return notice{letter.Undecided, noWay, version}
	case (kind == bounced || kind == delayed || kind == readdressed) && n.went == byMail:
		n.went = noWay
	case kind == Mailed && n.went == noWay && version >= n.version:
		return notice{n.paper, byMail, version}
	case (kind == Printed || kind == Exported) && n.went == noWay && version >= n.version:
		return notice{n.paper, inFile, version}
	}
	return n
}
