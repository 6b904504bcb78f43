package boardapi

import (
	"context"
	"slices"
	"time"

	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

const (
	// agreePatience is how long the other replicas get to catch up with one that is ahead.
	agreePatience = 3 * time.Second
	agreePause    = 50 * time.Millisecond
)

// A survey asks all replicas for something that none of them can prove.
type survey[T any] struct {
	ask func(context.Context, remote.Peer) (*T, error)
	// compare orders answers by how far their replicas have come.
	compare func(a, b *T) int
	// same reports whether two answers agree on all that the caller will act on.
	same func(a, b *T) bool
	// least is how many replicas must agree on the answer.
	least int
}

// best returns the most advanced answer that a second replica bears out, so that one
// liar cannot be believed merely by claiming the longest log. If no two agree, it returns
// the most advanced. If no replica answers, or fewer than least agree, it returns nil and their errors.
func (s survey[T]) best(ctx context.Context, replicas []remote.Peer) (*T, []error) {
	for end := time.Now().Add(agreePatience); ; {
		answers, errs := parallel.Map(replicas, func(replica remote.Peer) (*T, error) { return s.ask(ctx, replica) })
		answers = slices.DeleteFunc(answers, func(a *T) bool { return a == nil })
		if len(answers) == 0 {
			return nil, errs
		}
		slices.SortStableFunc(answers, func(a, b *T) int { return s.compare(b, a) })
		// Of two that agree, the second counts: a liar could copy a lagging replica's answer and claim to be ahead.
		second := slices.IndexFunc(answers, func(a *T) bool {
			return a != answers[slices.IndexFunc(answers, func(b *T) bool { return s.same(a, b) })]
		})
		agreeing := slices.DeleteFunc(slices.Clone(answers), func(a *T) bool { return !s.same(a, answers[max(second, 0)]) })
		isSettled := (len(answers) == 1 || second == 1) && len(agreeing) >= s.least
		if !isSettled && time.Now().Before(end) && wait.Sleep(ctx, agreePause) {
			continue
		}
		if len(agreeing) < s.least {
			return nil, errs
		}
		return agreeing[0], nil
	}
}
