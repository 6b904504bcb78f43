package registrar

// State is where a member stands.
type State string

// The states of a member.
const (
	// Unpublished is a slot that some registrar has yet to publish, or the officer to admit.
	Unpublished State = "unpublished"
	// Held is a member whose code must not go out until the board shows a strike or a replacement.
	Held State = "held"
	// Waiting is a member whose current code has not gone out.
	Waiting State = "waiting"
	// Mailed says that the mail server took the current code.
	Mailed State = "mailed"
	// Printed says that the current code is in a file of letters.
	Printed State = "printed"
	// Exported says that the current code is in a mail-merge file.
	Exported State = "exported"
	// Failed says that the address is dead, that its mail bounced or is delayed, or that the mail server never answered.
	Failed State = "failed"
	// Claimed is a member who has used their codes.
	Claimed State = "claimed"
	// Striking is a member whom this registrar has asked to strike from the approved roll, and has not listed since.
	// Their codes work until the other registrars and the officer agree.
	Striking State = "striking"
	// Struck is a member who was struck off the roll, or whose class is disputed.
	Struck State = "struck"
)

// States lists the states, in the order in which members pass through them.
var States = []State{Unpublished, Held, Waiting, Failed, Mailed, Printed, Exported, Claimed, Striking, Struck}

// Undelivered reports whether a member in this state still needs a code.
func (s State) Undelivered() bool {
	return s == Unpublished || s == Held || s == Waiting || s == Failed
}

// CanVote reports whether a member in this state has a use for a code.
func (s State) CanVote() bool {
	return s != Unpublished && s != Held && s != Claimed && s != Struck
}

// IsMailedUnasked reports whether such a member belongs in a mailing to everyone. One who is being struck must be named.
func (s State) IsMailedUnasked() bool { return s.CanVote() && s != Striking }
