package audit_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"hustings/audit"
	"hustings/internal/crypto/group"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
)

// -update saves editing by hand, and is off since a test that writes its own answers checks nothing. Turn it on after a change of format that
// is meant.
var update = flag.Bool("update", false, "make the test vectors afresh")

const vectorsDir = "../docs/specification/vectors/"

type vectors struct {
	Election election.Hash `json:"election"`
	Seed     count.Seed    `json:"seed"`
	Result   *count.Result `json:"result"`
	Files    files         `json:"files"`
	Cases    []vectorCase  `json:"cases"`
}

type vectorCase struct {
	Name     string   `json:"name"`
	Check    string   `json:"check,omitempty"`
	Party    string   `json:"party,omitempty"`
	Rejected []string `json:"rejected,omitempty"`
	// The outcome of checking every link, if the case gives one.
	LinksChecked        *int             `json:"links_checked,omitempty"`
	RejectedByEveryLink []string         `json:"rejected_by_every_link,omitempty"`
	Remove              []string         `json:"remove,omitempty"`
	Write               map[string]patch `json:"write,omitempty"`
}

type patch struct {
	Base   string `json:"base,omitempty"`
	Head   int    `json:"head,omitempty"`
	Insert []byte `json:"insert,omitempty"`
	Tail   int    `json:"tail,omitempty"`
}

func (c vectorCase) apply(good files) files {
	f := maps.Clone(good)
	for _, name := range c.Remove {
		delete(f, name)
	}
	for name, p := range c.Write {
		base := good[p.Base]
		f[name] = slices.Concat(base[:p.Head], p.Insert, base[len(base)-p.Tail:])
	}
	return f
}

// diff writes a file as a patch to the good record's file of that name, or to its
// partial tile of another width.
func diff(good files, name string, data []byte) (p patch) {
	for other := range good {
		if other == name || strings.Contains(name, ".p/") && path.Dir(other) == path.Dir(name) {
			p.Base = other
		}
	}
	base := good[p.Base]
	most := min(len(base), len(data))
	for p.Head < most && base[p.Head] == data[p.Head] {
		p.Head++
	}
	for p.Head+p.Tail < most && base[len(base)-1-p.Tail] == data[len(data)-1-p.Tail] {
		p.Tail++
	}
	p.Insert = data[p.Head : len(data)-p.Tail]
	return p
}

func makeVectors(t *testing.T, base *poll, good func(*poll) files, cases []recordCase) vectors {
	return makeVectorsOf(t, base, base, good, cases)
}

// makeVectorsOf takes the seed and the result from counted, which may be one of base's rounds.
func makeVectorsOf(t *testing.T, base, counted *poll, good func(*poll) files, cases []recordCase) vectors {
	v := vectors{Election: base.ID, Seed: counted.Seed(), Result: counted.Expected(), Files: good(base.Branch(t))}
	for _, c := range cases {
		made := vectorCase{Name: c.name, Check: c.check, Party: c.party, Rejected: c.rejectedIn(base.Version), Write: map[string]patch{}}
		if c.links > 0 {
			made.LinksChecked = &c.links
			made.RejectedByEveryLink = made.Rejected
		}
		f := c.build(base.Branch(t))
		for name, data := range f {
			if good, ok := v.Files[name]; !ok || !bytes.Equal(good, data) {
				made.Write[name] = diff(v.Files, name, data)
			}
		}
		made.Remove = slices.DeleteFunc(slices.Sorted(maps.Keys(v.Files)), func(name string) bool { return f[name] != nil })
		v.Cases = append(v.Cases, made)
	}
	return v
}

func TestVectors(t *testing.T) {
	checkVectors(t, "checker.json", func() vectors {
		base := openPoll(t, electiontest.Config{Version: 1, Suite: election.Production}, len(markings))
		base.Close()
		return makeVectors(t, base, honest, slices.Concat(goodRecords, brokenJoins, rogueKeys, badRecords))
	})
}

var unsafeRecords = []recordCase{
	{name: "the suite is insecure", check: "A3", party: "officer:1", build: func(p *poll) files {
		f := p.Files()
		f[record.ManifestFile] = bytes.Replace(f[record.ManifestFile], []byte(election.Production), []byte(election.TestSmall), 1)
		return f
	}},
	{name: "a ballot has no claim", check: "C8", party: "issuers", build: func(p *poll) files {
		forged := p.Sign(p.NewBallot(p.NewVoters(1)[0], p.Pack(markings[0]), group.RandomScalar()))
		return p.FilesOf(slices.Insert(slices.Clone(p.Entries), lastOf(p.Entries, election.KindLastCall), forged))
	}},
}

func TestVersion2Vectors(t *testing.T) {
	checkVectors(t, "v2/checker.json", func() vectors {
		base := openPoll(t, electiontest.Config{Version: 2, Suite: election.Production}, len(markings))
		base.Close()
		return makeVectors(t, base, sliced(sliceFaults{}), slices.Concat(slicedRecords, brokenSlices, goodRecords, brokenJoins, unsafeRecords))
	})
}

