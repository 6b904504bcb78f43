package election_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"

	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

const vectorsDir = "../../../docs/specification/vectors/"

type countVector struct {
	Name     string `json:"name"`
	Manifest string `json:"manifest"`
	election.Facts
	Seed   count.Seed     `json:"seed"`
	Boxes  []boxVector    `json:"boxes"`
	Result *count.Result  `json:"result"`
	Digest vectortest.Hex `json:"digest"`
}

type boxVector struct {
	Classes  []int         `json:"classes"`
	Contests []int         `json:"contests"`
	Weight   int           `json:"weight"`
	Width    int           `json:"width"`
	Papers   []paperVector `json:"papers"`
}

type paperVector struct {
	Copies  int            `json:"copies"`
	Payload vectortest.Hex `json:"payload"`
}

// newCountVector counts a few seeded papers in each box, of which one is spoiled.
func newCountVector(t *testing.T, m election.Manifest, seed uint64, withdrawn map[int][]int) countVector {
	e, err := election.New(m)
	if err != nil {
		t.Fatal(err)
	}
	random, tallies := rand.New(rand.NewPCG(seed, 0)), e.NewTallies()
	v := countVector{Manifest: string(e.Bytes), Facts: election.Facts{Withdrawn: withdrawn}, Seed: count.Seed{byte(seed)}}
	for range e.Classes {
		v.Turnout = append(v.Turnout, count.Turnout{Members: 30 + 200*int(seed), Claims: 25, Ballots: 24})
	}
	for i, box := range e.Boxes {
		b := boxVector{Classes: box.Classes, Contests: box.Contests, Weight: box.Weight, Width: box.Width()}
		for left := 24 * len(box.Classes); left > 0; {
			var marks count.Marks
			for _, i := range box.Contests {
				c := e.Contests[i].Counting()
				options := random.Perm(c.Options())[:random.IntN(min(c.MaxMarks(), 3)+1)]
				for j := range options {
					options[j]++
				}
				marks = append(marks, options)
			}
			payloads, err := box.Layout.Pack(marks)
			if err != nil {
				t.Fatal(err)
			}
			paper := paperVector{Copies: min(left, 1+random.IntN(2))}
			if len(b.Papers) == 0 && i == 0 {
				payloads[0][0] = 0xff
			}
			for _, payload := range payloads {
				paper.Payload = append(paper.Payload, payload[:]...)
			}
			tallies[i].Add(slices.Repeat(payloads, paper.Copies))
			b.Papers = append(b.Papers, paper)
			left -= paper.Copies
		}
		v.Boxes = append(v.Boxes, b)
	}
	v.Result = e.Poll(v.Facts, tallies).Count(v.Seed)
	v.Digest = new(v.Result.Digest())[:]
	return v
}

func TestCountVectors(t *testing.T) {
	var log vectors
	data, err := os.ReadFile(vectorsDir + "v2/log.json")
	if err == nil {
		err = json.Unmarshal(data, &log)
	}
	if err != nil {
		t.Fatal(err)
	}
	var all []countVector
	for i, c := range []struct {
		name      string
		withdrawn map[int][]int
		edit      func(*election.Manifest)
	}{
		{"weights", nil, func(*election.Manifest) {}},
		{"withdrawals", map[int][]int{0: {2}, 1: {1}}, func(m *election.Manifest) {
			m.Contests[2].Majority = "66.67%"
			m.Contests[2].Quorum = "7"
		}},
		{"unfilled seats", map[int][]int{0: {1, 2, 4}, 1: {1, 2, 3}}, func(m *election.Manifest) {
			m.Contests[2].Majority = ""
			m.Contests[2].Quorum = ""
		}},
		{"more seats than candidates", nil, func(m *election.Manifest) {
			m.Contests[0].Seats, m.Contests[1].Seats, m.Contests[2].Majority = 5, 4, "1/2"
		}},
		{"the largest weight", nil, func(m *election.Manifest) {
			m.ClassList[2].Weight = count.MaxWeight
			m.Contests[2].Majority = "100%"
		}},
		{"ties, and no classes", nil, func(m *election.Manifest) {
			m.ClassList = nil
			m.Contests[1].Classes = nil
			m.Contests[1].Seats = 2
			m.Contests[2].ID = `"é" <\>`
			m.Contests[0].Candidates = slices.Repeat(m.Contests[0].Candidates, 3)
			m.Contests[1].Candidates = m.Contests[0].Candidates
		}},
		{"ties, and boxes of two widths", nil, func(m *election.Manifest) {
			m.ClassList[2].Weight = 1
			m.Contests[1].Seats = 130
			m.Contests[0].Candidates, m.Contests[1].Candidates = slices.Repeat(m.Contests[0].Candidates, 2), slices.Repeat(m.Contests[1].Candidates, 82)
		}},
	} {
		var m election.Manifest
		if err := json.Unmarshal([]byte(log.Manifest), &m); err != nil {
			t.Fatal(err)
		}
		c.edit(&m)
		all = append(all, newCountVector(t, m, uint64(i), c.withdrawn))
		all[i].Name = c.name
	}
	vectortest.Pin(t, vectorsDir+"v2/count.json", all)
}

