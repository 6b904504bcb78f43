package boardapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/relay"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
)

const (
	maxStatusSize = 16 << 20
	statusTimeout = 3 * time.Second
)

// Status is one replica's answer to GET /status. Nothing proves it.
type Status struct {
	Election election.Hash `json:"election"`
	Title    string        `json:"title"`
	Suite    string        `json:"suite"`
	Opens    int64         `json:"opens"`

	// Replica is who answers. Until it has Joined, what it says may be out of date.
	Replica election.Party `json:"replica"`
	Joined  bool           `json:"joined"`
	// Leader is the number, from 1, of the replica that leads the present View. It is 0 while this replica sees no blocks commit.
	Leader int    `json:"leader"`
	View   uint64 `json:"view"`
	// Unchecked counts the entries from other replicas that it has yet to check itself.
	Unchecked int64 `json:"unchecked"`

	election.Summary
	// Signed is the size of the latest checkpoint.
	Signed   int64           `json:"signed"`
	Replicas []ReplicaStatus `json:"replicas"`
	// Issuers and Intakes are empty after the close.
	Issuers []NodeStatus  `json:"issuers"`
	Intakes []NodeStatus  `json:"intakes"`
	Mixers  []MixerStatus `json:"mixers"`
	// Codes holds each registrar's word on how many codes it has sent. Version 1 has none.
	Codes []election.Delivery `json:"codes,omitempty"`
	// CanVote says that the poll is open, and that any member could finish voting now. If the poll is open
	// and that is not so, Outage lists what too few work of: "board", "mixers", "issuers", "intakes", "hosts", "sign-in", "test-votes" or "version".
	CanVote bool     `json:"can_vote"`
	Outage  []string `json:"outage,omitempty"`
	// StillCasting says that ballots are being saved despite the outage, as they are in an overload.
	StillCasting bool `json:"still_casting,omitempty"`
	// HeldOpen says that the closing time has passed, and that an outage keeps the poll open. HeldFor says how.
	HeldOpen bool `json:"held_open"`
	HeldFor  Hold `json:"held_for,omitempty"`
	record.Closing
	// Schedule has the poll's times. In version 6 its closing time is this replica's own, and may be later than the Deadline.
	Schedule election.Schedule `json:"schedule"`
	// Postponements lists the moves of the closing time that breaks in voting have caused, from version 7 on.
	Postponements []Postponement `json:"postponements,omitempty"`
	// Troubles names the peers that fail to supply this replica with bulk data.
	Troubles []relay.Trouble `json:"troubles,omitempty"`
	// Turnout is what this replica saw at some moments of the poll, oldest first.
	Turnout []Turnout `json:"turnout"`
	// Classes has the turnout of each class, from the opening on.
	Classes []count.Turnout `json:"classes,omitempty"`
	// StampedClaims counts the claims after a last call, by the issuer that stamped them.
	StampedClaims []int `json:"stamped_claims,omitempty"`
	// ThinBoxes is empty outside the poll.
	ThinBoxes []election.ThinBox `json:"thin_boxes,omitempty"`
	// Abridged says that Classes and ThinBoxes are too long for a status that is asked for so often. WholeStatusPath has them.
	Abridged bool `json:"abridged,omitempty"`

	// Waiting is a sentence on what must happen next, and WaitingFor lists the
	// parties, if any, who must act for that.
	Waiting    string          `json:"waiting"`
	WaitingFor []election.Owed `json:"waiting_for"`
	// CountRests says that the ballots are shuffled, and stay sealed for the paper ballots or until the manifest's time. That is no fault.
	CountRests bool `json:"count_rests,omitempty"`
	// PapersBy is when this replica gives up the paper ballots that are still owed, and EndBy is when it ends a poll that is still open. Each is 0 for never.
	PapersBy int64 `json:"papers_by,omitempty"`
	EndBy    int64 `json:"end_by,omitempty"`
}

// A Postponement moved the closing time to Deadline, because of a break between From and Until. All three are in seconds.
type Postponement struct {
	Deadline int64  `json:"deadline"`
	Cause    string `json:"cause"`
	From     int64  `json:"from"`
	Until    int64  `json:"until"`
}

