package audit_test

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// paperPoll is closed, and has three marks. Online, its motion has one vote against and one left to the chair, which miss its quorum of 4.
func paperPoll(t *testing.T, version int, suite string) *poll {
	p := electiontest.New(t, electiontest.Config{Version: version, Suite: suite, Members: 8, Mixers: 2, Issuers: 1, Chairs: 1, Edit: func(m *election.Manifest) {
		electiontest.TakePaper(m)
		m.Contests[2].Quorum = "50%"
	}})
	p.Open()
	p.Vote(count.Marks{{1, 2}, {1, 2}, {count.Against}}, count.Marks{{2}, {1, 2}, {count.LeftToChair}})
	p.Post(&election.Direction{Contest: 2, Option: count.For})
	p.Close()
	p.Mark(3, 4, 6)
	return p
}

func threePapers() []election.Pile {
	pile := electiontest.Pile
	return []election.Pile{pile(0, 3, 4, 1), pile(1, 1), pile(1, 1, count.SpoiledMark), pile(1, 1, 1, 3), pile(2, 2, count.For), pile(2, 1, count.LeftToChair)}
}

func TestPaperIsCountedAndKeptApart(t *testing.T) {
	t.Parallel()
	p := paperPoll(t, election.Version, election.TestSmall)
	p.PostPapers(threePapers()...)
	p.Post(&election.Unseal{})
	p.Finish()
	r := verify(t, p.Files())
	var text strings.Builder
	if err := r.WriteText(&text, false); err != nil || !r.OK || r.Ballots != 5 || r.OnPaper != 3 || r.UnusedCredentials != 0 {
		t.Fatalf("got %+v: %v", r, err)
	}
	for _, want := range []string{
		"the online ballots alone would have elected Candidate 1; Candidate 2.\nElected: Candidate 4; Candidate 1",
		"3 valid, 1 blank, 1 spoiled", "the online ballots alone give the same outcome.\nElected: Candidate 1; Candidate 2",
		"Majority met: 4 of 5 votes were for", "Quorum met: 5 of 8 members", "the motion would not be carried.\nThe motion is carried.",
		"Members left 2 votes to the chair, who chose For", "Members' own votes: 2 for, 1 against and 0 abstaining.",
		"proved: 2. Paper ballots, which are only attested: 3.", "NOT verified. The record shows that they were signed for",
	} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("the report lacks %q:\n%s", want, &text)
		}
	}
}

// Whichever way the lot falls, a paper that spares a candidate from it has decided something.
func TestAPaperThatBreaksATieDecides(t *testing.T) {
	t.Parallel()
	e := electiontest.New(t, electiontest.Config{}).Election
	facts := election.Facts{Turnout: make([]count.Turnout, 1), Piles: []election.Pile{electiontest.Pile(1, 1, 1, 2)}}
	for seed := range byte(20) {
		if got := e.Poll(facts, e.NewTallies()).Count(count.Seed{seed}).Contests[1]; !got.Paper.Decided {
			t.Errorf("seed %d: got %+v", seed, got.Paper)
		}
	}
}

func TestASilentChairAbstains(t *testing.T) {
	t.Parallel()
	p := electiontest.New(t, electiontest.Config{Chairs: 1})
	p.Open()
	p.Vote(count.Marks{2: {count.For}}, count.Marks{2: {count.LeftToChair}}, count.Marks{2: {count.LeftToChair}})
	p.Close()
	p.Post(&election.Unseal{})
	p.Finish()
	motion := verify(t, p.Files()).Result.Contests[2]
	if want := (count.Totals{count.OneVote, 0, 2 * count.OneVote}); !slices.Equal(motion.Stages[0].Votes, want) || *motion.Motion.Chair != (count.ChairResult{Votes: 2}) {
		t.Errorf("got %+v", motion)
	}
}

// Under every rule and weight, a count is the same whichever of its ballots came on paper.
func TestPaperCountsAsOnlineDoes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		e := electiontest.New(t, electiontest.Config{
			Classes: []election.ClassSpec{{ID: "a", Title: "A", Weight: 1}, {ID: "b", Title: "B", Weight: count.MaxWeight}},
			Edit:    func(m *election.Manifest) { electiontest.DrawContestRules(random, m.Contests) },
		}).Election
		facts := election.Facts{Turnout: make([]count.Turnout, 2), Withdrawn: map[int][]int{random.IntN(2): {1}}}
		all, online := e.NewTallies(), e.NewTallies()
		var piles []election.Pile
		for i := range 12 {
			box, copies := e.Boxes[random.IntN(2)], 1+random.IntN(3)
			if i == 0 {
				copies = 5000 // At the greatest weight, their votes pass 32 bits.
			}
			marks := randomMarks(random, e)
			payloads := slices.Repeat(must(box.Layout.Pack(marks)), copies)
			all[box.Index].Add(payloads)
			if i%2 == 1 {
				online[box.Index].Add(payloads)
				continue
			}
			for contest, options := range marks {
				piles = append(piles, election.Pile{Box: box.Index, Pile: count.Pile{Question: contest, Options: options, Copies: copies}})
			}
		}
		want := e.Poll(facts, all).Count(count.Seed{}).Contests
		alone := e.Poll(facts, online).Count(count.Seed{}).Contests
		facts.Piles = piles
		for i, got := range e.Poll(facts, online).Count(count.Seed{}).Contests {
			without := got.Paper.WinnersWithout
			got.Paper = nil
			if string(must(json.Marshal(got))) != string(must(json.Marshal(want[i]))) || !slices.Equal(without, alone[i].Winners) {
				t.Fatalf("seed %d: got %+v, want %+v", seed, got, want[i])
			}
		}
	}
}

