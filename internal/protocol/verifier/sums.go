package verifier

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/election"
)

// Mixers have the most to do after the close, and replicas weigh every list anyway. So a replica keeps the window
// sums of each list, and a mixer checks those against the list, which costs a third as much and needs no trust.
// That check can only accept. Without true sums, or if they show a fault, the mixer weighs the list in full.

const (
	// leastSummed is the number of ballots from which window sums repay a request.
	leastSummed = 1 << 10
	// A mixer waits for sums for sumsWait, and sumsWaitPerElement for each element of the list.
	sumsWait, sumsWaitPerElement = 2 * time.Second, 2 * time.Microsecond
)

// The first byte of an answer says how the sides that were asked for were weighed. Their sums follow.
const (
	together = iota
	singly
)

// ErrNoSums says that a verifier will never have the sums that are asked for.
var ErrNoSums = errors.New("the list was not weighed for exactly those sides")

// A SumsRequest asks replicas for their answers from Verifier.Sums.
type SumsRequest struct {
	Box   int
	Sides []election.Hash
	// An answer must have at most Limit bytes, and come within Timeout.
	Limit   int
	Timeout time.Duration
}

// AskSums gives replicas' answers to try, one at a time, and reports whether one has passed.
// It fails only if try does, or ctx ends.
type AskSums func(ctx context.Context, request SumsRequest, try func(answer []byte) (passed bool, err error)) (bool, error)

// weighing is one pass over a list, for the sides with these names. It has no sums if the list was malformed.
type weighing struct {
	sides []election.Hash
	sums  []byte
}

// nextSide names the side of a check that is weighed next.
func (c check) nextSide() election.Hash {
	return sha256.Sum256(append([]byte{byte(len(c.sides))}, c.key...))
}

func question(names []election.Hash, sides []shuffle.Side) shuffle.Question {
	q := shuffle.Question{Sides: sides}
	for _, name := range names {
		q.Name = append(q.Name, name[:]...)
	}
	return q
}

// asksForSums reports whether the stack's lists are checked against replicas' sums.
func (b *Stack) asksForSums() bool { return b.v.config.AskSums != nil && b.input.Rows >= leastSummed }

// weighBySums reports whether some replica's sums show that the list meets the next side of every check.
// It calls beginPass before it reads the list.
func (b *Stack) weighBySums(ctx context.Context, list lists.List, checks []check, sides []shuffle.Side, beginPass func()) (bool, error) {
	names := nextSides(checks)
	timeout := min(sumsWait+time.Duration(b.elements())*sumsWaitPerElement, b.longestDelay())
	request := SumsRequest{Box: b.Index, Sides: names, Limit: 1 + b.mix.Params.MaxSumsSize(), Timeout: timeout}
	weigh := b.mix.Params.WeighBySums
	return b.v.config.AskSums(ctx, request, func(answer []byte) (bool, error) {
		if len(answer) == 0 {
			return false, nil
		}
		beginPass()
		passed, err := weigh(ctx, list, b.progress(checks[0].item), questions(answer[0], names, sides), answer[1:])
		weigh = b.mix.Params.WeighByOtherSums
		return passed, err
	})
}

// questions returns those that an answer is about, given its first byte.
func questions(form byte, names []election.Hash, sides []shuffle.Side) (all []shuffle.Question) {
	if form != singly {
		return []shuffle.Question{question(names, sides)}
	}
	for i := range sides {
		all = append(all, question(names[i:i+1], sides[i:i+1]))
	}
	return all
}

func nextSides(checks []check) (names []election.Hash) {
	for _, c := range checks {
		names = append(names, c.nextSide())
	}
	return names
}

// weighAloud keeps a list's sums for the next side of every check, and reports whether the list meets them all.
func (b *Stack) weighAloud(ctx context.Context, list lists.List, checks []check, sides []shuffle.Side) (bool, error) {
	names := nextSides(checks)
	sums, passed, err := b.mix.Params.WeighAloud(ctx, list, b.progress(checks[0].item), question(names, sides))
	if err != nil {
		return false, err
	}
	b.update(func() {
		for _, name := range names {
			b.sums[name] = weighing{names, sums}
		}
	})
	return passed, nil
}

// Sums waits until a verifier that keeps sums has weighed a list for the sides with these names, and returns
// the answer for AskSums.
func (v *Verifier) Sums(ctx context.Context, box int, sides []election.Hash) ([]byte, error) {
	if _, err := v.Wait(ctx, func(s Status) bool { return s.Closed }); err != nil {
		return nil, err
	}
	b := v.Stack(box)
	if b == nil || len(sides) == 0 || len(sides) > shuffle.MaxQuestions {
		return nil, ErrNoSums
	}
	answer := []byte{singly}
	for _, name := range sides {
		watch := func() (weighing, <-chan struct{}) {
			b.v.mu.Lock()
			defer b.v.mu.Unlock()
			return b.sums[name], b.changed.Next()
		}
		found, err := await(ctx, watch, func(w weighing) bool { return w.sides != nil })
		switch {
		case err != nil:
			return nil, err
		case found.sums == nil:
			return nil, ErrNoSums
		case slices.Equal(found.sides, sides):
			return append([]byte{together}, found.sums...), nil
		case len(found.sides) > 1:
			return nil, ErrNoSums
		}
		answer = append(answer, found.sums...)
	}
	return answer, nil
}
