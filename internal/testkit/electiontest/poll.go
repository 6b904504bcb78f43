// Package electiontest holds whole elections in memory, for tests. One Poll
// plays every party with the real cryptography, and no server.
//
//	p := electiontest.New(t, electiontest.Config{})
//	p.Open()
//	p.Vote(count.Marks{{2, 1}, {3}, {count.For}})
//	p.Close()
//	p.Finish()
//
// Each step is built from smaller ones, so that a test can make a party misbehave.
package electiontest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"hustings/internal/crypto/dkg"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/util/parallel"
)

// Config shapes an election. The zero value is a small one on the test suite.
type Config struct {
	// Version is election.Version by default.
	Version int
	// Suite is test-small by default.
	Suite string
	// Contests are by default 2 of 4 by STV, 2 of 3 by approval, and a motion.
	Contests []count.Contest
	// Classes take the slots in turn. ContestClasses lists, by a contest's id, those who may vote in it.
	Classes        []election.ClassSpec
	ContestClasses map[string][]string
	// The defaults are 20 members, 2 registrars, 5 replicas, 3 issuers, 1 intake node and 3 mixers.
	Members, Registrars, Replicas, Issuers, Intakes, Mixers, Custodians int
	// With Chairs at 1, members may leave every motion to the chair.
	Chairs int
	// Edit, if set, changes the manifest before it is fixed.
	Edit func(*election.Manifest)
}

// Poll is an election in progress. Its methods fail the test on any error.
type Poll struct {
	*election.Election
	// State has applied every entry that was posted.
	State *election.State
	// Entries is the log, and Chunks holds its blobs.
	Entries [][]byte
	Chunks  *Chunks
	// Ballots holds the first box's ciphertexts of the posted ballots, in order.
	Ballots []byte
	// Box begins the stack that the methods of the mix work on.
	Box int
	// Parts, if set, is what a cheat takes that stack to hold.
	Parts []shuffle.Part

	t        testing.TB
	cast     []vote
	members  int
	nextSlot int
	keys     map[election.Party]*partykey.Key
	shares   [][]dkg.Scalar // by class, then by issuer
	params   []*shuffle.Params
	// reported is the time of the log's last report.
	reported int64
}

// New makes every party's key and the manifest. The log is empty.
func New(t testing.TB, c Config) *Poll {
	t.Helper()
	p := &Poll{t: t, members: cmp.Or(c.Members, 20), keys: map[election.Party]*partykey.Key{}, Chunks: new(Chunks)}
	cards := func(role election.Role, n int) (cards []election.Card) {
		for i := range n {
			who := election.Party{Role: role, Index: i}
			p.keys[who] = partykey.Generate(who.String())
			cards = append(cards, p.keys[who].Card())
		}
		return cards
	}
	m := election.Manifest{
		Suite: cmp.Or(c.Suite, election.TestSmall), Title: "Test election", Language: "en",
		Contests: contests(c.Contests),
		Opens:    1_800_000_000, Closes: 1_800_003_600, GraceSeconds: 60, MixerDeadlineSeconds: 600,
		Officer:    cards(election.Officer, 1)[0],
		Registrars: cards(election.Registrar, cmp.Or(c.Registrars, 2)),
		Replicas:   cards(election.Board, cmp.Or(c.Replicas, 5)),
		Issuers:    cards(election.Issuer, cmp.Or(c.Issuers, 3)),
		Intakes:    cards(election.Intake, cmp.Or(c.Intakes, 1)),
		Mixers:     cards(election.Mixer, cmp.Or(c.Mixers, 3)),
		Custodians: cards(election.Custodian, c.Custodians),
		Chairs:     cards(election.Chair, c.Chairs),
	}
	m.ClassList = c.Classes
	for i, contest := range m.Contests {
		m.Contests[i].Classes = c.ContestClasses[contest.ID]
		m.Contests[i].ChairDecides = c.Chairs > 0 && contest.Rule == count.Motion
	}
	m.Version = cmp.Or(c.Version, election.Version)
	if m.Rules().Presentation {
		m.TimeZone = "UTC"
	}
	m.ReceiptQuorum, m.IssuerThreshold = election.Majority(len(m.Replicas)), election.Majority(len(m.Issuers))
	if c.Edit != nil {
		c.Edit(&m)
	}
	if m.Rules().IntakeAddresses && m.IntakeAddresses == nil {
		for i := range m.Intakes {
			m.IntakeAddresses = append(m.IntakeAddresses, fmt.Sprintf("https://intake%d.example", i))
		}
	}
	var err error
	p.Election, err = election.New(m)
	p.check(err)
	p.State = election.NewState(p.Election)
	return p
}

func contests(given []count.Contest) (all []election.Contest) {
	if given == nil {
		given = []count.Contest{
			{ID: "board", Rule: count.ScottishSTV, Seats: 2, Candidates: 4},
			{ID: "audit", Rule: count.Approval, Seats: 2, Candidates: 3},
			{ID: "merger", Rule: count.Motion},
		}
	}
	for _, c := range given {
		contest := election.Contest{ID: c.ID, Rule: c.Rule, Title: "Contest " + c.ID, Seats: c.Seats}
		for i := range c.Candidates {
			contest.Candidates = append(contest.Candidates, election.Candidate{Name: fmt.Sprint("Candidate ", i+1)})
		}
		all = append(all, contest)
	}
	return all
}

