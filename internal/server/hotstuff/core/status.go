package core

import "golang.org/x/mod/sumdb/tlog"

// The most that a status lists, on a board of MaxReplicas.
const (
	MaxWants = 64
	MaxTrees = recentEnds + MaxReplicas
	MaxProof = 64
)

// A Status is all that one member has to say to another. Mixers talk only to replicas.
//
// Each replaces the last, except that a certificate or proposal is sent once on a stream, and only to one who lacks it.
type Status struct {
	Summary
	// Trees holds the sender's signatures on checkpoints that do not stand yet. A mixer is sent the trees alone.
	Trees []SignedTree
	// Proof shows a mixer that Ask is consistent with From.
	Proof tlog.TreeProof
	// Wants asks the receiver for batches.
	Wants []Ref
	Shown Shown
}

// A Summary is the part of a status that has a fixed size.
type Summary struct {
	Has
	// Stored is the view that the sender has synced, and Votes holds its votes there, by kind.
	Stored uint64
	Votes  [Proposed]Signed
	Leave  Leave
	// Nonces holds the latest that the sender has heard from each replica.
	Nonces [MaxOldReplicas]uint64
	// A Ready replica can lead. One that is Fetching a long log needs its link for that. One that is Urgent needs the mixers.
	Joined, Ready, Fetching, Urgent, Finished bool
	// An Unvouched replica has joined a poll on its operator's word, and has yet to hear the issuers. No other joins on its word.
	Unvouched bool
	// A Calm replica is not Unvouched, and has had nothing to do for a while.
	Calm bool
	// Log is a replica's synced log until an epoch has adopted one, or a mixer's head.
	Log tlog.Tree
	// Ask is a checkpoint that the sender wants signed. From is the head that it last heard from a mixer.
	Ask, From tlog.Tree
}

// Has says what a member can show: the views of its certificates and proposal, and the reach of its standing checkpoint.
type Has struct{ Epoch, View, High, Commit, Proposal, Standing uint64 }

// Shown is what a status shows, since its receiver lacks it.
type Shown struct {
	Began, High, Commit, Timeouts, Standing *Cert
	Proposal                                *Proposal
}

// Signed is a signature on the block with some ID.
type Signed struct {
	Hash      tlog.Hash
	Signature Signature
}

// A SignedTree is a signature on a checkpoint.
type SignedTree struct {
	Tree      tlog.Tree
	Signature Signature
}

// Leave is a replica's request for a new epoch.
type Leave struct {
	Epoch     uint64
	Signature Signature
}

// A Proposal is a block that its leader has signed. Every replica passes it on.
type Proposal struct {
	Block     *Block
	Parent    *Cert
	Signature Signature
}
