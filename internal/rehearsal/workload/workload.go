// Package workload reads the description of a rehearsal, and turns it into the
// voters who will arrive. It opens no socket.
//
// The seed fixes every voter's moment, choices and behaviour, so any machine
// derives the same voters. It never feeds a key or any other secret.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"slices"
	"strconv"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// Limits on a workload file.
const (
	maxFileSize     = 4 << 20
	maxMembers      = 500_000_000
	maxSeconds      = 30 * 24 * 3600
	maxRepeats      = 100_000_000
	minGraceSeconds = 10
	// maxProblems is the most items of one list that an error names.
	maxProblems = 20
)

// Workload describes one whole election: who votes, when, how badly they
// behave, and what breaks.
type Workload struct {
	Name       string    `json:"name"`
	Seed       Seed      `json:"seed"`
	Members    int       `json:"members"`
	Classes    []Class   `json:"classes,omitempty"`
	Contests   []Contest `json:"contests"`
	Arrivals   []Segment `json:"arrivals"`
	IntakeZipf float64   `json:"intake_zipf"`
	Behaviour  Behaviour `json:"behaviour"`
	Faults     []Fault   `json:"faults"`
	// Constituencies take the place of Classes, and add their contests to those that are open to all.
	Constituencies []Constituencies `json:"constituencies,omitempty"`
	// Elections take the place of Contests and Arrivals, and are called under one charter.
	Elections []Elections `json:"elections,omitempty"`
	// Rounds take the place of Contests, and make the workload a meeting, at which the Arrivals check in.
	Rounds []Round `json:"rounds,omitempty"`
	// ThinkSeconds is the mean time between a voter's loading the page and pressing Cast.
	ThinkSeconds float64 `json:"think_seconds,omitempty"`
	// GraceSeconds, if it is given, makes the poll close by the clock.
	GraceSeconds *float64 `json:"grace_seconds,omitempty"`
}

// ByClock reports whether the poll's closing time is the end of the last segment.
// Otherwise the officer stops the poll once the last voter has finished.
func (w *Workload) ByClock() bool { return w.GraceSeconds != nil }

// Grace is the poll's grace period, rounded up to whole seconds.
func (w *Workload) Grace() time.Duration {
	if !w.ByClock() {
		return time.Second
	}
	return seconds(math.Ceil(*w.GraceSeconds))
}

// InTime returns the last moment at which a voter who arrives is owed a receipt in a
// poll that closes by the clock.
func (w *Workload) InTime() time.Duration { return w.Duration() - 2*time.Second }

// Seed is any whole number that fits 64 bits, signed or not.
type Seed uint64

// UnmarshalJSON implements json.Unmarshaler.
func (s *Seed) UnmarshalJSON(text []byte) error {
	if n, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		*s = Seed(n)
		return nil
	}
	n, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("seed: %.40s is not a whole number of up to 64 bits", text)
	}
	*s = Seed(n)
	return nil
}

// Contest is one question on the ballot, and how voters answer it.
type Contest struct {
	ID         string     `json:"id"`
	Rule       count.Rule `json:"rule"`
	Seats      int        `json:"seats,omitempty"`
	Candidates int        `json:"candidates,omitempty"`
	// Classes names those who may vote in it. Without it, all may.
	Classes []string `json:"classes,omitempty"`
	// Photos gives each candidate a photograph.
	// Turning it on shows what pictures cost voters: 25 took the p99 from 0.25 s to 0.77 s on quiet hosts. It is off since the standard workloads
	// have none, and is for an election that will. See journal/voting/new-devices.md.
	Photos bool `json:"photos,omitempty"`
	// Zipf gives option k the weight 1/k^Zipf.
	Zipf float64 `json:"zipf"`
	// MeanMarks is 1 if it is absent.
	MeanMarks *float64 `json:"mean_marks,omitempty"`
}

// Count returns the contest as the counting rules see it.
func (c Contest) Count() count.Contest {
	return count.Contest{ID: c.ID, Rule: c.Rule, Seats: c.Seats, Candidates: c.Candidates}
}