func (p *Poll) check(errs ...error) {
	p.t.Helper()
	for _, err := range errs {
		if err != nil {
			p.t.Fatal(err)
		}
	}
}

// CiphertextSize is that of the first box, which is the only one unless there are classes.
func (p *Poll) CiphertextSize() int { return p.Boxes[0].CiphertextSize() }

// Key returns a party's key.
func (p *Poll) Key(role election.Role, index int) *partykey.Key {
	return p.keys[election.Party{Role: role, Index: index}]
}

// Sign returns an entry with the signatures that its kind needs.
func (p *Poll) Sign(entry election.Entry) []byte {
	if author, ok := p.Author(entry); ok {
		return p.Election.Sign(entry, p.keys[author].Signing())
	}
	if !entry.Kind().Joint() {
		return p.Encode(entry)
	}
	var endorsements []election.Endorsement
	for i := range p.Replicas {
		endorsements = append(endorsements, p.Endorse(entry, i, p.Key(election.Board, i).Signing()))
	}
	raw, _ := p.Assemble(entry, endorsements)
	return raw
}

// Post signs entries and appends them. The state machine must accept each.
func (p *Poll) Post(entries ...election.Entry) {
	p.t.Helper()
	raw := make([][]byte, len(entries))
	for i, entry := range entries {
		raw[i] = p.Sign(entry)
	}
	p.apply(p.State.Check(raw)...)
}

func (p *Poll) apply(checked ...election.Checked) {
	p.t.Helper()
	for _, c := range checked {
		if refusal := p.State.Apply(c).Refusal; refusal != nil {
			p.t.Fatalf("entry %d is refused: %v", len(p.Entries), refusal)
		}
		p.note(c)
	}
}

// note keeps an entry that the state has applied.
func (p *Poll) note(c election.Checked) {
	p.Entries = append(p.Entries, c.Raw)
	switch entry := c.Entry.(type) {
	case *election.Report:
		p.reported = entry.At
	case *election.Roll:
		p.State.LoadRoll(p.Read(entry.Keys))
	case *election.Ballot:
		if p.Classes[entry.Class].Boxes[0].Index == 0 {
			p.Ballots = append(p.Ballots, entry.Ciphertext[:p.Boxes[0].CiphertextSize()]...)
		}
	}
}

// Branch returns a copy of the poll that goes on by itself, in the test t.
func (p *Poll) Branch(t testing.TB) *Poll {
	b := *p
	b.params = nil
	b.t, b.State, b.Entries, b.Ballots, b.cast = t, election.NewState(p.Election), nil, nil, slices.Clone(p.cast)
	for _, raw := range p.Entries {
		b.apply(p.Vouch(raw))
	}
	return &b
}

// Write stores a blob.
func (p *Poll) Write(rowSize int, data []byte) election.Blob {
	b, err := chunktest.Write(p.Chunks.Put, rowSize, data)
	p.check(err)
	return b
}

// Read returns a copy of a stored blob.
func (p *Poll) Read(b election.Blob) []byte {
	data, err := chunktest.ReadAll(context.Background(), p.Chunks, b)
	p.check(err)
	return data
}

// Open posts everything up to the opening of the poll.
func (p *Poll) Open() {
	p.t.Helper()
	p.Post(&election.Start{})
	p.OpenStarted()
}

// OpenStarted is the rest of Open, after the start entry.
func (p *Poll) OpenStarted() {
	p.t.Helper()
	p.PostKeys()
	p.PostRoll()
	p.Post(p.State.Proposal().Approve(), &election.Open{})
}

// PostKeys posts every entry of the issuers, mixers and custodians that the approval needs.
func (p *Poll) PostKeys() {
	p.t.Helper()
	p.PostIssuerKeys()
	for i := range p.Mixers {
		p.Post(p.NewMixerKey(i, p.MixerSecrets(i)))
		if p.Has(election.KindBackup) {
			p.Post(p.NewBackup(i, p.MixerSecrets(i)))
		}
	}
	if len(p.Custodians) > 0 {
		p.PostEscrows()
	}
}

// PostIssuerKeys posts every issuer's deal and confirmation.
func (p *Poll) PostIssuerKeys() {
	p.t.Helper()
	p.shares = make([][]dkg.Scalar, len(p.Classes))
	if p.MakesKeysTogether() {
		p.PostDeals()
		p.PostPublicShares()
		table, err := p.State.KeyTable()
		p.check(err)
		for i := range p.Issuers {
			p.Post(&election.TableConfirm{Issuer: i, Root: table.Root()})
		}
		return
	}
	for class := range p.Classes {
		for i := range p.Issuers {
			deal, err := p.NewDeal(i, class, p.Key(election.Issuer, i).Secret(p.ID, "test deal"))
			p.check(err)
			p.Post(deal)
		}
		for i := range p.Issuers {
			share, confirm, err := p.OpenDeals(i, class, p.State.Deals(class), p.Key(election.Issuer, i).Box())
			p.check(err)
			p.shares[class] = append(p.shares[class], share)
			p.Post(confirm)
		}
	}
}

