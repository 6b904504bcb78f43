package audit_test

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
)

// recordCase makes a record from a closed poll of five ballots and three mixers.
// The tests run each on both suites, and the published vectors are made from them.
type recordCase struct {
	name  string
	build func(p *electiontest.Poll) electiontest.Files
	// check and party say how the record fails, and are empty if it is good.
	check, party string
	rejected     []string
	// exact says that rejected is for the newest version as it stands.
	exact bool
	// If links is set, checking every link passes so many.
	links int
}

type (
	poll  = electiontest.Poll
	files = electiontest.Files
)

// rejectedIn returns what a version rejects. The wrong shuffles here fail S14 in
// version 1, and in version 2 already S15, which comes first.
func (c recordCase) rejectedIn(version int) (rejected []string) {
	for _, finding := range c.rejected {
		if version > 1 && !c.exact {
			finding = strings.Replace(finding, "S14", "S15", 1)
		}
		rejected = append(rejected, finding)
	}
	return rejected
}

// conclude has every mixer decrypt list, and the replicas sign the honest count.
func conclude(p *poll, list election.Blob) files {
	p.Decrypt(list, p.AllMixers()...)
	p.PostResult(list)
	return p.Files()
}

func mixAll(p *poll) election.Blob { return p.Shuffle(p.FirstList(), 0, p.AllMixers()...) }

func honest(p *poll) files { return conclude(p, mixAll(p)) }

// altered is list with its first row replaced by its last.
func altered(p *poll, list election.Blob) election.Blob {
	rows := p.Read(list)
	duplicateRow(list.RowSize)(rows)
	return p.WriteLike(list, rows)
}

func move(p *poll, target int, voters ...int) {
	for _, voter := range voters {
		p.Post(&election.Move{Mixer: voter, Target: target})
	}
}

// editLog has the replicas sign a log that the state machine would refuse.
func editLog(edit func(p *poll, log [][]byte) [][]byte) func(*poll) files {
	return func(p *poll) files {
		honest(p)
		return p.FilesOf(edit(p, slices.Clone(p.Entries)))
	}
}

// editEntry signs a changed copy of the last entry of T's kind in its place.
func editEntry[T election.Entry](edit func(p *poll, entry T)) func(*poll) files {
	return editLog(func(p *poll, log [][]byte) [][]byte {
		var zero T
		at := lastOf(log, zero.Kind())
		entry := must(p.Parse(bytes.Clone(log[at]))).(T)
		edit(p, entry)
		log[at] = p.Sign(entry)
		return log
	})
}

func lastOf(log [][]byte, kind election.Kind) (at int) {
	for i, raw := range log {
		if election.Kind(raw[0]) == kind {
			at = i
		}
	}
	return at
}

func editFiles(edit func(p *poll, f files)) func(*poll) files {
	return func(p *poll) files {
		f := maps.Clone(honest(p))
		edit(p, f)
		return f
	}
}

func flipLast(f files, path string) {
	f[path] = bytes.Clone(f[path])
	f[path][len(f[path])-1] ^= 1
}

func lastEntry[T election.Entry](p *poll) T {
	var zero T
	return must(p.Parse(p.Entries[lastOf(p.Entries, zero.Kind())])).(T)
}

