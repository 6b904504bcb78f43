package audit_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"hustings/audit"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/planttest"
)

var (
	classedPolls = flag.Uint64("classed-polls", 6, "the number of elections with random classes")
	// -planted builds the tests again for each bug, which takes minutes. `make planted` turns it on.
	planted   = flag.Bool("planted", false, "try the elections with random classes on planted bugs")
	classedTo = flag.String("classed-to", "", "a folder for those elections, for the second checker to read")
)

// A classedPoll has random classes, weights, contests and withdrawals. Each class has classSize members, and so tiny boxes.
type classedPoll struct {
	*poll
	*rand.Rand
	config electiontest.Config
	// votes holds the marks that were cast, by class, with a list for every contest.
	votes     [][]count.Marks
	withdrawn map[int]int
	// idle holds, for each class, a member who has claimed a credential and cast nothing.
	idle []electiontest.Voter
	// lastVote is the length of the log when the voting ended.
	lastVote int
}

const classSize = 4

func drawClassedPoll(t *testing.T, seed uint64) *classedPoll {
	c := &classedPoll{Rand: rand.New(rand.NewPCG(seed, 72)), withdrawn: map[int]int{}}
	c.drawBallot([]int{2, 7, 20}[seed%3])
	c.poll = electiontest.New(t, c.config)
	c.Open()
	c.votes = make([][]count.Marks, len(c.Classes))
	// The first two classes always vote, and some of the others never.
	turnout := []float64{1, 1}
	for range c.Classes[2:] {
		turnout = append(turnout, float64(c.IntN(3))/2)
	}
	for range classSize - 1 {
		for class, v := range c.NewVoters(len(c.Classes)) {
			if c.Float64() < turnout[class] {
				c.vote(class, v)
			}
		}
		if i := c.IntN(len(c.Contests)); c.Contests[i].Rule != count.Motion && c.withdrawn[i] == 0 {
			c.withdrawn[i] = 1 + c.IntN(len(c.Contests[i].Candidates))
			c.Post(c.Agreed(&election.Withdraw{Contest: i, Candidate: c.withdrawn[i]})...)
		}
	}
	c.idle = c.NewVoters(len(c.Classes))
	for _, v := range c.idle {
		c.Post(v.Claim)
	}
	c.lastVote = len(c.Entries)
	c.Close()
	return c
}

// drawBallot gives each class a contest of its own, and adds some that several share, and some that need a wider box.
func (c *classedPoll) drawBallot(classes int) {
	c.config = electiontest.Config{Members: classes * classSize, Registrars: 1, Mixers: 2, ContestClasses: map[string][]string{}}
	add := func(rule count.Rule, candidates int, classes []string) {
		contest := count.Contest{ID: fmt.Sprint("contest", len(c.config.Contests)), Rule: rule}
		if rule != count.Motion {
			contest.Seats, contest.Candidates = 1+c.IntN(2), candidates
		}
		c.config.Contests = append(c.config.Contests, contest)
		c.config.ContestClasses[contest.ID] = classes
	}
	rules := []count.Rule{count.Approval, count.ScottishSTV, count.Meek, count.Motion}
	var ids []string
	for i := range classes {
		ids = append(ids, fmt.Sprint("class", i))
		c.config.Classes = append(c.config.Classes, election.ClassSpec{ID: ids[i], Title: ids[i], Weight: []int{1, 1, 3, 250}[c.IntN(4)], OpenVotes: true})
		add(rules[c.IntN(len(rules))], 3+c.IntN(3), ids[i:i+1])
	}
	for range c.IntN(4) {
		some := slices.DeleteFunc(slices.Clone(ids), func(string) bool { return c.IntN(2) == 0 })
		if len(some) > 2 && c.IntN(2) == 0 {
			add(count.ScottishSTV, 60, some[2:])
		} else {
			add(rules[c.IntN(len(rules))], 4, some) // With none, it is open to all.
		}
	}
}

// votesIn says, from the ids alone, whether the class at an index has a vote in the contest at another.
func (c *classedPoll) votesIn(class, contest int) bool {
	ids := c.config.ContestClasses[c.config.Contests[contest].ID]
	return len(ids) == 0 || slices.Contains(ids, c.config.Classes[class].ID)
}

