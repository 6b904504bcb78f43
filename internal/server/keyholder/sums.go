package keyholder

import (
	"context"
	"errors"
	"net/url"
	"strconv"
	"sync/atomic"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/transport/remote"
)

// AskReplicas returns the way in which a party asks for window sums.
func AskReplicas(replicas []remote.Peer) verifier.AskSums {
	return (&summers{replicas: replicas, lied: make([]atomic.Bool, len(replicas))}).ask
}

// summers are the replicas, as sources of window sums.
type summers struct {
	replicas []remote.Peer
	// lied marks those whose sums failed where another's passed. They are not asked again, since a lie can cost a pass over a list.
	lied []atomic.Bool
}

type sumsReply struct {
	replica int
	answer  []byte
	err     error
}

// ask tries the answers in the order in which they come. It gives up once a majority has none that passes:
// a liar alone cannot end the wait, and a silent replica cannot prolong it.
func (s *summers) ask(ctx context.Context, request verifier.SumsRequest, try func([]byte) (bool, error)) (bool, error) {
	replies, asked := s.askAll(ctx, request)
	var failed []int
	lacking := 0
	for ; asked > 0 && len(failed)+lacking < election.Majority(len(s.replicas)); asked-- {
		var reply sumsReply
		select {
		case reply = <-replies:
		case <-ctx.Done():
			return false, ctx.Err()
		}
		if problem, ok := errors.AsType[*remote.Problem](reply.err); ok && problem.Code == remote.NotFound {
			lacking++
		}
		if reply.err != nil {
			continue
		}
		passed, err := try(reply.answer)
		if err != nil {
			return false, err
		}
		if passed {
			for _, liar := range failed {
				s.lied[liar].Store(true)
			}
			return true, nil
		}
		failed = append(failed, reply.replica)
	}
	return false, nil
}

// askAll sends a request to every replica that has not lied. Each runs on after ctx, since ending it would cost its connection.
func (s *summers) askAll(ctx context.Context, request verifier.SumsRequest) (_ <-chan sumsReply, asked int) {
	query := url.Values{"box": {strconv.Itoa(request.Box)}}
	for _, side := range request.Sides {
		query.Add("side", side.String())
	}
	path := "/sums?" + query.Encode()
	replies := make(chan sumsReply, len(s.replicas))
	for i, replica := range s.replicas {
		if s.lied[i].Load() {
			continue
		}
		asked++
		go func() {
			answer, err := remote.Call(context.WithoutCancel(ctx), replica.Client, replica.URL+path, nil, int64(request.Limit), request.Timeout)
			replies <- sumsReply{i, answer, err}
		}()
	}
	return replies, asked
}