func (p Postponement) String() string {
	utc := func(second int64) string { return time.Unix(second, 0).UTC().Format(time.DateTime + " UTC") }
	return fmt.Sprintf("to %s, because %s from %s to %s", utc(p.Deadline), p.Cause, utc(p.From), utc(p.Until))
}

// Hold is a reason why a poll is still open after its closing time.
type Hold string

// The reasons, in the order in which they follow one another.
const (
	HeldForOutage  Hold = "outage"  // some or all members cannot vote now
	HeldForGrace   Hold = "grace"   // in version 6, members can vote again, and get time for that
	HeldForBacklog Hold = "backlog" // the grace period is over, and members who were waiting are still being served
)

// AskClosing returns the median of the times that the replicas give. It fails only if none answers.
func AskClosing(ctx context.Context, replicas []remote.Peer) (record.Closing, error) {
	statuses, errs := parallel.Map(replicas, func(replica remote.Peer) (*Status, error) { return AskStatus(ctx, replica, statusTimeout) })
	if !slices.Contains(errs, nil) {
		return record.Closing{}, errors.Join(append([]error{errors.New("no replica answers")}, errs...)...)
	}
	median := func(of func(*Status) int64) int64 {
		var times []int64
		for _, s := range statuses {
			if s != nil && of(s) > 0 {
				times = append(times, of(s))
			}
		}
		slices.Sort(times)
		if times == nil {
			return 0
		}
		return times[len(times)/2]
	}
	return record.Closing{LastCallAt: median(func(s *Status) int64 { return s.LastCallAt }), ClosedAt: median(func(s *Status) int64 { return s.ClosedAt })}, nil
}

// ReplicaStatus is what the answering replica knows of another, or of itself.
type ReplicaStatus struct {
	Party election.Party `json:"party"`
	Name  string         `json:"name"`
	// Up says that it has joined and can be heard.
	Up bool `json:"up"`
	// Signed is the size of the last log that it signed.
	Signed int64 `json:"signed"`
}

// NodeStatus is what the answering replica hears from an issuer, intake node or mixer.
type NodeStatus struct {
	Party election.Party `json:"party"`
	Name  string         `json:"name"`
	// Up says that voters can use it. If they cannot, Problem says why.
	Up      bool   `json:"up"`
	Problem string `json:"problem,omitempty"`
}

// MixerStatus is how far a mixer has come, as the record shows it.
type MixerStatus struct {
	NodeStatus
	Stage    MixerStage `json:"stage"`
	Attempts int        `json:"attempts"`
	// Activity and Progress are the mixer's own word during the mix: the Stage and
	// Progress of its MixerReport, or Unreachable.
	Activity string  `json:"activity,omitempty"`
	Progress float64 `json:"progress"`
	// Rejected says what was wrong with each of its entries that was set aside.
	Rejected []string `json:"rejected,omitempty"`
	// Troubles is the mixer's own word on the peers that fail to supply it.
	Troubles []relay.Trouble `json:"troubles,omitempty"`
}

// Unreachable is the activity of a mixer that does not answer.
const Unreachable = "unreachable"

// MixerStage is a step of a mixer's work.
type MixerStage string

// The stages, in order.
const (
	StageWaiting    MixerStage = "waiting"
	StageShuffling  MixerStage = "shuffling"
	StageChecking   MixerStage = "checking" // its shuffle is on the board, and not yet verified
	StageShuffled   MixerStage = "shuffled"
	StageDecrypting MixerStage = "decrypting"
	StageDecrypted  MixerStage = "decrypted"
)

// Turnout is the number of claims and ballots at a time, in seconds since 1970.
type Turnout struct {
	Time    int64 `json:"time"`
	Claims  int   `json:"claims"`
	Ballots int   `json:"ballots"`
}