var goodRecords = []recordCase{
	{name: "honest", build: honest},
	{name: "a wrong shuffle is redone", rejected: []string{"mixer:2 S14"}, build: func(p *poll) files {
		first := p.Shuffle(p.FirstList(), 0, 0)
		wrong := p.PostShuffle(p.NewShuffle(1, 1, first, duplicateRow(first.RowSize)))
		p.Shuffle(wrong, 2, 2) // Honest work on a wrong list is no fault.
		return conclude(p, p.Shuffle(first, 1, 1, 2))
	}},
	{name: "a wrong shuffle outside the chain is named", rejected: []string{"mixer:1 S14", "mixer:2 S14"}, build: func(p *poll) files {
		spoil := duplicateRow(p.CiphertextSize())
		p.PostShuffle(p.NewShuffle(1, 1, p.PostShuffle(p.NewShuffle(0, 0, p.FirstList(), spoil)), spoil))
		return honest(p)
	}},
	{name: "a malformed list is redone", rejected: []string{"mixer:1 A9"}, build: func(p *poll) files {
		c := p.NewShuffle(0, 0, p.FirstList(), nil)
		c.Output.Index = must(p.Chunks.Put([]byte("no index")))
		p.PostShuffle(c)
		return honest(p)
	}},
	{name: "a shuffle of a malformed list is named too", rejected: []string{"mixer:1 A9", "mixer:2 A9"}, build: func(p *poll) files {
		c := p.NewShuffle(0, 0, p.FirstList(), nil)
		next := p.NewShuffle(1, 1, c.Output, nil)
		c.Output.Index = must(p.Chunks.Put([]byte("no index")))
		next.Input = p.PostShuffle(c).Index
		p.PostShuffle(next)
		return honest(p)
	}},
	{name: "a wrong decryption is redone", rejected: []string{"mixer:3 D5"}, build: func(p *poll) files {
		last := mixAll(p)
		p.Post(p.NewDecryption(2, last, duplicateRow(group.ElementSize)))
		return conclude(p, last)
	}},
	{name: "a wrong part of the lot is redone", rejected: []string{"mixer:1 A11"}, build: func(p *poll) files {
		last := mixAll(p)
		d := p.NewDecryption(0, last, nil)
		copy(d.Lot, p.NewDecryption(1, last, nil).Lot[:group.ElementSize])
		p.Post(d)
		return conclude(p, last)
	}},
	{name: "a decryption of the unmixed ballots is named", rejected: []string{"mixer:2 A10"}, build: func(p *poll) files {
		p.Decrypt(p.FirstList(), 1)
		return honest(p)
	}},
	{name: "completions come out of order", build: func(p *poll) files {
		first := p.NewShuffle(0, 0, p.FirstList(), nil)
		last := p.Shuffle(first.Output, 1, 1, 2)
		p.PostShuffle(first)
		return conclude(p, last)
	}},
	{name: "a silent mixer is moved to the end", build: func(p *poll) files {
		first := p.Shuffle(p.FirstList(), 0, 0)
		second := p.Shuffle(first, 1, 2)
		move(p, 1, 0, 2)
		return conclude(p, p.Shuffle(second, 2, 1))
	}},
	{name: "a link stands against a move and a second completion", build: func(p *poll) files {
		first := p.Shuffle(p.FirstList(), 0, 0)
		move(p, 0, 1, 2)
		p.Shuffle(p.FirstList(), 0, 0)
		return conclude(p, p.Shuffle(first, 1, 1, 2))
	}},
}

// brokenJoins keep every proof valid that they can, and break a join between stages.
var brokenJoins = []recordCase{
	{name: "a ballot is swapped before the mix", check: "A12", party: "mixer:1", build: func(p *poll) files {
		return conclude(p, p.Shuffle(altered(p, p.FirstList()), 0, 0, 1, 2))
	}},
	{name: "a ballot is dropped from the log after mixing", check: "A6", party: "board", build: editLog(func(_ *poll, log [][]byte) [][]byte {
		at := lastOf(log, election.KindBallot)
		return slices.Delete(log, at, at+1)
	})},
	{name: "a ballot is added to the mix", check: "A6", party: "board", build: func(p *poll) files {
		c := p.NewShuffle(0, 0, p.WriteList(slices.Concat(p.Ballots, p.Ballots[:p.CiphertextSize()])), nil)
		p.Post(&election.Attempt{Number: 1, Shuffling: c.Shuffling})
		return p.FilesOf(append(p.Entries, p.Sign(c)))
	}},
	{name: "a ballot is swapped between shuffles", check: "A12", party: "mixer:3", build: func(p *poll) files {
		return conclude(p, p.Shuffle(altered(p, p.Shuffle(p.FirstList(), 0, 0, 1)), 2, 2))
	}},
	{name: "a ballot is swapped in a shuffle", check: "A12", party: "mixer:2", rejected: []string{"mixer:2 S14"}, build: func(p *poll) files {
		first := p.Shuffle(p.FirstList(), 0, 0)
		return conclude(p, p.Shuffle(p.PostShuffle(p.NewShuffle(1, 1, first, duplicateRow(first.RowSize))), 2, 2))
	}},
	{name: "a mixer is skipped", check: "A12", party: "mixer:2", build: func(p *poll) files {
		return conclude(p, p.Shuffle(p.FirstList(), 0, 0, 2))
	}},
	{name: "one mixer makes every shuffle", check: "A12", party: "mixer:2", build: func(p *poll) files {
		return conclude(p, p.Shuffle(p.FirstList(), 0, 0, 0, 0))
	}},
	{name: "a minority moves a mixer", check: "A12", party: "mixer:1", build: func(p *poll) files {
		move(p, 0, 1)
		return conclude(p, p.Shuffle(p.FirstList(), 0, 1, 2, 0))
	}},
	{
		name: "a ballot is swapped before decryption", check: "A13", party: "mixer:1, mixer:2, mixer:3",
		rejected: []string{"mixer:1 A10", "mixer:2 A10", "mixer:3 A10"},
		build:    func(p *poll) files { return conclude(p, altered(p, mixAll(p))) },
	},
	{name: "a share is swapped", check: "A13", party: "mixer:2", rejected: []string{"mixer:2 D5"}, build: func(p *poll) files {
		last := mixAll(p)
		p.Decrypt(last, 0, 2)
		p.Post(p.NewDecryption(1, last, duplicateRow(group.ElementSize)))
		p.PostResult(last)
		return p.Files()
	}},
	{name: "a vote is added to the result", check: "A15", party: "board", build: editEntry(func(p *poll, r *election.Result) {
		extra := count.NewTally(p.Boxes[0].Layout)
		for _, marks := range append(slices.Clone(markings), markings[0]) {
			extra.Add(p.Pack(marks))
		}
		r.Count = p.Count(p.State.Facts(), []*count.Tally{extra}, p.Seed()).Digest()
	})},
	{name: "the result names another list", check: "A15", party: "board", build: editEntry(func(p *poll, r *election.Result) {
		r.List = p.FirstList().Index
	})},
}

