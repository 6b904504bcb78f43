// Package sizetest gives the benchmarks named BenchmarkSize a poll of millions, and measures the one role that each
// takes through it. Memory is the whole process's, so run each alone:
//
//	go test ./internal/party/board -run '^$' -bench Size -benchtime 1x -timeout 0 -roll 60000000
package sizetest

import (
	"crypto/rand"
	"flag"
	"iter"
	"slices"
	"testing"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/replay"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/parallel"
)

var (
	members = flag.Int("roll", 600_000, "the members in BenchmarkSize")
	turnout = flag.Float64("turnout", 0.25, "the share of them who vote")
)

// votersAtOnce is how many voters' entries come together.
const votersAtOnce = 1 << 13

// A Poll is open, and has two registrars. Its Entries are those of the set-up, and its State knows only the keys.
type Poll struct {
	*electiontest.Poll
	Members, Voters int

	b *testing.B
	// proved says that keys and proofs are real. Otherwise they are random bytes, for a role that does not check them.
	proved bool
}

// New returns a poll whose claims and ballots only parse. It stores the roll in the chunk folder of dir.
func New(b *testing.B, dir string) *Poll { return open(b, dir, false) }

// NewProved is New for a poll whose entries all hold, in the test suite.
func NewProved(b *testing.B, dir string) *Poll { return open(b, dir, true) }

func open(b *testing.B, dir string, proved bool) *Poll {
	go node.TuneCollector(b.Context())
	p := &Poll{
		Poll:    electiontest.New(b, electiontest.Config{Issuers: 1, Edit: func(m *election.Manifest) { m.MemberLimit = *members }}),
		Members: *members, Voters: int(*turnout * float64(*members)), b: b, proved: proved,
	}
	p.Post(&election.Start{})
	p.PostKeys()
	store, err := chunk.OpenStore(dir)
	p.Check(err)
	whole := replay.Applier{State: p.Branch(b).State, Chunks: store}
	post := func(entry election.Entry) {
		raw := p.Sign(entry)
		p.Entries = append(p.Entries, raw)
		outcome, err := whole.Apply(b.Context(), p.Vouch(raw))
		if err != nil || outcome.Refusal != nil {
			b.Fatal(err, outcome.Refusal)
		}
	}
	for registrar := range p.Registrars {
		post(&election.Roll{Registrar: registrar, Keys: p.writeRoll(store, registrar)})
	}
	post(whole.State.Proposal().Approve())
	post(&election.Open{})
	return p
}

// Check fails the benchmark on an error.
func (p *Poll) Check(err error) {
	p.b.Helper()
	if err != nil {
		p.b.Fatal(err)
	}
}

// CheckRestored fails the benchmark unless a restart has brought back all the voters but the last few, which were not yet sealed.
func (p *Poll) CheckRestored(voters int) {
	if voters < p.Voters-votersAtOnce {
		p.b.Fatalf("the restart brought back %d of %d voters", voters, p.Voters)
	}
}

// Identity returns that of a role's first party. Nothing listens at the addresses that it knows.
func (p *Poll) Identity(role election.Role) *node.Identity {
	network := &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{}}
	for _, role := range []election.Role{election.Board, election.Mixer} {
		for i := range p.Cards(role) {
			network.Nodes[election.Party{Role: role, Index: i}] = addressbook.Address{Peer: "127.0.0.1:0"}
		}
	}
	id, err := identity.New(p.Election, network, p.Key(role, 0), role)
	p.Check(err)
	return id
}

func (p *Poll) writeRoll(store *chunk.Store, registrar int) election.Blob {
	blob := election.Blob{Rows: p.Members, RowSize: p.RollRowSize()}
	hashes := make([]election.Hash, blob.Chunks())
	p.Check(parallel.Ranges(blob.Rows, blob.ChunkRows(), func(lo, hi int) (err error) {
		hashes[lo/blob.ChunkRows()], err = store.Put(p.rows(registrar, lo, hi))
		return err
	}))
	blob, err := chunk.WriteIndex(store.Put, blob.Rows, blob.RowSize, hashes)
	p.Check(err)
	return blob
}

func (p *Poll) rows(registrar, lo, hi int) []byte {
	if !p.proved {
		rows := make([]byte, (hi-lo)*p.RollRowSize())
		rand.Read(rows)
		return rows
	}
	var codes []election.Code
	for slot := lo; slot < hi; slot++ {
		codes = append(codes, p.Codes(slot)[registrar])
	}
	return p.RollRows(codes)
}

// Log gives the set-up's entries, and then all the claims and ballots, some at a time. Each part comes with the size of the log after it.
func (p *Poll) Log() iter.Seq2[int64, [][]byte] {
	return func(yield func(int64, [][]byte) bool) {
		more := yield(int64(len(p.Entries)), p.Entries)
		for first := 0; more && first < p.Voters; first += votersAtOnce {
			voters := min(votersAtOnce, p.Voters-first)
			entries := make([][]byte, 2*voters)
			parallel.Do(voters, 512, func(lo, hi int) {
				for i, entry := range p.votes(first+lo, first+hi) {
					entries[2*lo+i] = p.Encode(entry)
				}
			})
			more = yield(int64(len(p.Entries)+2*(first+voters)), entries)
		}
	}
}

// votes returns a claim and a ballot for each of some voters, whose slots lie all over the roll.
func (p *Poll) votes(lo, hi int) (entries []election.Entry) {
	const prime = 2_654_435_761
	var slots []int
	for voter := lo; voter < hi; voter++ {
		slots = append(slots, voter*prime%p.Members)
	}
	if p.proved {
		return p.NewVotes(slots, p.Pack(count.Marks{{1}, {1}, {count.For}}))
	}
	for _, slot := range slots {
		ballot := new(election.Ballot)
		rand.Read(ballot.Credential[:])
		ballot.Ciphertext = slices.Repeat(ballot.Credential[:], p.CiphertextSize()/len(ballot.Credential))
		entries = append(entries, &election.Claim{Slot: slot, Versions: make([]byte, len(p.Registrars))}, ballot)
	}
	return entries
}