// SlotStatus is the answer to GET /slot/N. Only Receipt proves anything.
type SlotStatus struct {
	OnRoll bool `json:"on_roll"`
	Struck bool `json:"struck"`
	// Versions holds the version of each registrar's current code.
	Versions []int `json:"versions"`
	// CodeKey is the key of the first registrar's current code. Only a club gives it.
	CodeKey []byte `json:"code_key,omitempty"`
	// FewBallots is the number of ballots in the emptiest box of the slot's class, if that box is thin.
	FewBallots *int `json:"few_ballots,omitempty"`
	// Claimed is a front's word that the slot has a claim.
	Claimed bool `json:"claimed,omitempty"`
	// Class is the index of the slot's class, which only a front gives.
	Class int `json:"class,omitempty"`
	// Receipt is the text of the receipt for the slot's claim, if it has one.
	Receipt string `json:"receipt,omitempty"`
}

// WholeStatusPath is where a replica gives its status, however many classes there are.
const WholeStatusPath = "/status/whole"

// AskStatus returns one replica's status, which may be abridged.
func AskStatus(ctx context.Context, replica remote.Peer, timeout time.Duration) (*Status, error) {
	return askStatusAt(ctx, replica, "/status", timeout)
}

func askStatusAt(ctx context.Context, replica remote.Peer, path string, timeout time.Duration) (*Status, error) {
	s := new(Status)
	if err := remote.CallJSON(ctx, replica, path, maxStatusSize, timeout, s); err != nil {
		return nil, err
	}
	if s.Replica.Role != election.Board {
		return nil, fmt.Errorf("%s is not a replica of the board", replica.URL)
	}
	return s, nil
}

// BestStatus asks replicas all at once, and returns the whole answer of the one that
// has come furthest, as long as a second replica agrees with it.
func BestStatus(ctx context.Context, replicas []remote.Peer) (*Status, error) {
	best, errs := survey[Status]{
		ask: func(ctx context.Context, replica remote.Peer) (*Status, error) {
			s, err := AskStatus(ctx, replica, statusTimeout)
			if err == nil && s.Abridged {
				return askStatusAt(ctx, replica, WholeStatusPath, statusTimeout)
			}
			return s, err
		},
		compare: func(a, b *Status) int { return cmp.Compare(a.progress(), b.progress()) },
		same:    (*Status).agrees,
	}.best(ctx, replicas)
	if best == nil {
		return nil, errors.Join(append([]error{errors.New("no replica answers")}, errs...)...)
	}
	return best, nil
}

// CanCast returns nil if any replica says that a ballot could be saved now, and otherwise
// their reasons. While none says so, they also hold an open poll open.
func (c *Client) CanCast(ctx context.Context) error {
	good, failed := hedge.Gather(ctx, c.pool, hedge.Plan{Need: 1, Impatient: true}, func(i int) ([]byte, error) {
		return remote.Call(ctx, c.replicas[i].Client, c.replicas[i].URL+"/can-cast", nil, record.MaxReceiptSize, remote.ReadTimeout)
	})
	if len(good) > 0 {
		return nil
	}
	return cmp.Or(errors.Join(slices.Collect(maps.Values(failed))...), context.Cause(ctx))
}

// ThinBoxes returns one replica's word on which boxes are thin.
func (c *Client) ThinBoxes(ctx context.Context) ([]election.ThinBox, error) {
	path := "/status"
	if c.e.Rules().Constituencies {
		path = WholeStatusPath
	}
	return Get(ctx, c, path, maxStatusSize, func(data []byte) ([]election.ThinBox, error) {
		var status Status
		if err := json.Unmarshal(data, &status); err != nil {
			return nil, err
		}
		if !status.Joined {
			return nil, errors.New("the replica has not joined the others")
		}
		return status.ThinBoxes, nil
	})
}

// progress puts every replica that has joined ahead of every one that has not.
func (s *Status) progress() int64 {
	size := min(max(s.Size, 0), math.MaxUint32)
	if s.Joined {
		size += math.MaxUint32 + 1
	}
	return size
}

// agrees reports whether two statuses say the same of what the parties' commands act on.
func (s *Status) agrees(other *Status) bool {
	return s.Phase == other.Phase && s.Deadline == other.Deadline && s.Ended == other.Ended &&
		s.Members == other.Members && s.Disputed == other.Disputed && s.Excess == other.Excess && (s.Outage == nil) == (other.Outage == nil) &&
		(s.Phase != election.Setup || !s.Joined || !other.Joined || slices.Equal(s.WaitingFor, other.WaitingFor))
}