func (c *classedPoll) vote(class int, v electiontest.Voter) {
	marks := make(count.Marks, len(c.Contests))
	for i, contest := range c.config.Contests {
		if !c.votesIn(class, i) {
			continue
		}
		for _, option := range c.Perm(contest.Options())[:c.IntN(1+min(3, contest.MaxMarks()))] {
			marks[i] = append(marks[i], option+1)
		}
	}
	c.votes[class] = append(c.votes[class], marks)
	c.PostBallot(v, c.PackFor(c.Classes[class], marks), group.RandomScalar())
}

// wantNaiveCount adds up each contest and box from the members' marks, with none of the counting code.
func (c *classedPoll) wantNaiveCount(t *testing.T, r *count.Result) {
	for i, contest := range c.config.Contests {
		electorate, valid, blank, first := 0, 0, 0, make([]count.Votes, contest.Options())
		for class, votes := range c.votes {
			if !c.votesIn(class, i) {
				continue
			}
			electorate += classSize
			for _, marks := range votes {
				standing := slices.DeleteFunc(slices.Clone(marks[i]), func(option int) bool { return option == c.withdrawn[i] })
				if len(marks[i]) == 0 || contest.Rule.Ranked() && len(standing) == 0 {
					blank++
					continue
				}
				valid++
				if contest.Rule.Ranked() {
					standing = standing[:1]
				}
				for _, option := range standing {
					first[option-1] += count.Votes(c.config.Classes[class].Weight) * count.OneVote
				}
			}
		}
		got := r.Contests[i]
		if got.Electorate != electorate || got.Valid != valid || got.Blank != blank || !slices.Equal(got.Stages[0].Votes, first) {
			t.Errorf("%s: got %+v, want an electorate of %d, %d valid, %d blank and the votes %v", contest.ID, got, electorate, valid, blank, first)
		}
		if isContested := contest.Candidates-min(1, c.withdrawn[i]) > contest.Seats; isContested && slices.Max(first) == 0 && got.Undecided != contest.Seats {
			t.Errorf("%s has no votes, and the winners %v", contest.ID, got.Winners)
		}
	}
	for i, box := range c.Boxes {
		var want count.BoxResult
		for _, class := range box.Classes {
			for _, marks := range c.votes[class] {
				want.Papers++
				if !slices.ContainsFunc(box.Contests, func(contest int) bool { return len(marks[contest]) > 0 }) {
					want.Blank++
				}
			}
		}
		if r.Boxes[i] != want {
			t.Errorf("box %d: got %+v, want %+v", i, r.Boxes[i], want)
		}
	}
}

// moves returns records in which something has gone from one class to another.
func (c *classedPoll) moves() []recordCase {
	from := c.IntN(len(c.Classes))
	to := (from + 1 + c.IntN(len(c.Classes)-1)) % len(c.Classes)
	goOn := func(p *poll, c *election.Completion) files {
		lists := []election.Blob{p.Shuffle(p.PostShuffle(c), 1, 1)}
		p.Decrypt(lists[0], p.AllMixers()...)
		for _, stack := range p.Stacks()[1:] {
			p.Box = stack.Parts[0].Box
			lists = append(lists, mixAndSlice(p))
		}
		p.PostResult(lists...)
		return p.Files()
	}
	shuffleAs := func(p *poll, parts ...shuffle.Part) files {
		first := p.FirstList()
		p.Parts = parts
		completion := p.NewShuffle(0, 0, first, nil)
		p.Parts = nil
		return goOn(p, completion)
	}
	inLog := func(p *poll, entry election.Entry) files {
		p.Finish()
		return p.FilesOf(slices.Insert(slices.Clone(p.Entries), c.lastVote, p.Sign(entry)))
	}
	return []recordCase{
		{name: "a row changes boxes before the mix", check: "A12", build: func(p *poll) files {
			// The first two boxes are those of the first two classes.
			rows, size := p.Read(p.FirstList()), p.CiphertextSize()
			end := len(c.votes[0]) * size
			moved := slices.Concat(rows[end:end+size], rows[size:end], rows[:size], rows[end+size:])
			return goOn(p, p.NewShuffle(0, 0, p.WriteList(moved), nil))
		}},
		{name: "a mixer shuffles across the boxes", check: "A12", build: func(p *poll) files {
			return shuffleAs(p, shuffle.Part{Count: p.FirstList().Rows})
		}},
		{name: "a mixer moves the end of a box", check: "A12", build: func(p *poll) files {
			parts := slices.Clone(p.Stacks()[0].Parts)
			parts[0].Count++
			parts[1].Count--
			return shuffleAs(p, parts...)
		}},
		{name: "a credential casts in another class", check: "A6", build: func(p *poll) files {
			v := c.idle[from]
			v.Claim = c.idle[to].Claim
			return inLog(p, p.NewBallot(v, p.PackFor(p.Classes[to], make(count.Marks, len(p.Contests))), group.RandomScalar()))
		}},
		{name: "a member claims in another class", check: "A6", build: func(p *poll) files {
			own := c.idle[from].Claim
			moved := must(p.State.Keys().Class(to).NewClaim(p.Codes(own.Slot), own.Blinded, own.ClaimTerms))
			p.Finish()
			log := slices.Clone(p.Entries)
			log[c.lastVote-len(c.idle)+from] = p.Sign(moved)
			return p.FilesOf(log)
		}},
	}
}

