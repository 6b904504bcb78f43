package workload

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"hustings/internal/protocol/election"
)

// Action is what a fault does to its node.
type Action string

// The actions.
const (
	Kill     Action = "kill"     // SIGKILL, then a restart
	Pause    Action = "pause"    // SIGSTOP, then SIGCONT
	Isolate  Action = "isolate"  // cut off from the other servers, but not from voters
	Wipe     Action = "wipe"     // killed, and restarted with an empty data folder
	Rollback Action = "rollback" // killed, and restarted with an older data folder
	Cheat    Action = "cheat"    // a mixer publishes one wrong shuffle or decryption
	Destroy  Action = "destroy"  // killed, and never seen again
	Flood    Action = "flood"    // tied up by stalled requests and slow readers
	Lie      Action = "lie"      // the leader gives followers different entries, and signs both logs
	Censor   Action = "censor"   // the leader keeps its heartbeats, and orders nothing
	Forge    Action = "forge"    // a replica also sends its peers false messages
	Withhold Action = "withhold" // a mixer announces and logs its work, but serves no chunk
	Slow     Action = "slow"     // runs for only a share of the time
	Narrow   Action = "narrow"   // has a narrow link to the other servers
)

// Dishonest reports whether the action needs a replica that misbehaves.
func (a Action) Dishonest() bool { return a == Lie || a == Censor || a == Forge }

// ForMixers reports whether the action needs a mixer that misbehaves.
func (a Action) ForMixers() bool { return a == Cheat || a == Withhold }

var actions = []Action{Kill, Pause, Isolate, Wipe, Rollback, Cheat, Destroy, Flood, Withhold, Slow, Narrow, Lie, Censor, Forge}

// These name whichever replica leads when the fault fires, and a running one that does not.
const (
	Leader   = "board:leader"
	Follower = "board:follower"
)

// Named reports whether the fault's node is known beforehand.
func (f Fault) Named() bool { return f.Node != Leader && f.Node != Follower }

// Fault is one thing that breaks. Its methods assume a valid workload.
type Fault struct {
	At            string   `json:"at"`
	Do            Action   `json:"do"`
	Node          string   `json:"node"`
	ForSeconds    float64  `json:"for_seconds,omitempty"`
	AgeSeconds    *float64 `json:"age_seconds,omitempty"`
	Share         *float64 `json:"share,omitempty"`
	MbitPerSecond *float64 `json:"mbit_s,omitempty"`
}

// Anchor is what a fault's moment is measured from.
type Anchor string

// The anchors. Those of a round lack its number. The last three are the stages of a mixer's own work.
const (
	AfterStart Anchor = "voting+"
	BeforeEnd  Anchor = "close-"
	AfterClose Anchor = "close+"
	InRound    Anchor = "round:+"
	AfterRound Anchor = "round::close+"
	Shuffle    Anchor = "shuffle:"
	Proof      Anchor = "proof:"
	Decrypt    Anchor = "decrypt:"
)

// IsStage reports whether the anchor is a stage of a mixer's work, not a time.
func (a Anchor) IsStage() bool { return a == Shuffle || a == Proof || a == Decrypt }

var momentPattern = regexp.MustCompile(`^(voting\+|close-|close\+|round:([1-9][0-9]{0,5})(?::close)?\+|shuffle:|proof:|decrypt:)([0-9]*\.?[0-9]+)([s%])$`)

// parseMoment returns the anchor, and a number of seconds or a percentage.
func parseMoment(text string) (Anchor, float64, error) {
	parts := momentPattern.FindStringSubmatch(text)
	if parts == nil || Anchor(parts[1]).IsStage() != (parts[4] == "%") {
		return "", 0, fmt.Errorf("at: %.40q is not voting+Ns, close-Ns, close+Ns, round:K+Ns, round:K:close+Ns, shuffle:P%%, proof:P%% or decrypt:P%%", text)
	}
	anchor, most := Anchor(strings.Replace(parts[1], parts[2], "", 1)), float64(maxSeconds)
	if anchor.IsStage() {
		most = 100
	}
	amount, _ := strconv.ParseFloat(parts[3], 64) // Too many digits give infinity, which is out of range.
	return anchor, amount, inRange("at: the number", amount, 0, most)
}

// Anchor returns what the fault's moment is measured from.
func (f Fault) Anchor() Anchor {
	anchor, _, _ := parseMoment(f.At)
	return anchor
}

// Round is the number, from 1, of the round from which the fault's moment is measured, or 0.
func (f Fault) Round() int {
	number, _ := strconv.Atoi(momentPattern.FindStringSubmatch(f.At)[2]) // Any other anchor has no digits.
	return number
}

// FromStart reports whether the fault's time after the start is known beforehand.
func (f Fault) FromStart() bool { return f.Anchor() == AfterStart || f.Anchor() == BeforeEnd }

// Percent is how far through its stage the mixer is when the fault fires.
func (f Fault) Percent() float64 {
	_, percent, _ := parseMoment(f.At)
	return percent
}

// Offset is the time of the fault: after the start of the first segment if it is FromStart,
// and otherwise after its anchor. It can be negative.
func (w *Workload) Offset(f Fault) time.Duration {
	anchor, amount, _ := parseMoment(f.At)
	if anchor == BeforeEnd {
		return w.Duration() - seconds(amount)
	}
	return seconds(amount)
}