var rogueKeys = []recordCase{
	{name: "a mixer's key cancels the others", check: "A6", party: "board", build: editEntry(func(p *poll, k *election.MixerKey) {
		// The joint key would be that of a secret which the last mixer knows.
		own, others := p.MixerSecrets(2)[0], must(elgamal.JointKey(p.Group, p.State.Keys().Mixers[:2]))
		points := p.Group.NewPoints(2)
		if err := p.Group.Decode(points, group.Join(append(schnorr.Publics(p.Group, []group.Scalar{own}), others...))); err != nil {
			panic(err)
		}
		p.Group.Sub(points.Slice(0, 1), points.Slice(0, 1), points.Slice(1, 2))
		p.Group.Encode(k.Keys[0][:], points.Slice(0, 1))
	})},
	{name: "a mixer copies a key and its proof", check: "A6", party: "board", build: editEntry(func(p *poll, k *election.MixerKey) {
		copied := p.NewMixerKey(0, p.MixerSecrets(0))
		k.Keys = copied.Keys
		k.Proof = copied.Proof
	})},
	{name: "a mixer's key has no proof", check: "A6", party: "board", build: editEntry(func(_ *poll, k *election.MixerKey) {
		k.Proof = schnorr.Proof{}
	})},
	{name: "an issuer confirms another joint key", check: "A6", party: "board", build: editEntry(func(_ *poll, c *election.Confirm) {
		c.Joint = c.Shares[0]
	})},
}