// wantOwnSheetsOnly offers each sheet to a device of each class, and returns the sheets.
func (c *classedPoll) wantOwnSheetsOnly(t *testing.T) [][]byte {
	sheets := [][]byte{}
	if !c.HasSheets() {
		return sheets
	}
	head := must(election.LoadHead(c.Head, true))
	for own := range c.Classes {
		sheets = append(sheets, c.Sheet(own))
		for class := range c.Classes {
			device, err := head.WithSheet(class, sheets[own])
			if (err == nil) != (class == own) {
				t.Fatalf("the sheet of class %d in class %d: got %v", own, class, err)
			}
			for i := 0; err == nil && i < len(c.Contests); i++ {
				if slices.Contains(device.Classes[class].Contests, i) != c.votesIn(class, i) {
					t.Errorf("the sheet of class %d is wrong about contest %d", class, i)
				}
			}
		}
	}
	return sheets
}

// web/checker/walks.test.ts runs this test too, and holds the second checker to the same verdicts.
func TestRandomClassesCountAloneAndStayApart(t *testing.T) {
	t.Parallel()
	for seed := range *classedPolls {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := drawClassedPoll(t, seed)
			var records []recordVerdict
			for _, each := range append(c.moves(), recordCase{name: "honest", build: finished}) {
				f := each.build(c.Branch(t))
				r := verifyAt(t, save(t, f), audit.Options{EveryLink: true})
				if r.OK != (each.check == "") || !r.OK && (r.Failure == nil || r.Failure.Check != each.check) {
					t.Fatalf("%s: want the check %q to fail, and got %q", each.name, each.check, r.Error)
				}
				if r.OK {
					c.wantNaiveCount(t, r.Result)
				}
				records = append(records, recordVerdict{each.name, f, r})
			}
			vectors := map[string]any{"records": records, "head": c.Head, "sheets": c.wantOwnSheetsOnly(t)}
			if *classedTo != "" {
				if err := os.WriteFile(filepath.Join(*classedTo, fmt.Sprint(seed, ".json")), must(json.Marshal(vectors)), 0o600); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestPlantedBugsInClassesAreCaught(t *testing.T) {
	if !*planted {
		t.Skip("needs -planted")
	}
	const rules, counting = "../internal/protocol/election/", "../internal/protocol/count/"
	for name, bug := range map[string]planttest.Bug{
		"weights are ignored":          {File: rules + "facts.go", Right: "Weight: box.Weight", Wrong: "Weight: 1"},
		"a contest has only one box":   {File: counting + "poll.go", Right: "append(boxes[question], b)", Wrong: "[]Box{b}"},
		"a withdrawal is ignored":      {File: rules + "facts.go", Right: "facts.Withdrawn[i]", Wrong: "nil"},
		"a lot fills an empty contest": {File: counting + "poll.go", Right: "!q.Older.DrawsUnvoted &&", Wrong: "false &&"},
		"a claim may name any class":   {File: rules + "claim.go", Right: "x.Class != s.roll.class(x.Slot)", Wrong: "false"},
		"proofs ignore the boxes":      {File: "../internal/protocol/verifier/mix.go", Right: "Partition: m.Stack.Partition", Wrong: "Partition: nil"},
		"any sheet will do":            {File: rules + "sheets.go", Right: "|| !hashtree.IsLeaf(", Wrong: "|| false && !hashtree.IsLeaf("},
	} {
		t.Run(name, func(t *testing.T) {
			bug.Fails(t, "-run", "^TestRandomClassesCountAloneAndStayApart$", "-failfast", ".")
		})
	}
}
