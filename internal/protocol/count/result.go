package count

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Result is the outcome of a whole election.
type Result struct {
	// Ballots includes the blank and the spoiled ones.
	Ballots int `json:"ballots"`
	// Blank counts the ballots that mark nothing in any contest.
	Blank    int             `json:"blank"`
	Spoiled  int             `json:"spoiled"`
	Contests []ContestResult `json:"contests"`
}

// ContestResult is the outcome of one contest, stage by stage. Approval and
// motions have one stage.
type ContestResult struct {
	ID   string `json:"id"`
	Rule Rule   `json:"rule"`
	// Valid and Blank count the unspoiled ballots with and without a mark here.
	Valid int `json:"valid"`
	Blank int `json:"blank"`
	// Winners is in rising order. A motion has one: For if more voted for it
	// than against, and otherwise Against.
	Winners []int `json:"winners"`
	// Quota is 0 unless the rule is STV.
	Quota  int     `json:"quota,omitempty"`
	Stages []Stage `json:"stages"`
	// Seed is what this contest's lots are drawn from.
	Seed Seed `json:"seed"`
}

// Margin is the lowest winner's lead over the highest loser, at the last stage
// at which a loser was still in the count. It reports false if nobody lost. In
// STV it shows how close the last seat was: fewer ballots might change the
// result through an earlier stage.
func (r *ContestResult) Margin() (Votes, bool) {
	totals := r.Stages[len(r.Stages)-1].Votes
	if r.Rule == Motion {
		totals = totals[:Against]
	}
	continuing := len(totals) - len(r.Winners)
	if continuing == 0 {
		return 0, false
	}
	for _, stage := range r.Stages {
		if stage.Excluded != 0 {
			continuing--
		}
	}
	if continuing == 0 {
		totals = r.Stages[len(r.Stages)-2].Votes
	}
	var winners, losers Totals
	for i, v := range totals {
		if slices.Contains(r.Winners, i+1) {
			winners = append(winners, v)
		} else {
			losers = append(losers, v)
		}
	}
	return slices.Min(winners) - slices.Max(losers), true
}

// Stage is the first preferences, one surplus or one exclusion.
type Stage struct {
	Stage int `json:"stage"`
	// Surplus or Excluded is the candidate whose papers moved, after stage 1.
	Surplus  int `json:"surplus,omitempty"`
	Excluded int `json:"excluded,omitempty"`
	// Lot lists the tied candidates, if a lot decided this stage.
	Lot []int `json:"lot,omitempty"`
	// Votes holds the totals at the end of the stage.
	Votes Totals `json:"votes"`
	// NonTransferable is all that has left the count so far, cut fractions included.
	NonTransferable Votes `json:"non_transferable,omitempty"`
	// Elected lists, in rising order, those elected at the end of the stage.
	Elected []int `json:"elected,omitempty"`
}

// Votes is a number of votes in units of 0.00001.
type Votes int64

// OneVote is the value of a paper that no surplus has reduced.
const OneVote Votes = 100_000

// String gives all five decimal places.
func (v Votes) String() string { return fmt.Sprintf("%d.%05d", v/OneVote, v%OneVote) }

// Short is String without the decimal places of a whole number.
func (v Votes) Short() string { return strings.TrimSuffix(v.String(), ".00000") }

// MarshalText implements encoding.TextMarshaler.
func (v Votes) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText accepts what MarshalText writes, and nothing else.
func (v *Votes) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(strings.Replace(string(text), ".", "", 1), 10, 63)
	if err != nil || Votes(n).String() != string(text) {
		return fmt.Errorf("%q is not a number of votes with five decimal places", text)
	}
	*v = Votes(n)
	return nil
}

// Totals holds the votes of option i+1 at index i. In JSON it is an object
// whose keys are the options' numbers.
type Totals []Votes

// MarshalJSON implements json.Marshaler.
func (t Totals) MarshalJSON() ([]byte, error) {
	out := []byte{'{'}
	for i, v := range t {
		if i > 0 {
			out = append(out, ',')
		}
		out = fmt.Appendf(out, `"%d":"%s"`, i+1, v)
	}
	return append(out, '}'), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *Totals) UnmarshalJSON(data []byte) error {
	var byOption map[int]Votes
	if err := json.Unmarshal(data, &byOption); err != nil {
		return err
	}
	*t = make(Totals, len(byOption))
	for option, v := range byOption {
		if option < 1 || option > len(*t) {
			return fmt.Errorf("totals for %d options include option %d", len(*t), option)
		}
		(*t)[option-1] = v
	}
	return nil
}

// Digest is a hash of the numbers of ballots, the winners, and every total at
// every stage. Two counts agree exactly when their digests do.
func (r *Result) Digest() [sha256.Size]byte {
	h := sha256.New()
	buf := []byte("hustings/v1/result")
	put := func(values ...int) {
		for _, v := range values {
			buf = binary.BigEndian.AppendUint64(buf, uint64(v))
		}
	}
	put(r.Ballots, r.Blank, r.Spoiled, len(r.Contests))
	for _, c := range r.Contests {
		put(c.Valid, c.Blank, c.Quota, len(c.Winners))
		put(c.Winners...)
		put(len(c.Stages))
		for _, stage := range c.Stages {
			for _, v := range stage.Votes {
				buf = binary.BigEndian.AppendUint64(buf, uint64(v))
			}
			h.Write(buf)
			buf = buf[:0]
		}
	}
	h.Write(buf)
	return [sha256.Size]byte(h.Sum(nil))
}

// Seed is the randomness that lots are drawn from. Its text form is hexadecimal.
type Seed [32]byte

// MarshalText implements encoding.TextMarshaler.
func (s Seed) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Seed) UnmarshalText(text []byte) error {
	raw, err := hex.DecodeString(string(text))
	if err != nil || len(raw) != len(s) {
		return fmt.Errorf("a seed is %d hexadecimal digits", 2*len(s))
	}
	*s = Seed(raw)
	return nil
}

func (s Seed) derive(label string, numbers ...int) Seed {
	input := append([]byte(label), s[:]...)
	for _, n := range numbers {
		input = binary.BigEndian.AppendUint64(input, uint64(n))
	}
	return sha256.Sum256(input)
}

// forContest gives the contest at index i, from 0, a seed of its own.
func (s Seed) forContest(i int) Seed { return s.derive("hustings/v1/contest-seed", i) }

// draw returns the candidates in the order in which the lot of a stage draws them.
func (s Seed) draw(stage int, candidates []int) []int {
	tickets := make(map[int]Seed, len(candidates))
	for _, c := range candidates {
		tickets[c] = s.derive("hustings/v1/lot", stage, c)
	}
	return slices.SortedFunc(slices.Values(candidates), func(a, b int) int {
		ticketA, ticketB := tickets[a], tickets[b]
		return bytes.Compare(ticketA[:], ticketB[:])
	})
}