var badRecords = []recordCase{
	{name: "the manifest is respelled", check: "A1", party: "publisher", build: editFiles(func(_ *poll, f files) {
		f[record.ManifestFile] = slices.Concat(f[record.ManifestFile], []byte("\n"))
	})},
	{name: "the manifest is changed", check: "A4", party: "publisher", build: editFiles(func(_ *poll, f files) {
		f[record.ManifestFile] = bytes.Replace(f[record.ManifestFile], []byte("Candidate 1"), []byte("Candidate 9"), 1)
	})},
	{name: "too few replicas sign", check: "A4", party: "publisher", build: editFiles(func(_ *poll, f files) {
		note := f[record.CheckpointFile]
		f[record.CheckpointFile] = note[:bytes.LastIndex(note, []byte("—"))]
	})},
	{name: "a tile is changed", check: "A5", party: "publisher", build: editFiles(func(p *poll, f files) {
		flipLast(f, record.TilePath(tlog.Tile{H: record.TileHeight, W: len(p.Entries)}))
	})},
	{name: "an entry is changed", check: "A5", party: "publisher", build: editFiles(func(p *poll, f files) {
		flipLast(f, record.TilePath(tlog.Tile{H: record.TileHeight, L: -1, W: len(p.Entries)}))
	})},
	{name: "a claim has another code", check: "A6", party: "board", build: editEntry(func(_ *poll, c *election.Claim) { c.Slot++ })},
	{name: "a credential is forged", check: "A6", party: "board", build: editLog(func(p *poll, log [][]byte) [][]byte {
		at := lastOf(log, election.KindBallot)
		forged := must(p.Parse(bytes.Clone(log[at]))).(*election.Ballot)
		forged.Signature = must(p.Parse(log[at-2])).(*election.Ballot).Signature
		log[at] = p.Sign(forged)
		return log
	})},
	{name: "a ciphertext is mauled", check: "A6", party: "board", build: editEntry(func(p *poll, b *election.Ballot) {
		copy(b.Ciphertext[group.ElementSize:], p.Ballots[group.ElementSize:])
	})},
	{name: "a ballot is logged twice", check: "A6", party: "board", build: editLog(func(_ *poll, log [][]byte) [][]byte {
		at := lastOf(log, election.KindBallot)
		log[at] = log[at-2]
		return log
	})},
	{name: "a ballot follows the close", check: "A6", party: "board", build: editLog(func(_ *poll, log [][]byte) [][]byte {
		at, closed := lastOf(log, election.KindBallot), lastOf(log, election.KindClose)
		return slices.Concat(log[:at], log[at+1:closed+1], log[at:at+1], log[closed+1:])
	})},
	{name: "an entry follows the result", check: "A6", party: "board", build: editLog(func(p *poll, log [][]byte) [][]byte {
		return append(log, p.Sign(&election.Move{Target: 1}))
	})},
	{name: "a chunk is changed", check: "A7", party: "publisher", build: editFiles(func(p *poll, f files) {
		flipLast(f, "chunk/"+election.Hash(f["chunk/"+lastEntry[*election.Completion](p).Output.Index.String()]).String())
	})},
	{name: "a chunk is missing", check: "A7", party: "publisher", build: editFiles(func(p *poll, f files) {
		delete(f, "chunk/"+lastEntry[*election.Decryption](p).Shares.Index.String())
	})},
	{name: "the roll is shorter than it says", check: "A8", party: "registrar:2", build: editEntry(func(_ *poll, r *election.Roll) { r.Keys.Rows++ })},
	{name: "the poll is still open", check: "A14", party: "board", build: editLog(func(_ *poll, log [][]byte) [][]byte {
		return log[:lastOf(log, election.KindLastCall)]
	})},
	{name: "no result is signed", check: "A14", party: "board", build: editLog(func(_ *poll, log [][]byte) [][]byte {
		return log[:len(log)-1]
	})},
	{name: "a stray file", check: "A16", party: "publisher", build: editFiles(func(_ *poll, f files) {
		f["result.txt"] = []byte("Candidate 3 won.\n")
	})},
	{name: "a stray chunk", check: "A16", party: "publisher", build: editFiles(func(p *poll, f files) {
		f["chunk/"+p.FirstList().Index.String()] = must(p.Chunks.Get(context.Background(), p.FirstList().Index))
	})},
	{name: "a stray tile", check: "A16", party: "publisher", build: editFiles(func(p *poll, f files) {
		leaf := tlog.RecordHash(p.Entries[0])
		f["tile/0/000.p/1"] = leaf[:]
	})},
}

func runCases(t *testing.T, cases []recordCase) { runCasesOn(t, electiontest.Config{}, cases) }

func runCasesOn(t *testing.T, config electiontest.Config, cases []recordCase) {
	t.Parallel()
	for _, suite := range suites {
		config.Suite = suite
		base := openPoll(t, config, len(markings))
		base.Close()
		for _, c := range cases {
			t.Run(suite+"/"+c.name, func(t *testing.T) {
				p := base.Branch(t)
				r := verify(t, c.build(p))
				if c.check == "" {
					wantResult(t, r, p)
				} else {
					wantFailure(t, r, c.check, c.party)
				}
				if got := rejections(r.Rejected); !slices.Equal(got, c.rejectedIn(p.Version)) {
					t.Errorf("rejected %q, want %q", got, c.rejectedIn(p.Version))
				}
			})
		}
	}
}

func TestCheatsAreNamedAndTheResultStands(t *testing.T) { runCases(t, goodRecords) }

func TestEveryJoinIsChecked(t *testing.T) { runCases(t, brokenJoins) }

func TestRogueKeysAreRefused(t *testing.T) { runCases(t, rogueKeys) }

func TestBadRecordsFailTheirCheck(t *testing.T) { runCases(t, badRecords) }