func randomMarks(random *rand.Rand, e *election.Election) count.Marks {
	marks := make(count.Marks, len(e.Contests))
	for i, contest := range e.Contests {
		c := contest.Counting()
		for _, option := range random.Perm(c.Options())[:random.IntN(1+c.MaxMarks())] {
			marks[i] = append(marks[i], option+1)
		}
		if !c.Rule.Ranked() {
			slices.Sort(marks[i])
		}
	}
	return marks
}

// sealedRecords start from a poll whose last entries are its papers and its unsealing.
var sealedRecords = []recordCase{
	{name: "paper ballots and the chair decide a motion", build: honest},
	{name: "a mixer decrypts before the unsealing", check: "A6", party: "board", build: func(p *poll) files {
		honest(p)
		at := lastOf(p.Entries, election.KindUnseal)
		entries := slices.Delete(slices.Clone(p.Entries), at, at+1)
		return p.FilesOf(slices.Insert(entries, len(entries)-2, p.Entries[at]))
	}},
	{name: "there are more papers than marks", check: "A6", party: "board", build: func(p *poll) files {
		honest(p)
		entries := slices.Clone(p.Entries)
		entries[lastOf(entries, election.KindMarks)] = p.Sign(&election.Marks{Registrar: 1, Number: 1, Slots: []int{3, 4}})
		return p.FilesOf(entries)
	}},
	{name: "the result leaves the papers out", check: "A15", party: "board", build: func(p *poll) files {
		return withFacts(p, func(f *election.Facts) { f.Piles = nil })
	}},
}

func TestSealedVectors(t *testing.T) {
	checkVectors(t, "v5/paper-record.json", func() vectors {
		base := paperPoll(t, 5, election.Production)
		base.PostPapers(threePapers()...)
		base.Post(&election.Unseal{})
		return makeVectors(t, base, honest, sealedRecords)
	})
}

// incompleteRecords start from a poll whose papers were given up when a part of them was on the record.
var incompleteRecords = []recordCase{
	{name: "the papers are given up", build: honest},
	{name: "the result names the winners of the online ballots", check: "A15", party: "board", build: func(p *poll) files {
		return withFacts(p, func(f *election.Facts) { f.Incomplete = false })
	}},
	{name: "the result counts a part of the papers", check: "A15", party: "board", build: func(p *poll) files {
		return withFacts(p, func(f *election.Facts) { f.Piles = threePapers()[:1] })
	}},
	{name: "the rest of the papers follow the unsealing", check: "A6", party: "board", build: func(p *poll) files {
		honest(p)
		return p.FilesOf(slices.Insert(slices.Clone(p.Entries), len(p.Entries)-1, p.Sign(&election.Papers{Piles: threePapers()[1:]})))
	}},
}

// withFacts finishes a poll with a result that is counted from other facts.
func withFacts(p *poll, edit func(*election.Facts)) files {
	last := p.Mix()
	p.Decrypt(last, p.AllMixers()...)
	facts := p.State.Facts()
	edit(&facts)
	p.Post(&election.Result{List: last.Index, Count: p.Count(facts, p.Tallies(), p.Seed()).Digest()})
	return p.Files()
}

func TestIncompleteVectors(t *testing.T) {
	checkVectors(t, "v7/incomplete-record.json", func() vectors {
		base := paperPoll(t, 7, election.Production)
		first := &election.Papers{Next: base.PapersHash(&election.Papers{Piles: threePapers()[1:]}), Piles: threePapers()[:1]}
		base.Attest(first)
		base.Post(first, &election.Unseal{Incomplete: true})
		return makeVectors(t, base, honest, incompleteRecords)
	})
}

func TestASealedRecordBlamesNobody(t *testing.T) {
	t.Parallel()
	p := paperPoll(t, election.Version, election.TestSmall)
	p.Mix()
	if r := verify(t, p.Files()); r.Verdict != "unfinished" || r.Failure != nil || !strings.Contains(r.Error, "the paper ballots are not on the record") {
		t.Errorf("%s: %s", r.Verdict, r.Error)
	}
}

func TestAFolderThatLacksAFileIsUnfinished(t *testing.T) {
	t.Parallel()
	p := paperPoll(t, election.Version, election.TestSmall)
	p.PostPapers(threePapers()...)
	p.Post(&election.Unseal{})
	p.Finish()
	whole := p.Files()
	for path := range whole {
		rest := maps.Clone(whole)
		delete(rest, path)
		if r := verify(t, rest); r.Verdict != "unfinished" {
			t.Errorf("without %s, it is %s: %s", path, r.Verdict, r.Error)
		}
	}
}