// blameRecords have several faults, so that a checker which stops early, or goes too far, names other parties.
var blameRecords = []recordCase{
	{name: "every malformed slice is named", check: "A13", party: everyMixer + ", mixer:4", rejected: []string{"mixer:2 A9", "mixer:3 A9"}, build: func(p *poll) files {
		last, junk := p.Mix(), must(p.Chunks.Put([]byte("no index")))
		for _, entry := range p.NewSlices(last, sliceFaults{}) {
			if slice, ok := entry.(*election.Slice); ok && (slice.Mixer == 1 || slice.Mixer == 2) {
				slice.Plaintexts.Index = junk
			}
			p.Post(entry)
		}
		return p.Files()
	}},
	{name: "a holder's wrong shares are ignored once the lost mixer has decrypted", build: func(p *poll) files {
		last := p.Mix()
		p.StandIn(lost, 0)
		p.HolderDecrypt(holder(election.Custodian, 0), 1, lost, last, duplicateRow(group.ElementSize))
		return conclude(p, last)
	}},
	{name: "a party that owes two decryptions is named once", check: "A13", party: "mixer:1, mixer:3, mixer:4, custodian:1", build: func(p *poll) files {
		p.Mix()
		p.StandIn(lost, 0)
		return p.Files()
	}},
	{name: "a chunk is missing from an unfinished record", check: "A7", party: "publisher", build: func(p *poll) files {
		list := p.Shuffle(p.FirstList(), 0, 0)
		f := p.Files()
		delete(f, "chunk/"+list.Index.String())
		return f
	}},
}

// unpairedRecords show that two mixers of version 4 cannot keep the list between them off the record.
var unpairedRecords = []recordCase{
	{name: "every link passes alone", links: 4, build: honest},
	{name: "the list between two mixers is missing", check: "A7", party: "publisher", build: func(p *poll) files {
		between := p.Shuffle(p.FirstList(), 0, 0)
		f := conclude(p, p.Shuffle(between, 1, 1, 2, 3))
		delete(f, "chunk/"+between.Index.String())
		return f
	}},
	{name: "a completion has a salt", check: "A6", party: "board", build: func(p *poll) files {
		c := p.NewShuffle(0, 0, p.FirstList(), nil)
		p.Post(&election.Attempt{Number: 1, Shuffling: c.Shuffling})
		c.Salt = make([]byte, election.SaltSize)
		return p.FilesOf(append(p.Entries, p.SignAsVersion3(c)))
	}},
	{name: "a mixer publishes a middle list", check: "A6", party: "board", build: func(p *poll) files {
		return p.FilesOf(append(p.Entries, p.SignAsVersion3(&election.MiddleList{List: p.FirstList()})))
	}},
}

func TestVersion4Vectors(t *testing.T) {
	checkVectors(t, "v4/checker.json", func() vectors {
		base := openPoll(t, electiontest.Config{Version: 4, Suite: election.Production, Mixers: 4, Custodians: 1}, len(markings))
		base.Close()
		return makeVectors(t, base, honest, slices.Concat(unpairedRecords, blameRecords))
	})
}

func readVectors(t *testing.T, name string) (v vectors) {
	if err := json.Unmarshal(must(os.ReadFile(vectorsDir+name)), &v); err != nil {
		t.Fatal(err)
	}
	return v
}

// checkVectors checks a file of vectors. Under -update it first makes them afresh, unless afresh is nil.
func checkVectors(t *testing.T, name string, afresh func() vectors) {
	t.Parallel()
	if *update && afresh != nil {
		if err := os.WriteFile(vectorsDir+name, append(must(json.MarshalIndent(afresh(), "", " ")), '\n'), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	v := readVectors(t, name)
	for _, c := range v.Cases {
		t.Run(c.Name, func(t *testing.T) {
			r, _ := audit.Verify(t.Context(), save(t, c.apply(v.Files)), audit.Options{}) // The report holds the error.
			counted := r
			if len(r.Rounds) > 0 {
				counted = r.Rounds[len(r.Rounds)-1]
			}
			if c.Check != "" {
				wantFailure(t, r, c.Check, c.Party)
			} else if r.Election != v.Election || counted.Seed != v.Seed || string(must(json.Marshal(counted.Result))) != string(must(json.Marshal(v.Result))) {
				t.Errorf("got %+v", r)
			}
			if got := rejections(r.Rejected); !slices.Equal(got, c.Rejected) {
				t.Errorf("rejected %q, want %q", got, c.Rejected)
			}
			if c.LinksChecked != nil {
				wantLinks(t, verifyAt(t, save(t, c.apply(v.Files)), audit.Options{EveryLink: true}), *c.LinksChecked, c.RejectedByEveryLink)
			}
		})
	}
}