// FirstFault is the time of the earliest fault that is timed from the end of the last
// segment. Without such a fault, it is that end.
func (w *Workload) FirstFault() time.Duration {
	first := w.Duration()
	for _, f := range w.Faults {
		if f.Anchor() == BeforeEnd {
			first = min(first, w.Offset(f))
		}
	}
	return first
}

// LeadIn is how long before the first segment the earliest fault fires.
func (w *Workload) LeadIn() time.Duration { return max(0, -w.FirstFault()) }

// LongestLull is a bound on how long the workload itself can keep the log from
// growing: while nobody arrives, while voters think, while faults last, while one is awaited, and in the
// grace periods before the last call and the close.
func (w *Workload) LongestLull() time.Duration {
	latest, lengths := w.Duration(), time.Duration(0)
	for _, f := range w.Faults {
		lengths = min(lengths+f.Length(), seconds(maxSeconds))
		if !f.Anchor().IsStage() {
			latest = max(latest, w.Offset(f))
		}
	}
	return w.LeadIn() + latest + lengths + w.longestThought() + 2*w.Grace()
}

// Recovery is the time within which voting is promised to resume after a repair, or after a replica begins to lie.
const Recovery = 30 * time.Second

// LongestStall is a bound on how long the workload can keep every voter from their receipt.
// A replica's lies excuse nothing, however long they last.
func (w *Workload) LongestStall() time.Duration {
	stall := Recovery
	for _, f := range w.Faults {
		if !f.Do.Dishonest() {
			stall = min(stall+f.Length(), seconds(maxSeconds))
		}
	}
	return stall
}

// Length is the time until the restart, resume or reconnection.
func (f Fault) Length() time.Duration { return seconds(f.ForSeconds) }

// Age is how far a rollback goes back.
func (f Fault) Age() time.Duration {
	if f.AgeSeconds == nil {
		return 0
	}
	return seconds(*f.AgeSeconds)
}

// HitsGroup reports whether the fault hits all of a group's processes at once.
func (f Fault) HitsGroup() bool { return f.role() == Group }

// MayHit reports whether node is the fault's target, or may turn out to be. Only Counts.Victims knows a group's fronts.
func (f Fault) MayHit(node election.Party) bool {
	if f.HitsGroup() && slices.Contains(groupRoles, node.Role) {
		node.Role = Group
	}
	return f.Node == node.String() || !f.Named() && node.Role == election.Board
}

func (f Fault) validate() error {
	anchor, _, err := parseMoment(f.At)
	if err != nil {
		return err
	}
	if !slices.Contains(actions, f.Do) {
		return fmt.Errorf("do: %.40q is not one of %s", f.Do, actions)
	}
	node, err := ParseNode(f.Node)
	switch {
	case f.Named() && err != nil:
		return fmt.Errorf("node: %w, nor %s or %s", err, Leader, Follower)
	case f.HitsGroup() && !slices.Contains(groupActions, f.Do):
		return fmt.Errorf("do: a group takes only one of %s", groupActions)
	case node.Role == Balancer && (f.Do == Isolate || f.Do == Narrow):
		return fmt.Errorf("do: %s is for the traffic between servers, and a balancer carries only that of voters", f.Do)
	case f.Do.ForMixers() && node.Role != election.Mixer:
		return fmt.Errorf("do: only a mixer can %s, and %s is none", f.Do, f.Node)
	case (f.Do == Destroy || f.Do == Flood) && node.Role == election.Mixer:
		return fmt.Errorf("do: %s is for replicas, issuers and intake nodes, and %s is none", f.Do, f.Node)
	case f.Do == Forge && f.role() != election.Board:
		return fmt.Errorf("do: only a replica can forge, and %s is none", f.Node)
	case (f.Do == Lie || f.Do == Censor) && f.Node != Leader:
		return fmt.Errorf("node: only %s can %s", Leader, f.Do)
	case anchor.IsStage() && node.Role != election.Mixer:
		return fmt.Errorf("at: only a mixer reaches %s, and %s is none", f.At, f.Node)
	case f.AgeSeconds != nil && f.Do != Rollback:
		return errors.New("age_seconds: only a rollback has an age")
	case (f.Share != nil) != (f.Do == Slow):
		return errors.New("share: slow needs one, and no other fault has one")
	case (f.MbitPerSecond != nil) != (f.Do == Narrow):
		return errors.New("mbit_s: narrow needs one, and no other fault has one")
	}
	optional := func(field string, value *float64, least, most float64) error {
		if value == nil {
			return nil
		}
		return inRange(field, *value, least, most)
	}
	return cmp.Or(optional("age_seconds", f.AgeSeconds, 0, maxSeconds), optional("share", f.Share, 0.05, 1),
		optional("mbit_s", f.MbitPerSecond, 1, 10_000), inRange("for_seconds", f.ForSeconds, 0, maxSeconds))
}

// role returns the role of the fault's node.
func (f Fault) role() election.Role {
	role, _, _ := strings.Cut(f.Node, ":")
	return election.Role(role)
}
