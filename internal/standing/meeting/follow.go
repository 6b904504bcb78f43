package meeting

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

// A meetingLog is what a node has read of the meeting's own log.
type meetingLog struct {
	members int
	rolls   []*election.Roll
	// copied holds the registrars' entries that each round needs.
	copied [][]byte
	rounds []*round
	// filed holds the numbers of those that are, in that order.
	filed []int
	// countdowns has each round's latest. announced counts all of them, and the adjournment.
	countdowns  map[int][]byte
	announced   int
	adjournment []byte
}

type round struct {
	*election.Election
	notice, start []byte
	// filed is closed once the round is. named counts the replicas that have given each ending.
	filed chan struct{}
	named map[election.Ending]int
}

func (r *round) number() int { return r.Round.Number }

func (r *round) isFiled() bool {
	select {
	case <-r.filed:
		return true
	default:
		return false
	}
}

// with returns a copy of a map with one more item, since readers may hold the map.
func with[V any](all map[int]V, number int, value V) map[int]V {
	next := map[int]V{}
	maps.Copy(next, all)
	next[number] = value
	return next
}

// follow reads the meeting's log. It shows only what a whole checkpoint says, so a restart runs no round that has since been filed.
func (h *host) follow(ctx context.Context) error {
	reader := remote.NewLog(h.Election, h.Peers(election.Board))
	reader.Patient = true
	var log meetingLog
	for size := int64(0); ; {
		c, err := reader.Next(ctx)
		if err == nil {
			err = reader.Read(ctx, c, size, func(_ int64, entries [][]byte) (err error) {
				for _, raw := range entries {
					err = errors.Join(err, log.add(h.Election, bytes.Clone(raw))) // What is kept must not hold a whole bundle.
				}
				return err
			})
		}
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the meeting's log: %w", err)
		}
		size = c.N
		h.log.Set(log)
	}
}

func (log *meetingLog) add(e *election.Election, raw []byte) error {
	entry, err := e.Authenticate(raw)
	if err != nil {
		return err
	}
	switch x := entry.(type) {
	case *election.Roll:
		log.rolls, log.copied = append(log.rolls, x), append(log.copied, raw)
	case *election.Reissue:
		log.copied = append(log.copied, raw)
	case *election.Approve:
		log.members = x.Members
	case *election.RoundNotice:
		derived, err := e.RoundOf(x)
		if err != nil || x.Number != len(log.rounds)+1 {
			return errors.Join(fmt.Errorf("the replicas have signed a false notice of round %d", x.Number), err)
		}
		log.rounds = append(log.rounds, &round{derived, raw, x.StartEntry(), make(chan struct{}), map[election.Ending]int{}})
	case *election.Countdown:
		log.countdowns = with(log.countdowns, x.Number, raw)
		log.announced++
	case *election.Filed:
		if x.Number < 1 || x.Number > len(log.rounds) || log.rounds[x.Number-1].isFiled() {
			return fmt.Errorf("the replicas have filed round %d, which was not live", x.Number)
		}
		r := log.rounds[x.Number-1]
		r.named[x.Ending]++
		if r.named[x.Ending] == election.Majority(len(e.Replicas)) {
			close(r.filed)
			log.filed = append(log.filed, x.Number)
		}
	case *election.Adjourn:
		log.adjournment = raw
		log.announced++
	}
	return nil
}
