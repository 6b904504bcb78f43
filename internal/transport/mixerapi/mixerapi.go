// Package mixerapi is what a mixer tells others of its work, and the client that asks for it.
package mixerapi

import (
	"context"
	"fmt"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/relay"
	"hustings/internal/transport/remote"
)

const maxReportSize = 4 << 20

// Report is a mixer's answer to GET /status. It is not part of the record, and
// nothing proves it. It lets others start on work that the log will soon hold.
type Report struct {
	// Stage is "waiting", "shuffle", "proof", "decrypt" or "done", and Progress
	// how far that is, from 0 to 1.
	Stage    string  `json:"stage"`
	Progress float64 `json:"progress"`
	// Released lists the outputs and proofs that the mixer has published since it
	// started, oldest first. With ?after=SERIAL, it lists only the later ones.
	Released []Release `json:"released"`
	// Halves lists, in the same way, the first halves of outputs that it has stored.
	Halves []Half `json:"halves,omitempty"`
	// Lent lists, in the same way, what it has lent to the other mixers.
	Lent []Loan `json:"lent,omitempty"`
	// Entry is the last signed entry with blobs that the mixer sent to the board.
	Entry []byte `json:"entry,omitempty"`
	// Troubles names the peers that fail to supply the mixer with bulk data.
	Troubles []relay.Trouble `json:"troubles,omitempty"`
	// Serial changes with Released, Halves, Lent and Entry. GET /status?after=SERIAL waits up
	// to 10 s for that.
	Serial uint32 `json:"serial"`
}

// Release names the output of an attempt, and later its proof.
type Release struct {
	// Box is the index of the attempt's box.
	Box     int `json:"box,omitempty"`
	Attempt int `json:"attempt"`
	// Seed, Position and Input are as in the attempt's entry, which may not be in the log yet.
	Seed     []byte        `json:"seed,omitempty"`
	Position int           `json:"position,omitempty"`
	Input    election.Hash `json:"input,omitzero"`
	Output   election.Hash `json:"output"`
	Proof    election.Hash `json:"proof,omitzero"`
}

// Half names the first half of an attempt's output, which has no name yet. The next mixer only fetches it.
type Half struct {
	Box     int           `json:"box,omitempty"`
	Attempt int           `json:"attempt"`
	Index   election.Hash `json:"index"`
}

// Loan names a chunk of a mixer's decryption shares, or last their index, which it serves to the other mixers.
// One at 0 replaces the box's series, and without a Hash it leaves none.
type Loan struct {
	Box  int           `json:"box,omitempty"`
	At   int           `json:"at"`
	Hash election.Hash `json:"hash,omitzero"`
}

// Ask returns a mixer's status.
func Ask(ctx context.Context, mixer remote.Peer, timeout time.Duration) (report Report, err error) {
	err = remote.CallJSON(ctx, mixer, "/status", maxReportSize, timeout, &report)
	return report, err
}

// Watch gives heard a mixer's status whenever its Serial changes, until ctx
// ends. It waits out any failure.
func Watch(ctx context.Context, mixer remote.Peer, heard func(Report)) {
	var serial uint32
	for failures := 0; hedge.Pause(ctx, failures) == nil; failures++ {
		var status Report
		if remote.CallJSON(ctx, mixer, fmt.Sprint("/status?after=", serial), maxReportSize, remote.ReadTimeout, &status) != nil {
			continue
		}
		failures = -1
		if status.Serial != serial {
			serial = status.Serial
			heard(status)
		}
	}
}
