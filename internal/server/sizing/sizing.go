// Package sizing estimates the memory and disk that each role needs for an election.
//
// What a node stores follows from the formats. Its memory is fitted to the runs in docs/performance.md.
package sizing

import (
	"fmt"
	"strings"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
)

// Poll is what the needs depend on.
type Poll struct {
	Members, Ballots   int64
	Registrars, Mixers int64
	// Ciphertext is the length of the longest ballot's ciphertexts.
	Ciphertext int64
	// Classes is 0 for an election without any.
	Classes int64
}

// Need is the most bytes that one node of a role uses.
type Need struct {
	Role         string
	Memory, Disk int64
}

const gib = 1 << 30

// These are bytes for each ballot.
const (
	// logged is its claim, its own entry without the ciphertexts, and their share of the tree.
	logged = 372
	// proved is its share of one shuffle's proof.
	proved = 6
	// indexed finds its claim and its credential again.
	indexed = 100
	// checked is what a node holds for it, at any width, while it checks a shuffle, and shuffled while it proves one.
	checked, shuffled = 100, 200
)

// Needs lists the roles whose needs grow with the poll.
func (p Poll) Needs() []Need {
	roll := p.Members * p.Registrars * group.ElementSize
	log := p.Ballots * (logged + p.Ciphertext)
	list := p.Ballots * p.Ciphertext
	// Beside the mixers' lists there are the first list, the plaintexts, and scratch files as large as two lists.
	mix := p.Mixers*(list+p.Ballots*proved) + 4*list
	following := gib/2 + p.Members*8 + p.Ballots*indexed
	// The ballots of small boxes wait in memory for the close, in buffers that grow by a quarter.
	counting := following + gib/2 + min(p.Ballots, p.Classes*election.LeastApart)*p.Ciphertext*5/4
	return []Need{
		{Role: "replica", Memory: counting + p.Ballots*checked, Disk: roll + log + mix},
		{Role: "issuer", Memory: following, Disk: roll},
		{Role: "mixer", Memory: counting + p.Ballots*shuffled, Disk: roll + mix + 3*list},
		{Role: "checker", Memory: counting + p.Ballots*checked, Disk: roll + mix},
	}
}

// Table gives the needs in whole GiB, rounded up.
func (p Poll) Table() string {
	var table strings.Builder
	for _, need := range p.Needs() {
		fmt.Fprintf(&table, "  each %-8s %4d GiB of memory %6d GiB of disk\n", need.Role, wholeGiB(need.Memory), wholeGiB(need.Disk))
	}
	return table.String()
}

func wholeGiB(bytes int64) int64 { return (bytes + gib - 1) / gib }