// PostDeals posts every issuer's deals for keys that are made together.
func (p *Poll) PostDeals() {
	p.t.Helper()
	for batch := range p.KeyBatches() {
		for i := range p.Issuers {
			deal, err := p.NewBatchDeal(i, batch, p.Key(election.Issuer, i).Secret(p.ID, "test deal"))
			p.check(err)
			p.Post(deal)
		}
	}
}

// PostPublicShares follows PostDeals.
func (p *Poll) PostPublicShares() {
	p.t.Helper()
	p.shares = make([][]dkg.Scalar, len(p.Classes))
	for i := range p.Issuers {
		class := 0
		for batch := range p.KeyBatches() {
			shares, err := p.KeyBatch(batch).Open(i+1, p.State.Deals(batch), p.Key(election.Issuer, i).Box())
			p.check(err)
			p.Post(&election.PublicShares{Issuer: i, Batch: batch, PublicShares: p.KeyBatch(batch).Publish(i+1, shares)})
			for _, share := range shares {
				p.shares[class] = append(p.shares[class], share)
				class++
			}
		}
	}
}

// MixerSecrets returns a mixer's secret key for each element of a ballot.
func (p *Poll) MixerSecrets(mixer int) []group.Scalar {
	return p.Key(election.Mixer, mixer).BallotSecrets(p.Election)
}

// Codes returns a member's voting code from each registrar.
func (p *Poll) Codes(slot int) []election.Code {
	codes, id := make([]election.Code, len(p.Registrars)), p.ID
	if p.IsRound() {
		id = p.Round.Meeting
	}
	for i := range codes {
		secret := sha256.Sum256(fmt.Append(nil, id, i, slot))
		codes[i] = election.Code{Slot: slot, Registrar: i, Class: p.ClassOf(slot).Index, Secret: [election.CodeSecretSize]byte(secret[:])}
	}
	return codes
}

// ClassOf returns the class of a slot. The classes take the slots in turn.
func (p *Poll) ClassOf(slot int) *election.Class { return p.Classes[slot%len(p.Classes)] }

// PostRoll posts every registrar's code keys.
func (p *Poll) PostRoll() {
	p.t.Helper()
	for registrar := range p.Registrars {
		p.Post(p.NewRoll(registrar, 0, p.members))
	}
}

// NewRoll stores a registrar's rows for n slots from first on, and returns their entry.
func (p *Poll) NewRoll(registrar, first, n int) *election.Roll {
	rows := make([]byte, n*p.RollRowSize())
	parallel.Do(n, batchSize, func(lo, hi int) {
		var codes []election.Code
		for slot := first + lo; slot < first+hi; slot++ {
			codes = append(codes, p.Codes(slot)[registrar])
		}
		copy(rows[lo*p.RollRowSize():], p.RollRows(codes))
	})
	return &election.Roll{Registrar: registrar, First: first, Keys: p.Write(p.RollRowSize(), rows)}
}

// Rolls returns the rows of each Roll entry in the log, by their blob's index.
func (p *Poll) Rolls() map[string][]byte {
	rolls := map[string][]byte{}
	for _, notice := range p.State.Notices(0) {
		if roll, ok := notice.Entry.(*election.Roll); ok {
			rolls[roll.Keys.Index.String()] = p.Read(roll.Keys)
		}
	}
	return rolls
}

// FirstList stores the stack's ciphertexts of the ballots so far.
func (p *Poll) FirstList() election.Blob {
	byBox := make([][]byte, len(p.Boxes))
	for _, raw := range p.Entries {
		if election.Kind(raw[0]) == election.KindBallot {
			ballot, err := p.Parse(raw)
			p.check(err)
			for box, row := range p.Rows(ballot.(*election.Ballot)) {
				byBox[box.Index] = append(byBox[box.Index], row...)
			}
		}
	}
	var rows []byte
	for _, part := range p.stack().Parts {
		rows = append(rows, byBox[part.Box]...)
	}
	return p.WriteList(rows)
}

// WriteList stores ciphertexts as a list of the box.
func (p *Poll) WriteList(rows []byte) election.Blob {
	return p.WriteLike(p.List(p.Boxes[p.Box], 0, election.Hash{}), rows)
}

// WriteLike stores rows as a blob that is laid out as another is.
func (p *Poll) WriteLike(other election.Blob, rows []byte) election.Blob {
	blob, err := chunktest.WriteLike(p.Chunks.Put, other, rows)
	p.check(err)
	return blob
}

// SignAsVersion3 returns an entry that has its author's signature for this election, and the bytes of version 3.
func (p *Poll) SignAsVersion3(entry election.Entry) []byte {
	old := *p.Election
	old.Version = 3
	author, _ := old.Author(entry)
	return old.Sign(entry, p.keys[author].Signing())
}
