package main

// This file makes the page's requests, as web/client/start.ts and turn.ts do.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
)

// In seconds: the shortest first wait for a front, the first wait in one line before another is joined, and the least time between two questions to a line.
const leastWait, lineWait, linePace = 0.3, 3.0, 1.0

// longestClaimWait bounds the first wait for a claim, in seconds.
const longestClaimWait = 2.0

// A turn is a front's answer to ready.
type turn struct {
	Turn    string
	ClaimMS float64 `json:"claim_ms"`
}

// loadAtFront makes the page's requests from its start until a front says go, and returns that front.
// A latecomer, for whom stamp gets none, waits for no turn. Unlike the page they then try a claim, which the fronts must refuse.
func (p *page) loadAtFront(ctx context.Context, id string, slot int, stamp func(front string) bool) (front string) {
	persist(ctx, func(round *rounds) bool {
		heard := p.gather(ctx, round, &p.issuers, 1, fmt.Sprint("/start?slot=", slot))
		if heard != nil {
			p.roundTrip = heard[0].took
			p.prefer(heard[0].host)
		}
		return heard != nil
	})
	p.Lock()
	home := p.issuers[0]
	p.Unlock()
	if !stamp(home) {
		return home
	}
	since := now()
	persist(ctx, func(round *rounds) bool {
		heard := p.askFronts(ctx, round, p.readyWait(), func(ctx context.Context, host string) reply {
			return p.ready(ctx, host, "&election="+id)
		})
		if heard != nil && heard[0].Turn == "wait" {
			p.prefer(heard[0].host)
			queued := now()
			heard = p.askFronts(ctx, round, lineWait, func(ctx context.Context, host string) reply {
				return p.standInLine(ctx, host, id, since, queued)
			})
		}
		if heard != nil {
			front = heard[0].host
			p.usualClaim = heard[0].ClaimMS / 1000
			return true
		}
		heard = p.gather(ctx, round, &p.issuers, 1, newsPath+id)
		return heard != nil && hasKind(heard[0].body, kindClose)
	})
	return front
}

// askFronts waits for at most a majority of the fronts at once. If so many say shut it gives up, and keeps to them.
func (p *page) askFronts(ctx context.Context, round *rounds, firstWait float64, ask func(context.Context, string) reply) []reply {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	most := len(issuers)/2 + 1
	var mu sync.Mutex
	var shut []string
	heard := p.gatherBy(ctx, round, &p.issuers, 1, most, firstWait, func(ctx context.Context, host string) reply {
		mu.Lock()
		shut = except(shut, host)
		mu.Unlock()
		r := ask(ctx, host)
		mu.Lock()
		defer mu.Unlock()
		if r.Turn == "shut" {
			shut = append(shut, host)
		}
		if len(shut) >= most {
			giveUp()
		}
		return r
	})
	mu.Lock()
	defer mu.Unlock()
	if heard == nil {
		for _, host := range slices.Backward(shut) {
			p.prefer(host)
		}
	}
	return heard
}

// lineRest is how many seconds a page that has queued for so many stays away from a line that has not called it.
func lineRest(queued float64) float64 { return min(max(queued, linePace), 60) }

func (p *page) readyWait() float64 { return min(max(3*p.roundTrip, leastWait), nodeWait) }

func (p *page) claimWait() float64 {
	return min(max(p.readyWait(), p.roundTrip+2*p.usualClaim), longestClaimWait)
}

// prefer makes a front that has answered the first to be asked.
func (p *page) prefer(front string) {
	p.Lock()
	defer p.Unlock()
	p.issuers = slices.Insert(except(p.issuers, front), 0, front)
}

// ready fails unless the front says go or wait.
func (p *page) ready(ctx context.Context, host, query string) reply {
	r := p.get(ctx, host, "/ready?known=1"+query)
	r.ok = r.ok && json.Unmarshal(r.body, &r.turn) == nil && (r.Turn == "go" || r.Turn == "wait")
	return r
}

func (p *page) standInLine(ctx context.Context, host, id string, since, queued float64) reply {
	for {
		r := p.ready(ctx, host, fmt.Sprintf("&waited=%.0f&election=%s", 1000*(now()-since), id))
		if !r.ok || r.Turn == "go" {
			return r
		}
		select {
		case <-after(lineRest(now() - queued)):
		case <-ctx.Done():
		}
	}
}
