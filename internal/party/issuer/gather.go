package issuer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// A voter asks one issuer, which gathers the other issuers' shares. This file has both
// sides of that exchange, and docs/specification/http.md describes its messages.

const (
	// maxGathered is the largest number of claims in one request to another issuer.
	maxGathered = 256
	// gatherTimeout bounds the work on one batch, both here and at the other issuers.
	gatherTimeout = 4 * time.Second

	shareSize = len(blindsig.Share{})
)

// A request is a voter's claim, with a checkpoint that covers the slot's first claim.
type request struct {
	claim
	checkpoint record.Checkpoint
	// place is its index in the batch from its front.
	place int
}

// An answer is the body of the reply to a voter, or the reason for a refusal.
type answer struct {
	body []byte
	err  error
}

// answerBatch signs some claims and, at the same time, has enough other issuers sign them.
func (is *issuer) answerBatch(requests []request) []answer {
	claims, latest := make([]claim, len(requests)), requests[0].checkpoint
	for i, r := range requests {
		claims[i] = r.claim
		if r.checkpoint.N > latest.N {
			latest = r.checkpoint
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), gatherTimeout)
	defer cancel()
	own := sync.OnceValues(func() ([]signResult, error) { return is.sign(ctx, latest, claims) })
	go own() //nolint:errcheck // The call below gets its outcome.
	others, othersErr := is.gather(ctx, latest, claims, own)
	mine, err := own()

	signers := slices.Sorted(maps.Keys(others))
	var words []byte
	// A device needs every signer's word.
	if err == nil && othersErr == nil && !slices.ContainsFunc(signers, func(other int) bool { return len(others[other]) == len(claims)*shareSize }) {
		words = is.words(claims, mine)
	}
	answers := make([]answer, len(requests))
	for i := range answers {
		switch a := &answers[i]; {
		case err != nil:
			a.err = err
		case mine[i].err != nil:
			a.err = mine[i].err
		case othersErr != nil:
			a.err = othersErr
		default:
			a.body = append(append(make([]byte, 0, (1+len(others))*(1+shareSize)), byte(is.Self.Index)), mine[i].share[:]...)
			for _, other := range signers {
				a.body = append(append(a.body, byte(other)), others[other][i*shareSize:][:shareSize]...)
			}
			if place := i / frontapi.WordSlots * frontapi.WordSize; words != nil {
				a.body = append(append(a.body, byte(is.Self.Index)), words[place:][:frontapi.WordSize]...)
				for _, other := range signers {
					a.body = append(append(a.body, byte(other)), others[other][len(claims)*shareSize+place:][:frontapi.WordSize]...)
				}
			}
		}
	}
	return answers
}

// gather returns enough other issuers' shares, with any words on the crowd, by issuer, to make a threshold with this
// issuer's own. Another issuer counts only if it signs every claim that this one signs.
func (is *issuer) gather(ctx context.Context, c record.Checkpoint, claims []claim, own func() ([]signResult, error)) (map[int][]byte, error) {
	need := is.Election.IssuerThreshold - 1
	if need == 0 {
		return nil, nil
	}
	message := record.AppendBundle(binary.BigEndian.AppendUint32(nil, uint32(c.N)), c.Note)
	for _, claim := range claims {
		message = record.AppendBundle(message, claim.raw)
	}
	size := len(claims) * shareSize
	withWords := size + wordsSize(len(claims))
	plan := is.gatherPlan()
	plan.Choosy = true
	shares, failures := hedge.Gather(ctx, is.others, plan, func(other int) ([]byte, error) {
		// A call is not cancelled when a faster issuer has answered, since that may close its connection.
		shares, err := is.ask(context.Background(), other, "/shares", message, withWords, gatherTimeout)
		if err != nil {
			return nil, err
		} else if len(shares) != size && len(shares) != withWords {
			return nil, fmt.Errorf("it gave %d bytes of shares, not %d", len(shares), size)
		}
		mine, _ := own() // If this issuer could not sign, the caller fails the whole batch.
		for i, s := range mine {
			if s.err == nil && blindsig.Share(shares[i*shareSize:]) == (blindsig.Share{}) {
				return nil, errors.New("it will not sign a claim that comes first in this issuer's log")
			}
		}
		return shares, nil
	})
	if len(shares) == need {
		return shares, nil
	}
	err := fmt.Errorf("%d other issuers gave their shares, and %d must", len(shares), need)
	for other, failure := range failures {
		// The error is not wrapped, because another issuer's refusal must not become this one's answer.
		err = fmt.Errorf("%w; %s: %s", err, issuerParty(other), failure.Error())
	}
	return nil, err
}

// gatherPlan asks as many other issuers as make a threshold with this one.
func (is *issuer) gatherPlan() hedge.Plan {
	return hedge.Plan{First: rand.IntN(len(is.channels)), Need: is.Election.IssuerThreshold - 1, Skip: func(other int) bool { return other == is.Self.Index }}
}

// shareRequestSize is the most bytes in another issuer's request for shares.
func (is *issuer) shareRequestSize() int {
	return 6 + record.MaxCheckpointSize + maxGathered*(2+is.claimSize)
}

// giveShares answers another issuer's request for this one's shares.
func (is *issuer) giveShares(ctx context.Context, message []byte) ([]byte, error) {
	size, note, claims, err := parseRequest(is.Election, message)
	if err != nil {
		return nil, err
	}
	// Checking the note's signatures is needed only if no checkpoint of that size has been checked yet.
	c := is.follower.wanted.Load()
	if size > max(c.N, is.follower.size.Load()) {
		if c, err = is.Board.Checkpoint(note); err != nil {
			return nil, remote.Problemf(election.Forged, "%v", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	results, err := is.sign(ctx, c, claims)
	if err != nil {
		return nil, err
	}
	shares := make([]byte, 0, len(results)*shareSize)
	for _, s := range results {
		shares = append(shares, s.share[:]...)
	}
	return append(shares, is.words(claims, results)...), nil
}

// parseRequest reads another issuer's message: the size and note of a checkpoint, and claims.
func parseRequest(e *election.Election, message []byte) (size int64, note []byte, claims []claim, err error) {
	parts, rest := record.SplitBundle(message[min(4, len(message)):], 1+maxGathered)
	for _, raw := range parts[min(1, len(parts)):] {
		entry, _ := e.Parse(raw)
		if c, ok := entry.(*election.Claim); ok {
			claims = append(claims, claim{c, raw})
		}
	}
	if len(claims) == 0 || len(claims) != len(parts)-1 || len(rest) > 0 {
		return 0, nil, nil, remote.Problemf(election.Malformed, "a request for shares is a size, a checkpoint and 1 to %d claims", maxGathered)
	}
	return int64(binary.BigEndian.Uint32(message)), parts[0], claims, nil
}
