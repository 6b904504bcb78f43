package record

import "hustings/internal/election"

// Status is one replica's answer to GET /status. Nothing proves it.
type Status struct {
	Election election.Hash `json:"election"`
	Title    string        `json:"title"`
	Suite    string        `json:"suite"`
	Opens    int64         `json:"opens"`

	// Replica is who answers. Until it has Joined, what it says may be out of date.
	Replica election.Party `json:"replica"`
	Joined  bool           `json:"joined"`
	// Leader is the number, from 1, of the replica that leads in Term, or 0.
	Leader int    `json:"leader"`
	Term   uint64 `json:"term"`
	// Unchecked counts the entries from other replicas that it has yet to check itself.
	Unchecked int64 `json:"unchecked"`

	election.Summary
	// Signed is the size of the latest checkpoint.
	Signed   int64           `json:"signed"`
	Replicas []ReplicaStatus `json:"replicas"`
	Mixers   []MixerStatus   `json:"mixers"`
	// Turnout is what this replica saw at some moments of the poll, oldest first.
	Turnout []Turnout `json:"turnout"`

	// Waiting is a sentence on what must happen next, and WaitingFor lists the
	// parties, if any, who must act for that.
	Waiting    string          `json:"waiting"`
	WaitingFor []election.Owed `json:"waiting_for"`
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

// MixerStatus is how far a mixer has come, as the record shows it.
type MixerStatus struct {
	Party    election.Party `json:"party"`
	Name     string         `json:"name"`
	Stage    MixerStage     `json:"stage"`
	Attempts int            `json:"attempts"`
	// Rejected says what was wrong with each of its entries that was set aside.
	Rejected []string `json:"rejected,omitempty"`
}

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
	// Receipt is the text of the receipt for the slot's claim, if it has one.
	Receipt string `json:"receipt,omitempty"`
}