// TestContestRuleVectors pins counts under every rule that version 5 added, drawn at random, with few papers so that ties are common.
func TestContestRuleVectors(t *testing.T) {
	pinContestRules(t, 5)
	pinContestRules(t, 6)
}

func pinContestRules(t *testing.T, version int) {
	cryptotest.SetGlobalRandom(t, 1)
	base := electiontest.New(t, electiontest.Config{Version: version, Suite: election.Production, Registrars: 1, Replicas: 1, Issuers: 1, Mixers: 1}).Bytes
	var all []countVector
	for seed := range uint64(4) {
		var m election.Manifest
		if err := json.Unmarshal(base, &m); err != nil {
			t.Fatal(err)
		}
		random, withdrawn := rand.New(rand.NewPCG(seed, 1)), map[int][]int{}
		m.Contests = nil
		for i := range 24 {
			c := election.Contest{ID: fmt.Sprint("c", i), Title: "C", Rule: count.Approval, Seats: 1 + random.IntN(3)}
			if i%4 > 0 {
				c.Rule = count.ScottishSTV
			}
			for j := range 2 + random.IntN(4) {
				c.Candidates = append(c.Candidates, election.Candidate{Name: string(rune('A' + j))})
			}
			if random.IntN(4) == 0 {
				withdrawn[i] = []int{1 + random.IntN(2)}
			}
			m.Contests = append(m.Contests, c)
		}
		electiontest.DrawContestRules(random, m.Contests)
		v := newCountVector(t, m, seed, withdrawn)
		v.Name = fmt.Sprint("random rules ", seed+1)
		all = append(all, v)
	}
	vectortest.Pin(t, fmt.Sprintf("%sv%d/count-rules.json", vectorsDir, version), all)
}

