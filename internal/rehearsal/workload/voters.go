package workload

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"hustings/internal/protocol/count"
)

// Intent is what a voter has come to do.
type Intent string

// The intents. Where a voter draws two, the earlier one here wins.
const (
	Ineligible       Intent = "ineligible"
	Paper            Intent = "paper"
	Abandon          Intent = "abandon"
	ForgedCredential Intent = "forged_credential"
	CopiedCiphertext Intent = "copied_ciphertext"
	Undecodable      Intent = "undecodable"
	Blank            Intent = "blank"
	Vote             Intent = "vote"
)

// CastsValidBallot reports whether such a voter must end with a receipt.
func (i Intent) CastsValidBallot() bool { return i == Vote || i == Blank || i == Undecodable }

// Arrival is one voter's moment and behaviour.
type Arrival struct {
	// Number counts from 0, in order of arrival.
	Number int
	// At is the time after the start of the first segment.
	At     time.Duration
	Intent Intent
	// Slot is the voter's place in the roll. An ineligible voter aims at
	// somebody else's slot with a wrong code, or at one past the end.
	Slot int
	// Class is the index of the slot's class.
	Class int
	// RetrySame, SecondBallot and SecondCredential go with any intent.
	RetrySame, SecondBallot, SecondCredential bool
	// PostsPaper says that the voter returns a paper ballot, whether or not they also vote online.
	PostsPaper bool
	// Later puts the request for a second credential after the first is answered.
	Later bool
	// Repeats is how often a hot voter repeats their requests.
	Repeats int

	member int // eligible voters who arrived earlier
}

// The independent streams of random numbers that a seed gives.
const (
	streamSchedule = iota
	streamChoices
	streamFaults
	streamSizes
	streamElections
	streamRounds
)

func (s Seed) stream(purpose, number int) *rand.Rand {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[0:], uint64(s))
	binary.LittleEndian.PutUint64(key[8:], uint64(purpose))
	binary.LittleEndian.PutUint64(key[16:], uint64(number))
	return rand.New(rand.NewChaCha8(key))
}

// Schedule yields every voter in order of arrival, in constant memory.
func (w *Workload) Schedule() iter.Seq[Arrival] {
	return func(yield func(Arrival) bool) {
		r := w.Seed.stream(streamSchedule, 0)
		stride, offset, roll := evenStride(w.Members), r.IntN(w.Members), w.Roll()
		voters, hot := w.Voters(), w.Behaviour.HotVoters
		number, member := 0, 0
		for at := range w.moments(r) {
			a := w.Behaviour.draw(r)
			a.Number = number
			a.At = at
			a.member = member
			if a.Intent == Ineligible {
				a.Slot = r.IntN(2 * w.Members)
			} else {
				a.Slot = (member*stride + offset) % w.Members
				member++
			}
			a.Class = roll.Class(a.Slot % w.Members)
			if r.IntN(voters-number) < hot {
				a.Repeats = w.Behaviour.HotRepeats
				hot--
			}
			if !yield(a) {
				return
			}
			number++
		}
	}
}

// moments yields uniformly random times in each segment, in rising order: the
// least of n uniform values leaves a share U^(1/n) of the range to the others.
func (w *Workload) moments(r *rand.Rand) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		var end time.Duration
		for _, s := range w.Arrivals {
			end += s.Duration()
			left := float64(s.Duration())
			for n := s.Voters(); n > 0; n-- {
				left *= math.Pow(r.Float64(), 1/float64(n))
				if !yield(end - max(1, time.Duration(left))) {
					return
				}
			}
		}
	}
}

// evenStride returns a stride that visits each of n slots once. It is close to n over the
// golden ratio, so the voters of any stretch of time spread evenly over the classes.
func evenStride(n int) int {
	for stride := max(1, int(math.Round(float64(n)/math.Phi))); ; stride++ {
		a, b := stride, n
		for b != 0 {
			a, b = b, a%b
		}
		if a == 1 {
			return stride
		}
	}
}

func (b Behaviour) draw(r *rand.Rand) Arrival {
	a := Arrival{
		Intent:           Vote,
		RetrySame:        r.Float64() < b.RetrySame,
		SecondBallot:     r.Float64() < b.SecondBallot,
		SecondCredential: r.Float64() < b.SecondCredential,
		Later:            r.IntN(2) == 0,
	}
	for _, option := range []struct {
		intent Intent
		share  float64
	}{
		{Ineligible, b.Ineligible}, {Abandon, b.Abandon}, {ForgedCredential, b.ForgedCredential},
		{CopiedCiphertext, b.CopiedCiphertext}, {Undecodable, b.Undecodable}, {Blank, b.Blank},
	} {
		if r.Float64() < option.share && a.Intent == Vote {
			a.Intent = option.intent
		}
	}
	return b.drawPaper(r, a)
}

// Choices is what one voter picks. Their marks have a list for each contest of their class.
type Choices struct {
	// Issuer and Intake are the nodes that the voter tries first, from 0.
	Issuer, Intake int
	// Marks is the vote, and OtherMarks that of a second ballot.
	Marks, OtherMarks count.Marks
	// PaperMarks is nil unless the voter posts a paper.
	PaperMarks count.Marks
	// Think is the time between loading the page and pressing Cast.
	Think time.Duration
}

// Choose draws the choices of a voter who has so many issuers and intake nodes to pick from.
func (w *Workload) Choose(a Arrival, issuers, intakes int) Choices {
	r := w.Seed.stream(streamChoices, a.Number)
	contests := w.contestsOf(a.Class)
	c := Choices{Marks: drawMarks(r, contests, a.Intent)}
	if a.SecondBallot {
		c.OtherMarks = drawMarks(r, contests, a.Intent)
	}
	c.Issuer = drawZipf(r, issuers, 1, w.IntakeZipf)[0] - 1
	c.Intake = drawZipf(r, intakes, 1, w.IntakeZipf)[0] - 1
	c.Think = min(seconds(r.ExpFloat64()*w.ThinkSeconds), w.longestThought())
	if a.PostsPaper {
		c.PaperMarks = paperMarks(r, contests, a.Intent, c.Marks)
	}
	return c
}

// longestThought cuts short one voter in 500 million.
func (w *Workload) longestThought() time.Duration { return seconds(20 * w.ThinkSeconds) }

func drawMarks(r *rand.Rand, contests []Contest, intent Intent) count.Marks {
	marks := make(count.Marks, len(contests))
	if intent == Blank {
		return marks
	}
	for i, c := range contests {
		// One mark is certain, and each further one has the chance that gives the mean.
		n, further := 1, c.Count().MaxMarks()-1
		if c.MeanMarks != nil {
			for range further {
				if r.Float64()*float64(further) < *c.MeanMarks-1 {
					n++
				}
			}
		}
		marks[i] = drawZipf(r, c.Count().Options(), n, c.Zipf)
	}
	return marks
}

// drawZipf draws n of the options 1 to options without replacement, option k
// with weight 1/k^zipf. It races exponential clocks, in logarithms so that no
// weight underflows.
func drawZipf(r *rand.Rand, options, n int, zipf float64) []int {
	type clock struct {
		option int
		rings  float64
	}
	clocks := make([]clock, options)
	for i := range clocks {
		clocks[i] = clock{i + 1, math.Log(r.ExpFloat64()) + zipf*math.Log(float64(i+1))}
	}
	slices.SortFunc(clocks, func(a, b clock) int { return cmp.Compare(a.rings, b.rings) })
	drawn := make([]int, n)
	for i := range drawn {
		drawn[i] = clocks[i].option
	}
	return drawn
}
