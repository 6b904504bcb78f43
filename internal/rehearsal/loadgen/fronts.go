package loadgen

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

// This file has the page's requests from version 5 on: start and ready, at the claim fronts.

var errShut = errors.New("no ballot could be saved now")

// arriveAtFront does what the page does once it has loaded.
func (d *device) arriveAtFront() error {
	e := d.Election
	if err := d.loadElection(); err != nil || !e.HasSheets() {
		return err
	}
	isOwn := func(body []byte) error { return hasHash(sha256.Sum256(e.Sheet(d.Class)))(body) }
	return d.together(d.static(site.SheetPath(e, d.Class), isOwn), d.start(fmt.Sprintf("election=%s%s", e.ID, d.classQuery()), hedge.FirstHedge))
}

func (d *device) classQuery() string {
	if !d.Election.HasSheets() {
		return ""
	}
	return fmt.Sprintf("&%s=%d", boardapi.ClassQuery, d.Class)
}

func (d *device) loadElection() error {
	e := d.Election
	manifest := d.static(site.FilePath(e.ID), hasHash(e.ID))
	network := d.static(site.NetworkPath, d.checkNetwork)
	keys := d.static(site.KeysPath(e, d.Class), d.checkKeys)
	query := fmt.Sprint("slot=", d.Slot)
	if !slices.Contains(d.Issuers, d.home) {
		began := time.Now()
		if err := d.together(manifest, network); err != nil {
			return err
		}
		return d.together(keys, d.start(fmt.Sprintf("%s&election=%s", query, e.ID), hedge.StartHedge(time.Since(began))))
	}
	firstWait := hedge.FirstHedge
	if d.PageElsewhere { // The content network is taken to answer at once.
		firstWait = hedge.StartHedge(0)
	}
	if err := d.together(d.start(query, firstWait)); err != nil {
		return err
	}
	d.mu.Lock()
	got := d.started
	d.mu.Unlock()
	var missing []func() error
	for i, part := range [][]byte{got.Manifest, got.Network, got.Keys, got.Poll} {
		if len(part) == 0 {
			missing = append(missing, []func() error{manifest, network, keys, d.pollFront}[i])
		}
	}
	return d.together(missing...)
}

// start returns the step that asks a front for that.
func (d *device) start(query string, firstWait time.Duration) func() error {
	return func() error {
		return d.askHedging(firstWait, d.order(&d.issuers), func(ctx context.Context, front string) error {
			began := time.Now()
			body, err := d.get(ctx, front+"/start?"+query, d.checkStart)
			if err != nil {
				return err
			}
			d.mu.Lock()
			defer d.mu.Unlock()
			d.roundTrip = time.Since(began)
			d.started, err = frontapi.ParseStart(body)
			if err == nil {
				d.known = max(d.known, countReceipts(d.started.Poll))
			}
			return err
		})
	}
}

func (d *device) checkStart(body []byte) error {
	start, err := frontapi.ParseStart(body)
	if err != nil {
		return err
	}
	given := func(part []byte, check func([]byte) error) error {
		if len(part) == 0 {
			return nil
		}
		return check(part)
	}
	return errors.Join(given(start.Manifest, hasHash(d.Election.ID)), given(start.Network, d.checkNetwork),
		given(start.Keys, d.checkKeys), given(start.Poll, d.checkReceipts))
}

func (d *device) pollFront() error { return d.ask(d.order(&d.issuers), d.newsRequest()) }

// awaitTurn does what the page does at the press on Cast. It returns once a front says go, or no claim can follow.
func (d *device) awaitTurn() error {
	since := time.Now()
	return d.persist(func() bool {
		d.mu.Lock()
		first := hedge.ReadyHedge(d.roundTrip)
		d.mu.Unlock()
		answered := d.askFronts(d.nodeWaits(first), func(ctx context.Context, front string) error {
			return d.ready(ctx, front, "")
		})
		if answered && !d.called.Load() {
			queued := time.Now()
			d.askFronts(lineWaits, func(ctx context.Context, front string) error {
				return d.standInLine(ctx, front, since, queued)
			})
		}
		return d.called.Load() || d.pollIsOver()
	})
}

// askFronts is a round that waits for at most a majority of the fronts at once. If so many say shut it ends, and the device keeps to them.
func (d *device) askFronts(waits func(extra int) time.Duration, try func(ctx context.Context, front string) error) bool {
	ctx, giveUp := context.WithCancel(d.ctx)
	defer giveUp()
	fronts := d.order(&d.issuers)()
	majority := election.Majority(len(fronts))
	bounded := func(extra int) time.Duration {
		if extra+1 >= majority {
			return math.MaxInt64
		}
		return waits(extra)
	}
	var mu sync.Mutex
	shut := map[string]bool{}
	answered := d.round(ctx, fronts, bounded, func(ctx context.Context, front string) error {
		err := try(ctx, front)
		mu.Lock()
		defer mu.Unlock()
		if errors.Is(err, errShut) {
			shut[front] = true
		}
		if len(shut) >= majority {
			giveUp()
		}
		return err
	})
	mu.Lock()
	defer mu.Unlock()
	if !answered {
		d.demote(slices.DeleteFunc(fronts, func(front string) bool { return shut[front] })...)
	}
	return answered
}

func lineWaits(extra int) time.Duration { return hedge.LineHedge << min(extra, 4) }

func (d *device) standInLine(ctx context.Context, front string, since, queued time.Time) error {
	for {
		err := d.ready(ctx, front, fmt.Sprint("&waited=", time.Since(since).Milliseconds()))
		if err != nil || d.called.Load() {
			return err
		}
		if !wait.Sleep(ctx, hedge.LineRest(time.Since(queued))) {
			return context.Cause(ctx)
		}
	}
}

// ready asks a front whether to claim. It succeeds if the answer is go or wait.
func (d *device) ready(ctx context.Context, front, waited string) error {
	d.mu.Lock()
	url := fmt.Sprintf("%s/ready?known=%d%s&election=%s", front, d.known, waited+d.classQuery(), d.Election.ID)
	d.mu.Unlock()
	body, err := d.get(ctx, url, nil)
	if err != nil {
		return err
	}
	var answer frontapi.Ready
	if err := json.Unmarshal(body, &answer); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.known = max(d.known, countReceipts(answer.Poll))
	switch answer.Turn {
	case frontapi.Go:
		d.usualClaim = time.Duration(answer.ClaimMS) * time.Millisecond
		d.called.Store(true)
	case frontapi.Wait:
	default:
		return errShut
	}
	return nil
}

// pollIsOver asks a front for news, and reports whether they prove that no claim can follow. The claim then gets the true answer.
func (d *device) pollIsOver() bool {
	d.round(d.ctx, d.order(&d.issuers)(), d.nodeWaits(hedge.FirstHedge), d.newsRequest())
	d.mu.Lock()
	defer d.mu.Unlock()
	end := int(d.endOfClaims.Load())
	return end > 0 && d.known >= end
}

// claimHedge is the first wait for an answer to the claim.
func (d *device) claimHedge() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return hedge.ClaimHedge(d.roundTrip, d.usualClaim)
}

func countReceipts(list []byte) int { return bytes.Count(list, []byte{'"'}) / 2 }