// WriteText writes the status for people.
func (s *Status) WriteText(w io.Writer) error {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\n", s.Title)
	if s.Suite != election.Production {
		fmt.Fprintf(table, "INSECURE: the suite is %s\n", s.Suite)
	}
	fmt.Fprintf(table, "election\t%s\nphase\t%s, according to %s\n", s.Election, s.Phase, s.Replica)
	if s.CanVote {
		fmt.Fprintf(table, "voting\tmembers can vote now\n")
	} else if s.StillCasting {
		fmt.Fprintf(table, "voting\tSOME MEMBERS CANNOT VOTE NOW, though ballots are still being saved\n")
	} else if slices.Equal(s.Outage, []string{"sign-in"}) {
		fmt.Fprintf(table, "voting\tMEMBERS WHO HAVE NOT SIGNED IN CANNOT VOTE NOW\n")
	} else if slices.Equal(s.Outage, []string{"hosts"}) {
		fmt.Fprintf(table, "voting\tSOME OR ALL MEMBERS FIND NO VOTING PAGE NOW\n")
	} else if slices.Equal(s.Outage, []string{"test-votes"}) {
		fmt.Fprintf(table, "voting\tTEST VOTES FAIL, so some or all members cannot vote now\n")
	} else if s.Outage != nil {
		fmt.Fprintf(table, "voting\tNO MEMBER CAN VOTE NOW\n")
	}
	for _, p := range s.Postponements {
		fmt.Fprintf(table, "extended\t%s\n", p)
	}
	fmt.Fprintf(table, "turnout\t%d members, %d claims, %d ballots\n\n", s.Members, s.Claims, s.Ballots)
	for i, d := range s.Codes {
		if s.Phase < election.Mixing {
			fmt.Fprintf(table, "%s\t\t%d codes sent, %d unsent\n", election.Party{Role: election.Registrar, Index: i}, d.Sent, d.Unsent)
		}
	}
	for _, r := range s.Replicas {
		state := "up"
		if !r.Up {
			state = "DOWN or not joined"
		}
		fmt.Fprintf(table, "%s\t%s\t%s, signed %d entries\n", r.Party, r.Name, state, r.Signed)
	}
	for _, n := range slices.Concat(s.Issuers, s.Intakes) {
		n.writeLine(table)
	}
	for _, m := range s.Mixers {
		state := string(m.Stage)
		if m.Progress > 0 {
			state += fmt.Sprintf(" (%s, %.0f%%)", m.Activity, 100*m.Progress)
		} else if m.Activity == Unreachable {
			state += " (UNREACHABLE)"
		}
		if s.Phase >= election.Mixing {
			fmt.Fprintf(table, "%s\t%s\t%s\n", m.Party, m.Name, strings.Join(append([]string{state}, m.Rejected...), "; "))
		} else {
			m.writeLine(table)
		}
	}
	writeTroubles(table, s.Replica, s.Troubles)
	for _, m := range s.Mixers {
		writeTroubles(table, m.Party, m.Troubles)
	}
	fmt.Fprintf(table, "\n%s\n", s.Waiting)
	for _, owed := range s.WaitingFor {
		fmt.Fprintf(table, "  %s\n", owed)
	}
	for _, warning := range election.ThinWarnings(s.ThinBoxes) {
		fmt.Fprintf(table, "\n%s\n", warning)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(w, record.Printable(text.String()))
	return err
}

func (n NodeStatus) writeLine(w io.Writer) {
	state := "up"
	if !n.Up {
		state = "DOWN: " + strings.Join(strings.Fields(n.Problem), " ")
	}
	fmt.Fprintf(w, "%s\t%s\t%s\n", n.Party, n.Name, state)
}

func writeTroubles(w io.Writer, reader election.Party, troubles []relay.Trouble) {
	for _, t := range troubles {
		fmt.Fprintf(w, "%s cannot fetch from %s\n", reader, strings.Join(strings.Fields(t.String()), " "))
	}
}
