package verifier

import (
	"context"
	"time"

	"hustings/internal/crypto/shuffle"
)

// A link's output is the next link's input, and weighing it for both proofs costs no more than for the
// first alone. But a live mix brings its proofs one hop apart. So the check of an output lingers until the
// next proof is in the log. That changes no verdict, and only delays one.

// lingerPerElement is more than a hop takes for each element of its list, even on a crowded machine.
const lingerPerElement = 15 * time.Microsecond

// lingerPerStack is about what each other stack adds to a hop, or to the wait for the result, since all are mixed at once.
const lingerPerStack = 40 * time.Millisecond

// resultDelay is more than the replicas usually take from the last proof of the slices to the result.
const resultDelay = 3 * time.Second

// lingerFor returns how long the next step of a link's check waits for the next link's proof. The last two
// lists do not wait, since the result would. But a check by sums gains nothing by taking one side early. The
// limit keeps a silent mixer from holding up the verdict on the one before it.
func (b *Stack) lingerFor(it item) time.Duration {
	outputIsNext := it.shuffle.Role == shuffle.Alone && b.weighed[it.key] == 1
	after := len(b.v.election.Mixers) - 1 - it.shuffle.Position
	if !outputIsNext || after < 1 || after == 1 && !b.asksForSums() {
		return 0
	}
	return b.longestLinger()
}

// lingerForResult returns how long the check of the slices waits for the result. A party that does not count
// checks them only to learn whether it must publish its shares in full, which a result makes needless.
func (b *Stack) lingerForResult() time.Duration {
	if b.v.config.Scope >= ScopeCount {
		return 0
	}
	return min(b.longestLinger(), resultDelay+b.lingerForOthers())
}

// longestLinger is 0 unless the verifier follows a live log.
func (b *Stack) longestLinger() time.Duration {
	if b.v.config.Store == nil {
		return 0
	}
	return min(time.Duration(b.elements())*lingerPerElement+b.lingerForOthers(), b.longestDelay())
}

func (b *Stack) lingerForOthers() time.Duration {
	return time.Duration(len(b.v.stacks)-1) * lingerPerStack
}

// elements is the number of elements in each of the stack's lists.
func (b *Stack) elements() int { return b.input.Rows * (b.Width() + 1) }

// longestDelay bounds any wait of a check.
func (b *Stack) longestDelay() time.Duration {
	return time.Duration(b.v.election.MixerDeadlineSeconds) * time.Second / 8
}

// linger waits until the job's time for that is over, or the stack has other plans.
func (b *Stack) linger(ctx context.Context, j *job) error {
	if j.linger == 0 {
		return nil
	}
	over := time.After(j.linger)
	for {
		b.v.mu.Lock()
		now, changed := b.plan(), b.changed.Next()
		b.v.mu.Unlock()
		if now == nil || now.linger == 0 {
			return nil
		}
		select {
		case <-over:
			return nil
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
