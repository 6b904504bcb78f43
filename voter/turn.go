package voter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

var (
	errShut     = errors.New("it says that no ballot can be saved now")
	errMostShut = errors.New("most groups say that no ballot can be saved now")
)

// A Place is that of one member in the fronts' lines. The zero value is ready.
type Place struct {
	// Queued, if set, is called when the member is told that others came first.
	Queued func()
	// RoundTrip, if set, is how long a recent request to the claim side took.
	RoundTrip time.Duration

	since time.Time
}

// AskTurn asks the fronts whether to claim now, from the issuer whose index is first or from AnyNode. If others came
// first, it waits in line. It returns the issuer to give to Obtain. It fails if most fronts say that no ballot
// could be saved, or none says that one could, and the poll is then held open. A caller who asks again with the same Place keeps it.
func (c *Client) AskTurn(ctx context.Context, first int, place *Place) (issuer int, err error) {
	if place.since.IsZero() {
		place.since = time.Now()
	}
	roundTrip := place.RoundTrip
	if roundTrip == 0 {
		roundTrip = hedge.FirstHedge
	}
	ready, issuer, err := c.askFronts(ctx, first, hedge.ReadyHedge(roundTrip), c.askReady)
	if err == nil && ready.Turn == frontapi.Wait {
		if place.Queued != nil {
			place.Queued()
		}
		queued := time.Now()
		ready, issuer, err = c.askFronts(ctx, issuer, hedge.LineHedge, func(ctx context.Context, issuer int) (frontapi.Ready, error) {
			return c.standInLine(ctx, issuer, place.since, queued)
		})
	}
	if err != nil {
		return first, err
	}
	usual := time.Duration(min(ready.ClaimMS, hedge.AnswerTime.Milliseconds())) * time.Millisecond
	c.HedgeClaimsAfter(hedge.ClaimHedge(roundTrip, usual))
	c.issuers.noteTurn(place.since)
	return issuer, nil
}

// HedgeClaimsAfter sets how long one voter's client waits for an issuer before it asks a second as well. AskTurn calls it.
func (c *Client) HedgeClaimsAfter(delay time.Duration) { c.issuers.expect(delay) }

// askFronts returns the first answer that is no failure, and the issuer whose front gave it.
// A majority includes an honest front, so it waits for no more than that at once, and takes their word that all is shut.
func (c *Client) askFronts(ctx context.Context, first int, delay time.Duration, ask func(context.Context, int) (frontapi.Ready, error)) (frontapi.Ready, int, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil) // The member leaves the other lines here.
	fronts := c.issuers
	if first < 0 {
		first = rand.IntN(len(fronts.urls))
	}
	majority := election.Majority(len(fronts.urls))
	plan := hedge.Plan{First: first, Need: 1, Most: majority, Delay: delay, Impatient: true, Skip: func(issuer int) bool { return fronts.urls[issuer] == "" }}
	var shut atomic.Int64
	good, failed := hedge.Gather(ctx, fronts.pool, plan, func(issuer int) (frontapi.Ready, error) {
		ready, err := ask(ctx, issuer)
		if errors.Is(err, errShut) {
			shut.Add(1)
		}
		if int(shut.Load()) >= majority {
			cancel(errMostShut)
		}
		return ready, err
	})
	for issuer, ready := range good {
		return ready, issuer, nil
	}
	if errors.Is(context.Cause(ctx), errMostShut) {
		return frontapi.Ready{}, first, errMostShut
	}
	return frontapi.Ready{}, first, fronts.explain(failed)
}

func (c *Client) standInLine(ctx context.Context, issuer int, since, queued time.Time) (frontapi.Ready, error) {
	for {
		ready, err := c.readReady(ctx, issuer, fmt.Sprint("&waited=", time.Since(since).Milliseconds()))
		if err != nil || ready.Turn == frontapi.Go {
			return ready, err
		}
		wait.Sleep(ctx, hedge.LineRest(time.Since(queued))) // If ctx ends, the next question fails.
	}
}

func (c *Client) askReady(ctx context.Context, issuer int) (frontapi.Ready, error) {
	return c.readReady(ctx, issuer, "")
}

// readReady returns an answer that says to go or to wait, and notes any news in it.
func (c *Client) readReady(ctx context.Context, issuer int, query string) (ready frontapi.Ready, err error) {
	front := remote.Peer{URL: c.issuers.urls[issuer], Client: c.issuers.http}
	path := fmt.Sprintf("/ready?known=%d%s&%s=%s", len(c.news.Load().entries), query+c.classQuery(), remote.ElectionQuery, c.e.ID)
	if err := remote.CallJSON(ctx, front, path, frontapi.MaxStartSize, hedge.SilenceTime, &ready); err != nil {
		return ready, err
	}
	if ready.Poll != nil {
		if _, err := c.noteList(ready.Poll); err != nil {
			return ready, err
		}
	}
	if ready.Turn != frontapi.Go && ready.Turn != frontapi.Wait {
		return ready, errShut
	}
	return ready, nil
}