// TestBadContestRulesAreRefused pins manifests that each fail one check on a contest's own rules.
func TestBadContestRulesAreRefused(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	base := electiontest.New(t, electiontest.Config{Version: 5, Suite: election.Production, Registrars: 1, Replicas: 1, Issuers: 1, Mixers: 1}).Bytes
	x := []count.Limit{{Tag: "x", Least: 1}}
	bad := map[string]string{}
	for name, edit := range map[string]func(m *election.Manifest, board, audit, motion *election.Contest){
		"M1 meek in version 4":       func(m *election.Manifest, c, _, _ *election.Contest) { m.Version = 4; c.Rule = count.Meek },
		"M1 reopen in version 4":     func(m *election.Manifest, c, _, _ *election.Contest) { m.Version = 4; c.Reopen = true },
		"M1 a motion's own rule":     func(_ *election.Manifest, _, _, c *election.Contest) { c.DeclareTies = true },
		"M1 one least mark":          func(_ *election.Manifest, c, _, _ *election.Contest) { c.LeastMarks = 1 },
		"M1 least above most marks":  func(_ *election.Manifest, _, c, _ *election.Contest) { c.LeastMarks = 3 },
		"M1 more marks than options": func(_ *election.Manifest, c, _, _ *election.Contest) { c.MostMarks = 5 },
		"M1 a tag with no limit":     func(_ *election.Manifest, c, _, _ *election.Contest) { c.Candidates[0].Tags = []string{"x"} },
		"M1 a tag twice": func(_ *election.Manifest, c, _, _ *election.Contest) {
			c.Limits = x
			c.Candidates[0].Tags = []string{"x", "x"}
		},
		"M1 a limit twice":           func(_ *election.Manifest, c, _, _ *election.Contest) { c.Limits = slices.Repeat(x, 2) },
		"M1 a limit with no number":  func(_ *election.Manifest, c, _, _ *election.Contest) { c.Limits = []count.Limit{{Tag: "x"}} },
		"M1 a limit above the seats": func(_ *election.Manifest, c, _, _ *election.Contest) { c.Limits = []count.Limit{{Tag: "x", Most: 3}} },
		"M1 least above most seats": func(_ *election.Manifest, c, _, _ *election.Contest) {
			c.Limits = []count.Limit{{Tag: "x", Least: 2, Most: 1}}
		},
		"M20 too many seats": func(_ *election.Manifest, c, _, _ *election.Contest) { c.Reopen = true; c.Seats = 101 },
		"M20 a question":     func(_ *election.Manifest, c, _, _ *election.Contest) { c.Reopen = true; c.Question = true },
		"M21 reopen":         func(_ *election.Manifest, c, _, _ *election.Contest) { c.Limits = x; c.Reopen = true },
		"M21 declared ties":  func(_ *election.Manifest, c, _, _ *election.Contest) { c.Limits = x; c.DeclareTies = true },
		"M21 too many combinations": func(_ *election.Manifest, c, _, _ *election.Contest) {
			c.Seats = 1000
			c.Limits = []count.Limit{{Tag: "x", Most: 1000}, {Tag: "y", Least: 1}}
		},
		"M21 too many sets of tags": func(_ *election.Manifest, c, _, _ *election.Contest) {
			c.Candidates = slices.Repeat(c.Candidates[:1], count.MaxKinds+1)
			for bit, tag := range strings.Split("abcdefg", "") {
				c.Limits = append(c.Limits, count.Limit{Tag: tag, Most: 1})
				for i := range c.Candidates {
					if i>>bit&1 == 1 {
						c.Candidates[i].Tags = append(c.Candidates[i].Tags, tag)
					}
				}
			}
		},
		"M1 a quick vote in version 4": func(m *election.Manifest, c, _, _ *election.Contest) { m.Version = 4; c.Recommended = []int{1} },
		"M23 no such option":           func(_ *election.Manifest, c, _, _ *election.Contest) { c.Recommended = []int{5} },
		"M23 an option twice":          func(_ *election.Manifest, c, _, _ *election.Contest) { c.Recommended = []int{1, 1} },
		"M23 too many marks":           func(_ *election.Manifest, _, _, c *election.Contest) { c.Recommended = []int{1, 2} },
		"M23 too few marks":            func(_ *election.Manifest, c, _, _ *election.Contest) { c.LeastMarks = 2; c.Recommended = []int{1} },
		"M23 a set out of order":       func(_ *election.Manifest, _, c, _ *election.Contest) { c.Recommended = []int{2, 1} },
		"M22 a later contest":          func(_ *election.Manifest, c, _, _ *election.Contest) { c.WithoutWinnersOf = []string{"audit"} },
		"M22 a contest twice":          func(_ *election.Manifest, _, c, _ *election.Contest) { c.WithoutWinnersOf = []string{"board", "board"} },
		"M22 declared ties": func(_ *election.Manifest, b, c, _ *election.Contest) {
			b.DeclareTies = true
			c.WithoutWinnersOf = []string{"board"}
		},
	} {
		var m election.Manifest
		if err := json.Unmarshal(base, &m); err != nil {
			t.Fatal(err)
		}
		edit(&m, &m.Contests[0], &m.Contests[1], &m.Contests[2])
		text, err := json.MarshalIndent(m, "", " ")
		if err != nil {
			t.Fatal(err)
		}
		bad[name] = string(text) + "\n"
		if _, err := election.Load([]byte(bad[name]), false); err == nil || !strings.Contains(err.Error(), `contest "`) {
			t.Errorf("%s: %v", name, err)
		}
	}
	vectortest.Pin(t, vectorsDir+"v5/bad-contests.json", bad)
}