// Segment is a stretch of time in which voters arrive at one rate.
type Segment struct {
	Seconds   float64 `json:"seconds"`
	PerSecond float64 `json:"per_second"`
}

// Voters is Seconds × PerSecond, rounded down. The product is that of the
// decimals in the file: in floating point, 100 × 0.29 falls short of 29.
func (s Segment) Voters() int {
	product := new(big.Rat).Mul(decimal(s.Seconds), decimal(s.PerSecond))
	return int(new(big.Int).Quo(product.Num(), product.Denom()).Int64())
}

// Duration is the length of the segment.
func (s Segment) Duration() time.Duration { return seconds(s.Seconds) }

func decimal(x float64) *big.Rat {
	r, _ := new(big.Rat).SetString(strconv.FormatFloat(x, 'g', -1, 64))
	return r
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Behaviour gives the share of arriving voters who misbehave in each way.
// HotVoters and HotRepeats are counts.
type Behaviour struct {
	RetrySame        float64 `json:"retry_same,omitempty"`
	SecondBallot     float64 `json:"second_ballot,omitempty"`
	SecondCredential float64 `json:"second_credential,omitempty"`
	Abandon          float64 `json:"abandon,omitempty"`
	Ineligible       float64 `json:"ineligible,omitempty"`
	ForgedCredential float64 `json:"forged_credential,omitempty"`
	CopiedCiphertext float64 `json:"copied_ciphertext,omitempty"`
	Blank            float64 `json:"blank,omitempty"`
	Undecodable      float64 `json:"undecodable,omitempty"`
	Paper            float64 `json:"paper,omitempty"`
	PaperAndOnline   float64 `json:"paper_and_online,omitempty"`
	HotVoters        int     `json:"hot_voters,omitempty"`
	HotRepeats       int     `json:"hot_repeats,omitempty"`
}

// Load reads and checks a workload file.
func Load(path string) (*Workload, error) {
	data, err := record.ReadFile(path, maxFileSize)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse checks a workload. An error names the field that is unknown or out of range.
func Parse(data []byte) (*Workload, error) {
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("a workload file has at most %d MiB", maxFileSize>>20)
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	w := new(Workload)
	if err := decoder.Decode(w); err != nil {
		return nil, explain(err, data)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return nil, errors.New("there is more text after the workload")
	}
	if err := w.Validate(); err != nil {
		return nil, err
	}
	return w, nil
}

func explain(err error, data []byte) error {
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && e.Field != "" {
		return fmt.Errorf("%s: %.40s is the wrong kind of value for this field", e.Field, e.Value)
	}
	if e, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:e.Offset], []byte("\n")), err)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the file ends before the workload does")
	}
	return err
}

// Validate checks that every value is in its range.
func (w *Workload) Validate() error {
	problems := []error{
		inRange("members", w.Members, 1, maxMembers),
		notNegative("intake_zipf", w.IntakeZipf),
		inRange("think_seconds", w.ThinkSeconds, 0, maxSeconds),
		w.Behaviour.validate(),
	}
	switch {
	case len(w.Rounds) > 0:
		problems = append(problems, w.validateRounds())
	case len(w.Elections) > 0:
		problems = append(problems, w.validateElections())
	default:
		problems = append(problems, w.validateContests(), w.validateClasses(), w.validateClassesOf("contests", w.Contests), w.validateArrivals())
	}
	if w.ByClock() {
		problems = append(problems, inRange("grace_seconds", *w.GraceSeconds, minGraceSeconds, maxSeconds))
	}
	for i, f := range w.Faults {
		if err := f.validate(); err != nil {
			problems = append(problems, fmt.Errorf("faults[%d].%w", i, err))
		} else if f.Round() > len(w.Rounds) {
			problems = append(problems, fmt.Errorf("faults[%d].at: the workload has no round %d", i, f.Round()))
		}
		problems = slices.DeleteFunc(problems, isNil)
		if len(problems) >= maxProblems {
			break
		}
	}
	if err := errors.Join(problems...); err != nil {
		return err
	}
	return w.validateTurnout()
}

