package audit_test

import (
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"testing"

	"hustings/audit"
	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

type unproved = electiontest.Unproved

// partners returns mixer 1's output, which it posts, and the next two mixers' shuffles.
func partners(p *poll, spoilFirst, spoilSecond electiontest.Spoil) (input election.Blob, first, second *unproved) {
	input = p.Shuffle(p.FirstList(), 0, 0)
	first = p.NewUnproved(1, 1, input, spoilFirst)
	return input, first, p.NewUnproved(2, 2, first.Output, spoilSecond)
}

func postPair(p *poll, first, second *unproved) election.Blob {
	a, b := electiontest.ProvePair(first, second)
	p.PostShuffle(a)
	return p.PostShuffle(b)
}

func publish(p *poll, mixer int, list election.Blob) {
	p.Post(&election.MiddleList{MixerBox: election.MixerBox{Mixer: mixer}, List: list})
}

// paired lets play post what it likes of an honest pair, and concludes with the list that it returns.
func paired(play func(p *poll, first, second *unproved) election.Blob) func(*poll) files {
	return func(p *poll) files {
		_, first, second := partners(p, nil, nil)
		return conclude(p, play(p, first, second))
	}
}

// withMiddle edits the paths of the middle list's index and of its one chunk, in a record.
func withMiddle(build func(*poll) files, edit func(f files, index, data string)) func(*poll) files {
	return func(p *poll) files {
		f := build(p)
		index := "chunk/" + election.MiddleLists(p.State.Notices(0))[0].Index.String()
		edit(f, index, "chunk/"+election.Hash(f[index]).String())
		return f
	}
}

func dropMiddle(f files, index, data string) {
	delete(f, index)
	delete(f, data)
}

// postAroundJunk posts a pair whose partners agree to name a false middle list.
func postAroundJunk(p *poll, first, second *unproved) election.Blob {
	first.Output = altered(p, first.Output)
	second.Input = first.Output.Index
	return postPair(p, first, second)
}

// spoilSum makes a proof fail S14 alone.
func spoilSum(p *poll, c *election.Completion) *election.Completion {
	proof := p.Read(c.Proof)
	proof[len(proof)-32] ^= 1
	c.Proof = p.Write(1, proof)
	return c
}

func publishedAfter(p *poll, first, second *unproved) election.Blob {
	defer publish(p, 1, first.Output)
	return postPair(p, first, second)
}

var pairedRecords = []recordCase{
	{name: "a pair joins", links: 3, build: paired(postPair)},
	{name: "the second partner's completion comes first", links: 3, build: paired(func(p *poll, first, second *unproved) election.Blob {
		a, b := electiontest.ProvePair(first, second)
		defer p.PostShuffle(a)
		return p.PostShuffle(b)
	})},
	{name: "the middle list is missing", links: 1, build: withMiddle(paired(postPair), dropMiddle)},
	{name: "the middle list's rows are missing", links: 1, build: withMiddle(paired(postPair), func(f files, _, data string) { delete(f, data) })},
	{name: "the partners choose different rows", links: 3, build: paired(func(p *poll, first, second *unproved) election.Blob {
		second.Rows *= 2
		return postPair(p, first, second)
	})},
	{name: "two partners agree on a false middle list", links: 1, rejectedByEveryLink: []string{"mixer:2 S15", "mixer:3 S15"}, build: paired(postAroundJunk)},
	{name: "two partners agree on a malformed middle list", links: 1, rejectedByEveryLink: []string{"mixer:2 A9", "mixer:3 A9"}, build: paired(func(p *poll, first, second *unproved) election.Blob {
		first.Output.Index = must(p.Chunks.Put([]byte("no index")))
		second.Input = first.Output.Index
		return postPair(p, first, second)
	})},
	{name: "publishing a false middle list unseats no pair", links: 1, rejected: []string{"mixer:2 S15", "mixer:3 S15"}, build: paired(func(p *poll, first, second *unproved) election.Blob {
		last := postAroundJunk(p, first, second)
		publish(p, 1, first.Output)
		return last
	})},
	{name: "publishing another list does not keep a pair from joining", links: 3, build: paired(func(p *poll, first, second *unproved) election.Blob {
		publish(p, 0, altered(p, first.Output))
		return postPair(p, first, second)
	})},
	{name: "a pair stands against a move", links: 3, build: paired(func(p *poll, first, second *unproved) election.Blob {
		defer move(p, 1, 0, 2)
		return postPair(p, first, second)
	})},
	{name: "Q3: the second partner shows one digest and logs another", links: 3, build: paired(func(p *poll, first, second *unproved) election.Blob {
		p.PostShuffle(first.Prove(make([]byte, election.SaltSize)))
		defer publish(p, 1, first.Output)
		return p.PostShuffle(second.Prove(first.Digest()))
	})},
	{name: "the first partner proves alone", links: 3, build: paired(func(p *poll, first, second *unproved) election.Blob {
		p.PostShuffle(first.Prove(nil))
		return p.PostShuffle(second.Prove(first.Digest()))
	})},
	{name: "the second partner proves alone, and publishes the middle list", links: 3, build: paired(func(p *poll, first, second *unproved) election.Blob {
		p.PostShuffle(first.Prove(second.Digest()))
		defer publish(p, 2, first.Output)
		return p.PostShuffle(second.Prove(nil))
	})},
	{name: "Q4: the first partner changes a vote", links: 3, rejected: []string{"mixer:2 S15"}, build: func(p *poll) files {
		input, first, second := partners(p, duplicateRow(p.CiphertextSize()), nil)
		publishedAfter(p, first, second)
		return conclude(p, p.Shuffle(input, 1, 1, 2))
	}},
	{name: "Q4: the second partner changes a vote", links: 3, rejected: []string{"mixer:3 S15"}, build: func(p *poll) files {
		_, first, second := partners(p, nil, duplicateRow(p.CiphertextSize()))
		publishedAfter(p, first, second)
		return conclude(p, p.Shuffle(first.Output, 2, 2))
	}},
	{name: "a partner cheats on a list that is itself rejected", links: 3, rejected: []string{"mixer:1 S15"}, rejectedByEveryLink: []string{"mixer:2 S15"}, build: func(p *poll) files {
		spoil := duplicateRow(p.CiphertextSize())
		first := p.NewUnproved(1, 1, p.PostShuffle(p.NewShuffle(0, 0, p.FirstList(), spoil)), spoil)
		postPair(p, first, p.NewUnproved(2, 2, first.Output, nil))
		return honest(p)
	}},
	{name: "a second partner cheats, and the first never completes", links: 3, rejectedByEveryLink: []string{"mixer:3 S15"}, build: func(p *poll) files {
		input, first, second := partners(p, nil, duplicateRow(p.CiphertextSize()))
		p.PostShuffle(second.Prove(first.Digest()))
		p.Post(&election.Attempt{Mixer: 1, Number: 1, Shuffling: first.Shuffling}, &election.Abandon{Mixer: 1, Number: 1})
		return conclude(p, p.Shuffle(input, 1, 1, 2))
	}},
	{name: "a first partner whose list nobody publishes is moved, and not named", links: 3, build: withMiddle(func(p *poll) files {
		input, first, second := partners(p, duplicateRow(p.CiphertextSize()), nil)
		postPair(p, first, second)
		move(p, 1, 0, 2)
		return conclude(p, p.Shuffle(input, 1, 2, 1))
	}, dropMiddle)},
}

var brokenPairs = []recordCase{
	{name: "Q4: a result rests on a pair that changes a vote", check: "A12", party: "mixer:2", build: func(p *poll) files {
		_, first, second := partners(p, nil, duplicateRow(p.CiphertextSize()))
		return conclude(p, postPair(p, first, second))
	}},
	{name: "Q3: a result rests on a pair with a wrong salt", check: "A12", party: "mixer:2", build: paired(func(p *poll, first, second *unproved) election.Blob {
		p.PostShuffle(first.Prove(second.Digest()))
		return p.PostShuffle(second.Prove(make([]byte, election.SaltSize)))
	})},
	{name: "the first partner's proof fails against its input", check: "A12", party: "mixer:2", exact: true, rejected: []string{"mixer:2 S14"}, build: paired(func(p *poll, first, second *unproved) election.Blob {
		a, b := electiontest.ProvePair(first, second)
		p.PostShuffle(spoilSum(p, a))
		return p.PostShuffle(b)
	})},
	{name: "the second partner's proof fails against its output", check: "A12", party: "mixer:2", exact: true, rejected: []string{"mixer:3 S14"}, build: paired(func(p *poll, first, second *unproved) election.Blob {
		a, b := electiontest.ProvePair(first, second)
		p.PostShuffle(a)
		return p.PostShuffle(spoilSum(p, b))
	})},
	{name: "the first partner's proof fails against its input, singly", check: "A12", party: "mixer:2", exact: true, rejected: []string{"mixer:2 S14"}, build: paired(func(p *poll, first, second *unproved) election.Blob {
		publish(p, 1, first.Output)
		p.PostShuffle(spoilSum(p, first.Prove(second.Digest())))
		return p.PostShuffle(second.Prove(nil))
	})},
	{name: "the second partner's proof fails against its output, singly", check: "A12", party: "mixer:3", exact: true, rejected: []string{"mixer:3 S14"}, build: paired(func(p *poll, first, second *unproved) election.Blob {
		p.PostShuffle(first.Prove(nil))
		return p.PostShuffle(spoilSum(p, second.Prove(first.Digest())))
	})},
	{name: "a published list that no shuffle reads is missing", check: "A7", party: "publisher", build: func(p *poll) files {
		list := altered(p, p.FirstList())
		publish(p, 0, list)
		f := paired(postPair)(p)
		delete(f, "chunk/"+list.Index.String())
		return f
	}},
	{name: "a pair starts from another list", check: "A12", party: "mixer:2", build: func(p *poll) files {
		first := p.NewUnproved(1, 1, altered(p, p.Shuffle(p.FirstList(), 0, 0)), nil)
		return conclude(p, postPair(p, first, p.NewUnproved(2, 2, first.Output, nil)))
	}},
	{name: "the partners name different middle lists", check: "A12", party: "mixer:2", build: paired(func(p *poll, first, second *unproved) election.Blob {
		second.Input[0]++
		return postPair(p, first, second)
	})},
	{name: "the partners change places", check: "A12", party: "mixer:2", build: func(p *poll) files {
		first := p.NewUnproved(2, 1, p.Shuffle(p.FirstList(), 0, 0), nil)
		return conclude(p, postPair(p, first, p.NewUnproved(1, 2, first.Output, nil)))
	}},
	{name: "a first partner does not join singly while its list is unpublished", check: "A12", party: "mixer:2", build: paired(func(p *poll, first, second *unproved) election.Blob {
		p.PostShuffle(first.Prove(second.Digest()))
		return p.PostShuffle(second.Prove(nil))
	})},
	{name: "publishing another list does not let a first partner join singly", check: "A12", party: "mixer:2", build: paired(func(p *poll, first, second *unproved) election.Blob {
		publish(p, 0, altered(p, first.Output))
		p.PostShuffle(first.Prove(second.Digest()))
		return p.PostShuffle(second.Prove(nil))
	})},
	{name: "a pair around a false list cannot join once that is published", check: "A12", party: "mixer:2", rejected: []string{"mixer:2 S15", "mixer:3 S15"}, build: paired(func(p *poll, first, second *unproved) election.Blob {
		publish(p, 0, altered(p, first.Output))
		return postAroundJunk(p, first, second)
	})},
	{name: "a move comes before the second partner's completion", check: "A12", party: "mixer:3", build: paired(func(p *poll, first, second *unproved) election.Blob {
		a, b := electiontest.ProvePair(first, second)
		p.PostShuffle(a)
		move(p, 1, 0, 2)
		return p.PostShuffle(b)
	})},
	{name: "the middle list is damaged", check: "A7", party: "publisher", build: withMiddle(paired(postPair), func(f files, _, data string) { flipLast(f, data) })},
	{name: "a published middle list is missing", check: "A7", party: "publisher", build: withMiddle(paired(publishedAfter), dropMiddle)},
	{name: "rows of a middle list lack their index", check: "A16", party: "publisher", build: withMiddle(paired(postPair), func(f files, index, _ string) { delete(f, index) })},
	{name: "Q1: a salt is short", check: "A6", party: "board", build: func(p *poll) files {
		_, first, _ := partners(p, nil, nil)
		return refusedShuffle(p, first.Prove(make([]byte, election.SaltSize-1)))
	}},
	{name: "Q1: a mixer without a partner has a salt", check: "A6", party: "board", build: func(p *poll) files {
		return refusedShuffle(p, p.NewUnproved(0, 0, p.FirstList(), nil).Prove(make([]byte, election.SaltSize)))
	}},
	{name: "Q1: a second attempt has a salt", check: "A6", party: "board", build: func(p *poll) files {
		p.Shuffle(p.FirstList(), 1, 1)
		_, first, second := partners(p, nil, nil)
		return refusedShuffle(p, first.Prove(second.Digest()))
	}},
	{name: "Q2: a middle list is a row short", check: "A6", party: "board", build: func(p *poll) files {
		short := p.Write(p.CiphertextSize(), p.Ballots[p.CiphertextSize():])
		return p.FilesOf(append(p.Entries, p.Sign(&election.MiddleList{List: short})))
	}},
	{name: "a mixer publishes two middle lists", check: "A6", party: "board", build: func(p *poll) files {
		publish(p, 0, p.FirstList())
		return p.FilesOf(append(p.Entries, p.Sign(&election.MiddleList{List: altered(p, p.FirstList())})))
	}},
}

func refusedShuffle(p *poll, c *election.Completion) files {
	p.Post(&election.Attempt{Mixer: c.Mixer, Number: c.Number, Shuffling: c.Shuffling})
	return p.FilesOf(append(p.Entries, p.Sign(c)))
}

func wantLinks(t *testing.T, r *audit.Report, links int, rejected []string) {
	t.Helper()
	if got := rejections(r.Rejected); !r.OK || *r.LinksChecked != links || !slices.Equal(got, rejected) {
		t.Errorf("checking every link gave %q, passed %v and rejected %q; want %d and %q", r.Error, r.Chain, got, links, rejected)
	}
}

func TestVersion3Vectors(t *testing.T) {
	checkVectors(t, "v3/checker.json", func() vectors {
		base := openPoll(t, electiontest.Config{Suite: election.Production}, len(markings))
		base.Close()
		return makeVectors(t, base, paired(postPair), slices.Concat(pairedRecords, brokenPairs))
	})
}

// With five mixers there are other mixers and other positions for a second partner to have.
func TestTheSecondPartnerMustBeNextInTheOrder(t *testing.T) {
	base := openPoll(t, electiontest.Config{Mixers: 5}, 4)
	base.Close()
	for _, second := range []struct{ mixer, position, links int }{{2, 2, 3}, {3, 2, 1}, {2, 4, 1}} {
		p := base.Branch(t)
		first := p.NewUnproved(1, 1, p.Shuffle(p.FirstList(), 0, 0), nil)
		postPair(p, first, p.NewUnproved(second.mixer, second.position, first.Output, nil))
		if r := verify(t, p.Files()); len(r.Chain) != second.links || r.Rejected != nil {
			t.Errorf("%+v: the chain is %v, and %v are rejected", second, r.Chain, r.Rejected)
		}
	}
}

func TestPairsAtEverySizeReadNoMiddleList(t *testing.T) {
	for _, c := range []struct{ mixers, ballots int }{{1, 3}, {2, 0}, {2, 1}, {6, 9}, {7, 9}} {
		p := finishedPoll(t, electiontest.Config{Mixers: c.mixers}, c.ballots)
		f, middles := p.Files(), election.MiddleLists(p.State.Notices(0))
		if len(middles) != c.mixers/2 {
			t.Errorf("%d mixers make %d pairs", c.mixers, len(middles))
		}
		var asked sync.Map
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			asked.Store(path.Base(r.URL.Path), true)
			f.ServeHTTP(w, r)
		}))
		defer server.Close()
		wantResult(t, verifyAt(t, server.URL, audit.Options{}), p)
		for _, list := range middles {
			if _, read := asked.Load(list.Index.String()); read && c.ballots > 0 {
				t.Errorf("%+v: a middle list was fetched", c)
			}
		}
		wantLinks(t, verifyAt(t, server.URL, audit.Options{EveryLink: true}), c.mixers, nil)
	}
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
		list := altered(p, p.FirstList())
		publish(p, 0, list)
		f := p.Files()
		delete(f, "chunk/"+list.Index.String())
		return f
	}},
}

// After a stand-in, the order can end at a position that the manifest gives to a first partner.
func TestVersion3CustodianVectors(t *testing.T) {
	checkVectors(t, "v3/custodians.json", func() vectors {
		base := openPoll(t, electiontest.Config{Suite: election.Production, Mixers: 4, Custodians: 1}, len(markings))
		base.Close()
		last := func(publishing bool) func(*poll) files {
			return func(p *poll) files {
				p.StandIn(1, 0)
				first := p.NewUnproved(3, 2, p.Shuffle(p.FirstList(), 0, 0, 2), nil)
				postPair(p, first, p.NewUnproved(1, 3, first.Output, nil))
				if publishing {
					publish(p, 3, first.Output)
				}
				return p.Files()
			}
		}
		return makeVectors(t, base, last(false), append([]recordCase{
			{name: "a lost mixer is no second partner", check: "A12", party: "mixer:4", build: last(false)},
			{name: "the first partner joins singly before the open place", check: "A12", party: "custodian:1", build: last(true)},
		}, blameRecords...))
	})
}
