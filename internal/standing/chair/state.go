package chair

import (
	"reflect"
	"slices"
	"time"

	"hustings/audit"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

// A Stage is how far a round has come.
type Stage string

// The stages, in order. A round ends in one of the last three.
const (
	Preparing Stage = "preparing"
	Prepared  Stage = "prepared"
	Open      Stage = "open"
	Counting  Stage = "counting"
	Verified  Stage = "verified"
	Void      Stage = "void"
	// Wrong says that the round's record has failed a check, so that it has no result.
	Wrong Stage = "wrong"
)

// Ended reports whether the stage is a round's last.
func (s Stage) Ended() bool { return s == Verified || s == Void || s == Wrong }

// A Round is one vote of the meeting. Only CanVote and Waiting are anyone's word. The rest is from the logs, as this machine has checked them.
type Round struct {
	// Number counts from 1.
	Number   int                `json:"number"`
	Contests []election.Contest `json:"-"`
	// Omitted names the groups whose issuer and mixer have no part in it.
	Omitted []string `json:"omitted,omitempty"`
	Stage   Stage    `json:"stage"`
	// Put says that it has opened, whatever has happened since.
	Put bool `json:"put"`
	// PutAt is when this process saw it open, and zero if it did not. Prepared rounds can be put in any order.
	PutAt time.Time `json:"-"`
	// Turnout is that of the members who may vote in it. Its claims count those who are present, since a device claims by itself.
	count.Turnout
	// ClosesAt is the end of the countdown, while there is one.
	ClosesAt time.Time `json:"-"`
	// CanVote says that the round is open, and that any member could vote now.
	CanVote bool `json:"can_vote"`
	// Waiting says what holds the round up, if anything does.
	Waiting string `json:"waiting,omitempty"`
	// Thin warns of each box whose ballots are so few that a close could show a vote.
	Thin []string `json:"thin,omitempty"`
	// Report is the check of a Verified round's record, without the ballots.
	Report *audit.Report `json:"-"`
	// Reason says why the round is Void or Wrong.
	Reason string `json:"reason,omitempty"`
	// SharesLeft says that the mixers may have begun to decrypt before the round was made void.
	SharesLeft bool `json:"-"`

	// id is the officer in the round's own election.
	id      *node.Identity
	classes []count.Turnout
	// size is how much of its log has been read, and since is when it came to its stage.
	size  int64
	since time.Time
	// countdowns holds the time of each.
	countdowns []int64
	// filings counts the replicas that say, in the meeting's log, that they have its whole record.
	filings int
	// approval is the entry that puts a Prepared round, and approved says that its log has that.
	// It is not always the meeting's, since any replica may copy the registrars' entries in another order.
	approval *election.Approve
	approved bool
}

func (r Round) has(contests []election.Contest) bool { return reflect.DeepEqual(r.Contests, contests) }

// Election returns the round as an election.
func (r Round) Election() *election.Election { return r.id.Election }

// isFiled reports whether the round is over, even if its record has yet to be checked.
func (r Round) isFiled() bool { return r.filings >= election.Majority(len(r.id.Election.Replicas)) }

// isOver reports whether the round's log takes no more entries. One that is Wrong may still do.
func (r Round) isOver() bool { return r.Stage == Verified || r.Stage == Void || r.isFiled() }

// waits reports whether the round has yet to open.
func (r Round) waits() bool { return (r.Stage == Preparing || r.Stage == Prepared) && !r.isFiled() }

// Electorate returns the turnout of those who may vote in any of some of the round's contests.
func (r Round) Electorate(contests ...election.Contest) (sum count.Turnout) {
	for i, t := range r.classes {
		admits := func(c election.Contest) bool {
			return c.Classes == nil || slices.Contains(c.Classes, r.id.Election.ClassList[i].ID)
		}
		if slices.ContainsFunc(contests, admits) {
			sum.Members, sum.Claims, sum.Ballots = sum.Members+t.Members, sum.Claims+t.Claims, sum.Ballots+t.Ballots
		}
	}
	return sum
}

// A State is the whole meeting at one moment. It is never changed once it has been published.
type State struct {
	// Rounds holds them all, by number.
	Rounds []Round
	// Lost names the groups that do not answer, and Omitted those that the next round leaves out.
	Lost, Omitted []string
	Adjourned     bool

	// size is how much of the meeting's log has been read, and begun says that this has its opening.
	size  int64
	begun bool
	// rolls names the registrars' blobs, as each notice must.
	rolls []election.Hash
}

// Round returns the round with a number, or else one that has no stage.
func (s State) Round(number int) Round {
	if number < 1 || number > len(s.Rounds) {
		return Round{Number: number}
	}
	return s.Rounds[number-1]
}

func (c *Chair) updateRound(number int, change func(*Round)) {
	c.State.Update(func(s State) State {
		s.Rounds = slices.Clone(s.Rounds)
		change(&s.Rounds[number-1])
		return s
	})
}
