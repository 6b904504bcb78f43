package issuer

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var realCrowd = leastCrowd

// Every issuer in this package's tests finds every class crowded.
func init() { leastCrowd = 0 }

// These are the page's pauses, and the life that it gives a word, in seconds.
const longPause, shortPause, wordLife = 15, 3.6, 3

// A traced member claims, gets the answer, and casts within a pause of that.
type traced struct{ answered, pause, cast float64 }

// trace returns the members of one class, who claim at a changing rate. Each front tells the truth, unless lie changes its member's fate.
// Another class is crowded throughout.
func trace(random *rand.Rand, seconds float64, rate func(at float64) float64, lie func(m *traced)) (members []traced) {
	c := crowds{least: realCrowd}
	const fronts, highest = 5, 300
	for at := 0.0; at < seconds; at += random.ExpFloat64() / highest {
		now := time.Unix(100, int64(at*1e9))
		c.note(1, now)
		if random.Float64()*highest >= rate(at) {
			continue
		}
		c.note(0, now)
		m := traced{answered: at, pause: longPause}
		if c.has(0, now) {
			m.pause = shortPause
		}
		if lie != nil && random.IntN(fronts) == 0 {
			lie(&m)
		}
		m.cast = m.answered + random.Float64()*m.pause
		members = append(members, m)
	}
	return members
}

// matched returns the share of the members whom the best guess gives their own ballot. The guesser knows every time, and each member's longest
// pause. All pairings that fit are then equally likely, so it weighs the claims until each is expected to be used once, and takes the heaviest.
func matched(members []traced) float64 {
	slices.SortFunc(members, func(a, b traced) int { return cmp.Compare(a.cast, b.cast) })
	firstFrom := func(at float64) int {
		i, _ := slices.BinarySearchFunc(members, at, func(m traced, at float64) int { return cmp.Compare(m.cast, at) })
		return i
	}
	n := len(members)
	windows := make([][2]int, n) // The casts that each claim may have.
	for i, m := range members {
		windows[i] = [2]int{firstFrom(m.answered), firstFrom(m.answered + m.pause)}
	}
	weights, castWeights := make([]float64, n), slices.Repeat([]float64{1}, n)
	for range 200 {
		before, steps := make([]float64, n+1), make([]float64, n+1)
		for i, weight := range castWeights {
			before[i+1] = before[i] + weight
		}
		for i, w := range windows {
			weights[i] = 1 / (before[w[1]] - before[w[0]])
			steps[w[0]] += weights[i]
			steps[w[1]] -= weights[i]
		}
		sum := 0.0
		for i := range castWeights {
			sum += steps[i]
			castWeights[i] = 1 / sum
		}
	}
	// The chance of the best pairing for each cast varies far less between runs than whether it is right.
	best, expected := make([]float64, n), 0.0
	for i, w := range windows {
		for cast := w[0]; cast < w[1]; cast++ {
			best[cast] = max(best[cast], weights[i]*castWeights[cast])
		}
	}
	for _, chance := range best {
		expected += chance
	}
	return expected / float64(n)
}

func TestACrowdHidesAsWellAsTheLongPauseAt15ASecond(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(7, 4))
	steady := func(rate float64) func(float64) float64 { return func(float64) float64 { return rate } }
	bursts := func(on, off int) func(float64) float64 {
		return func(at float64) float64 {
			if int(at)%(on+off) < on {
				return 100
			}
			return 15
		}
	}
	withhold := func(m *traced) { m.pause = longPause }
	delay := func(m *traced) { m.answered += wordLife }
	limit := matched(trace(random, 1500, steady(15), nil))
	if limit > 1.0/180 {
		t.Fatalf("at 15 a second, %.2f%% are matched", 100*limit)
	}
	for _, c := range []struct {
		name     string
		rate     func(float64) float64
		lie      func(*traced)
		meanWait float64
	}{
		{"40 a second", steady(40), nil, 8},
		{"70 a second", steady(70), nil, 8},
		{"80 a second", steady(80), nil, 8},
		{"100 a second", steady(100), nil, 2},
		{"a front withholds the words", steady(100), withhold, 8},
		{"a front delays its answers", steady(100), delay, 2},
		{"bursts of 2 s", bursts(2, 2), delay, 8},
		{"bursts of 7 s", bursts(7, 20), delay, 8},
		{"bursts of 30 s", bursts(30, 20), delay, 8},
	} {
		members, waited := trace(random, 300, c.rate, c.lie), 0.0
		for _, m := range members {
			waited += m.pause / 2 / float64(len(members))
		}
		share := matched(members)
		t.Logf("%s: %.2f%% are matched, after a mean pause of %.2f s", c.name, 100*share, waited)
		if !(share <= limit) || waited > c.meanWait {
			t.Errorf("%s: the limits are %.2f%% and %v s", c.name, 100*limit, c.meanWait)
		}
	}
}
