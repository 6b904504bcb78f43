package chair

import (
	"time"

	"hustings/audit"
	"hustings/internal/protocol/election"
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

// A Round is one vote of the meeting.
type Round struct {
	// Number counts from 1.
	Number   int
	Contests []election.Contest
	// Omitted names the groups whose issuer and mixer have no part in it.
	Omitted []string
	Stage   Stage
	// Members may vote. Claims counts those who are present, since a device claims by itself.
	Members, Claims, Ballots int
	// ClosesAt is the end of the countdown, once there is one.
	ClosesAt time.Time
	// CanVote is the replicas' word that the round is open, and that any member could vote now.
	CanVote bool
	// Waiting says what holds the round up, if anything does.
	Waiting string
	// Report is this machine's own check of the record. Only a Verified round has one.
	Report *audit.Report
	// Reason says why the round is Void or Wrong.
	Reason string
	// SharesLeft says that a mixer had released a share of the decryption before the round was made void.
	SharesLeft bool
}

// A State is the whole meeting at one moment. It is never changed once it has been published.
type State struct {
	Rounds []Round
	// Lost names the groups that do not answer, and Omitted those that the next round leaves out.
	Lost, Omitted []string
	Adjourned     bool
}
