// Package checklist says how an election stands: where each party is, what it must do next, and what should wake someone.
//
// The officer's set-up server keeps the list until the election starts, and each
// replica from then on. Nothing in it comes with proof.
package checklist

import (
	"context"
	"errors"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
)

const (
	// Path is where a replica serves its List.
	Path = "/checklist"
	// ErasedPath is where a mixer or registrar posts once it has erased its secrets.
	ErasedPath = "/erased"

	maxListSize = 1 << 20
	patience    = 3 * time.Second
)

// List is the answer to GET /checklist.
type List struct {
	Election election.Hash  `json:"election"`
	Phase    election.Phase `json:"phase"`
	Size     int64          `json:"size"`
	Rows     []Row          `json:"parties"`
	Hosts    []Host         `json:"hosts,omitempty"`
	// PapersBy is the status's deadline for the paper ballots, while they are owed.
	PapersBy int64 `json:"papers_by,omitempty"`
}

// Row is one party's line.
type Row struct {
	Party election.Party `json:"party"`
	Name  string         `json:"name"`
	State State          `json:"state"`
	Next  Step           `json:"next,omitempty"`
	// Address is how the party's public URL answers, and Problem says what is wrong with that, its peer address or its node's health.
	Address Answer `json:"address,omitempty"`
	Problem string `json:"problem,omitempty"`
	// Unwell says that its node is needed and runs, but fails its health check. That is usual until the officer's approval.
	Unwell bool `json:"unwell,omitempty"`
	// Expires is the end of a certificate that is Expiring, in seconds since 1970.
	Expires int64 `json:"expires,omitempty"`
	// ClockMS is how far the party's clock is ahead of the median one, if that is known.
	ClockMS *int64 `json:"clock_ms,omitempty"`
	// Codes is a registrar's own count.
	Codes  *election.Delivery `json:"codes,omitempty"`
	Fronts []Front            `json:"fronts,omitempty"`
}

// IsDown reports whether the party's node is needed, and does not work or cannot be reached at one of its addresses.
func (r Row) IsDown() bool {
	return r.State == Down || r.State == Astray || r.Address == Silent && r.Problem != ""
}

func (r Row) isDone() bool { return r.State == Finished || r.State == Erased }

func (r Row) cannotWork() bool { return r.IsDown() || r.Unwell }

func (r Row) lacksAFront() bool {
	return !r.isDone() && slices.ContainsFunc(r.Fronts, func(f Front) bool { return !f.Up })
}

func (r Row) needsCertificate() bool { return r.Address == BadCertificate || r.Address == Expiring }

// State is how far a party has come.
type State string

// The states. Only the set-up server knows the first four.
const (
	Invited   State = "invited"
	Reused    State = "reused"
	Joined    State = "joined"
	Confirmed State = "confirmed"
	Down      State = "down"
	Astray    State = "otherElection"
	Preparing State = "preparing"
	Ready     State = "ready"
	Counting  State = "counting"
	Finished  State = "finished"
	Erased    State = "erased"
)

// Step is what a party must do next.
type Step string

var stepTexts = map[Step]string{}

// step gives a step its name in JSON, and its text for people.
func step(name Step, text string) Step {
	stepTexts[name] = text
	return name
}

// The steps. Only the set-up server knows the first five.
var (
	Join           = step("join", "run 'hustings join' with the invitation")
	Settle         = step("settle", "phone them, then 'hustings officer reinvite'")
	AwaitManifest  = step("awaitManifest", "wait for the manifest")
	MakeManifest   = step("makeManifest", "make the manifest, once every card is in")
	Compare        = step("compare", "compare the fingerprint, and enter it")
	StartNode      = step("startNode", "start the node")
	Rejoin         = step("rejoin", "leave another election's node alone, and use other ports; after a new manifest, move manifest.json and the data folder aside, and join again")
	FixCertificate = step("fixCertificate", "give the node a good certificate")
	StartElection  = step("startElection", "start the election, once every replica is running")
	PostKeys       = step("postKeys", "wait while the node posts its keys")
	ShowBackup     = step("showBackup", "show that the backup restores")
	ConfirmShares  = step("confirmShares", "confirm the shares of the mixers' keys")
	PublishRoll    = step("publishRoll", "publish the roll")
	SendCodes      = step("sendCodes", "'hustings roll send', and 'roll letters'; for sign-in, 'roll serve'")
	Approve        = step("approve", "'hustings officer open', once the others are ready")
	Amend          = step("amend", "'hustings officer amend'")
	KeepRunning    = step("keepRunning", "keep the node running")
	MarkEnvelopes  = step("markEnvelopes", "'hustings paper mark'")
	AttestPapers   = step("attestPapers", "'hustings paper attest', once the papers are keyed")
	PublishPapers  = step("publishPapers", "'hustings officer papers'")
	Direct         = step("direct", "'hustings chair direct', before the ballots are unsealed")
	Declare        = step("declare", "'hustings results'")
	EraseKey       = step("eraseKey", "stop the node, then 'hustings mixer erase'")
	EraseRoll      = step("eraseRoll", "'hustings roll erase', after the time for disputes")
	DestroyKey     = step("destroyKey", "destroy the key and its backup")
	DestroyBackup  = step("destroyBackup", "destroy the backups")
	StopNode       = step("stopNode", "stop the node, once the mixers have erased")
)

// Answer is how a public URL answers.
type Answer string

// The answers.
const (
	GoodCertificate Answer = "good"
	// Expiring is a good certificate that ends before the poll closes.
	Expiring       Answer = "expiring"
	BadCertificate Answer = "badCertificate"
	// PlainText is an answer without TLS, which a card allows only on loopback.
	PlainText Answer = "plain"
	Silent    Answer = "silent"
)

// ReportErased tells every replica that a party has erased its secrets.
func ReportErased(ctx context.Context, id *node.Identity) error {
	_, errs := parallel.Map(id.Peers(election.Board), func(replica remote.Peer) ([]byte, error) {
		return remote.Call(ctx, replica.Client, replica.URL+ErasedPath, []byte{}, 0, patience)
	})
	return errors.Join(errs...)
}

// Strays returns a row for each node that runs another election.
func (p *Prober) Strays(e *election.Election) []Row {
	rows := (&Facts{Election: e, Probes: p.Latest()}).List().Rows
	return slices.DeleteFunc(rows, func(row Row) bool { return row.State != Astray })
}