func (w *Workload) validateContests() error {
	if len(w.Contests) > 0 || len(w.Constituencies) == 0 {
		if err := validateBallot("contests", nil, w.Contests); err != nil {
			return err
		}
	}
	if err := w.validateConstituencies(); err != nil {
		return err
	}
	return inRange("contests: the candidates with photos", w.Photos(), 0, election.MaxImages)
}

// validateBallot checks the contests in a field, which share a ballot with some earlier ones.
func validateBallot(field string, earlier, contests []Contest) error {
	if _, err := layOut(slices.Concat(earlier, contests)); err != nil {
		return fmt.Errorf("%s: %w", field, err)
	}
	var problems []error
	for i, c := range contests {
		at := fmt.Sprintf("%s[%d]", field, i)
		problems = append(problems, notNegative(at+".zipf", c.Zipf))
		if c.Rule != count.Motion {
			problems = append(problems, inRange(at+".seats", c.Seats, 1, c.Candidates))
		}
		if c.MeanMarks != nil {
			problems = append(problems, inRange(at+".mean_marks", *c.MeanMarks, 1, float64(c.Count().MaxMarks())))
		}
	}
	return errors.Join(problems...)
}

func (w *Workload) validateArrivals() error {
	var problems []error
	var total float64
	for i, s := range w.Arrivals {
		total += s.Seconds
		problems = append(problems,
			inRange(fmt.Sprintf("arrivals[%d].seconds", i), s.Seconds, 0, maxSeconds),
			inRange(fmt.Sprintf("arrivals[%d].per_second", i), s.PerSecond, 0, maxMembers))
		problems = slices.DeleteFunc(problems, isNil)
		if len(problems) >= maxProblems {
			break
		}
	}
	if err := errors.Join(problems...); err != nil {
		return err
	}
	return inRange("arrivals: the seconds in all", total, 0, maxSeconds)
}

// validateTurnout checks that the roll has a slot for each voter who needs one.
func (w *Workload) validateTurnout() error {
	voters := w.Voters()
	if voters <= w.Members {
		return nil
	}
	tooMany := fmt.Errorf("arrivals: %d voters arrive, but members is only %d", voters, w.Members)
	if voters > maxMembers {
		return tooMany
	}
	for a := range w.Schedule() {
		if a.member >= w.Members && a.Intent != Ineligible {
			return tooMany
		}
	}
	return nil
}

func (b Behaviour) validate() error {
	share := func(name string, value float64) error { return inRange("behaviour."+name, value, 0, 1) }
	return errors.Join(
		share("retry_same", b.RetrySame),
		share("second_ballot", b.SecondBallot),
		share("second_credential", b.SecondCredential),
		share("abandon", b.Abandon),
		share("ineligible", b.Ineligible),
		share("forged_credential", b.ForgedCredential),
		share("copied_ciphertext", b.CopiedCiphertext),
		share("blank", b.Blank),
		share("undecodable", b.Undecodable),
		share("paper", b.Paper),
		share("paper_and_online", b.PaperAndOnline),
		inRange("behaviour.hot_voters", b.HotVoters, 0, maxMembers),
		inRange("behaviour.hot_repeats", b.HotRepeats, 0, maxRepeats),
	)
}

func inRange[T int | float64](name string, value, low, high T) error {
	if value < low || value > high {
		return fmt.Errorf("%s must be from %.15g to %.15g, not %.15g", name, float64(low), float64(high), float64(value))
	}
	return nil
}

func isNil(err error) bool { return err == nil }

func notNegative(name string, value float64) error {
	if value < 0 {
		return fmt.Errorf("%s must be 0 or more, not %v", name, value)
	}
	return nil
}

func layOut(contests []Contest) (*count.Layout, error) {
	counted := make([]count.Contest, len(contests))
	for i, c := range contests {
		counted[i] = c.Count()
	}
	return count.NewLayout(counted)
}

// Voters is the number of voters who arrive.
func (w *Workload) Voters() int {
	total := 0
	for _, s := range w.Arrivals {
		total += s.Voters()
	}
	return total
}

// Duration is the time from the start of the first segment to the end of the last.
func (w *Workload) Duration() time.Duration {
	var total time.Duration
	for _, s := range w.Arrivals {
		total += s.Duration()
	}
	return total
}
