package shuffler

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/group/scalar"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
)

// middle is the list between two shuffles.
type middle struct {
	*poll
	before, after mixed
}

func newMiddle(t testing.TB, g group.Group) middle {
	p := newColumnPoll(t, g, 21, 2)
	before := p.mix(0, 4, p.ballots, nil)
	return middle{p, before, p.mix(1, 4, before.output, nil)}
}

// ask returns a process with secrets of its own, and its questions about the list: one, or one for each side.
func (m middle) ask(together bool) (*shuffle.Params, []shuffle.Question) {
	p := m.again()
	output := must(p.ReadObligation(m.t.Context(), m.before.Statement, lists.Bytes(m.before.proof, 1))).Output()
	input := must(p.ReadObligation(m.t.Context(), m.after.Statement, lists.Bytes(m.after.proof, 1))).Input()
	if together {
		return p, []shuffle.Question{{Sides: []shuffle.Side{output, input}, Name: []byte("both")}}
	}
	return p, []shuffle.Question{{Sides: []shuffle.Side{output}, Name: []byte("output")}, {Sides: []shuffle.Side{input}, Name: []byte("input")}}
}

// aloud returns the true sums of a list, and whether it passes.
func (m middle) aloud(together bool, rows []byte) (all []byte, allPassed bool) {
	p, questions := m.ask(together)
	allPassed = true
	for _, q := range questions {
		sums, passed, err := p.WeighAloud(m.t.Context(), m.list(rows), lists.Work{}, q)
		if err != nil {
			m.t.Fatal(err)
		}
		all = append(all, sums...)
		allPassed = allPassed && passed
	}
	return all, allPassed
}

func (m middle) passesBy(together bool, rows, sums []byte) bool {
	p, questions := m.ask(together)
	return must(p.WeighBySums(m.t.Context(), m.list(rows), lists.Work{}, questions, sums))
}

func TestOnlyTrueSumsOfARightListPass(t *testing.T) {
	for _, g := range []group.Group{group.Ristretto255(), group.TestSmall()} {
		for _, together := range []bool{true, false} {
			m := newMiddle(t, g)
			rows := m.before.output
			sums, passed := m.aloud(together, rows)
			if !passed || !m.passesBy(together, rows, sums) {
				t.Fatalf("%s: a right list failed", g.Name())
			}
			for component := range m.Width() + 1 {
				// A liar gives the right list's sums for a wrong list, and an honest helper gives the wrong list's.
				wrong := bytes.Clone(rows)
				m.shift(wrong[m.RowSize()+component*group.ElementSize:], 1)
				sumsOfWrong, passed := m.aloud(together, wrong)
				if passed || m.passesBy(together, wrong, sums) || m.passesBy(together, wrong, sumsOfWrong) {
					t.Errorf("%s: a list passed that is wrong in component %d", g.Name(), component)
				}
			}
		}
	}
}

// The liar moves some of one window's sum to the next, so that the whole sum stays true.
func TestEveryWindowIsChecked(t *testing.T) {
	m := newMiddle(t, group.TestSmall())
	sums, _ := m.aloud(true, m.before.output)
	for at := 0; at+group.ElementSize < len(sums); at += group.ElementSize {
		moved := bytes.Clone(sums)
		m.shift(moved[at:], 1<<scalar.SumWidth)
		m.shift(moved[at+group.ElementSize:], -1)
		if m.passesBy(true, m.before.output, moved) {
			t.Errorf("a false sum at byte %d passed", at)
		}
	}
}

// watched is a group that shows the first weight of each pass over a list.
type watched struct {
	group.Group
	first *atomic.Value
}

func (g watched) WindowSumsVarTime(dst group.Points, k []group.Scalar, p group.Points, width int) {
	g.first.Store(k[0])
	g.Group.WindowSumsVarTime(dst, k, p, width)
}

// The factors meet code whose time depends on them, so what one try shows must be of no use in the next.
func TestEachTryHasNewFactors(t *testing.T) {
	g := watched{group.TestSmall(), new(atomic.Value)}
	m := newMiddle(t, g)
	sums, _ := m.aloud(true, m.before.output)
	m.passesBy(true, m.before.output, sums)
	earlier := g.first.Load()
	m.passesBy(true, m.before.output, sums)
	if g.first.Load() == earlier {
		t.Error("two tries folded a weight under the same factors")
	}
}

// Each replica gets a try, and together they must have no better chance than one.
func TestLaterSumsAreCheckedTwice(t *testing.T) {
	g := watched{group.TestSmall(), new(atomic.Value)}
	m := newMiddle(t, g)
	sums, _ := m.aloud(true, m.before.output)
	weights := map[any]bool{}
	work := lists.Work{Progress: func(fraction float64) {
		if fraction == 1 {
			weights[g.first.Load()] = true
		}
	}}
	p, questions := m.ask(true)
	if !must(p.WeighByOtherSums(t.Context(), m.list(m.before.output), work, questions, sums)) || len(weights) != 2 {
		t.Errorf("true sums failed, or passed under %d sets of factors", len(weights))
	}
}

// One proof is wrong about its output, or the other about its input.
func TestSumsHideNoWrongProof(t *testing.T) {
	for _, together := range []bool{true, false} {
		first, second := newMiddle(t, group.TestSmall()), newMiddle(t, group.TestSmall())
		first.before.proof[len(first.before.proof)-32] ^= 1
		second.after = second.mix(1, 4, second.before.output, func(output []byte) { second.shift(output[32:], 1) })
		for i, m := range []middle{first, second} {
			sums, passed := m.aloud(together, m.before.output)
			if passed || m.passesBy(together, m.before.output, sums) {
				t.Errorf("wrong proof %d passed", i)
			}
		}
	}
}

func FuzzSums(f *testing.F) {
	m := newMiddle(f, group.TestSmall())
	sums, _ := m.aloud(false, m.before.output)
	f.Add(sums)
	f.Add(sums[:len(sums)-1])
	f.Add(slices.Repeat([]byte{0xff}, len(sums)))
	f.Add(append(bytes.Clone(sums), 0))
	f.Fuzz(func(t *testing.T, given []byte) {
		here := middle{new(*m.poll), m.before, m.after}
		here.t = t
		if here.passesBy(false, m.before.output, given) != bytes.Equal(given, sums) {
			t.Error("the true sums failed, or others passed")
		}
	})
}
