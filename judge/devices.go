package main

// Whole devices, which vote through voter.Wallet as 'hustings vote' does, and readers who look up what others were told.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"hustings/voter"
)

var walletsMounted sync.Once

func walletOutcome(err error) string {
	switch {
	case errors.Is(err, voter.ErrChanged):
		return "changed"
	case errors.Is(err, voter.ErrNotSent):
		return "not-sent"
	}
	return outcome(err)
}

// wallet has the ballot paper before it, and presses Cast at once. It waits up to gap seconds between its claim and its ballot.
func (l *load) wallet(gap float64) {
	walletsMounted.Do(func() { l.c.sh("", "sh", "-c", "mkdir wallets && mount -t tmpfs none wallets") })
	codes, t0 := l.member(), now()
	if codes == nil {
		return
	}
	ctx, leave := context.WithCancel(l.ctx)
	defer leave()
	browser := l.newBrowser(ctx)
	var cl *voter.Client
	persist(ctx, func(*rounds) bool {
		asking, cancel := context.WithTimeout(ctx, 12*time.Second)
		defer cancel()
		var err error
		cl, err = voter.Connect(asking, voter.Config{Election: l.e, Network: l.network, Class: codes[0].Class, HTTP: browser})
		return err == nil
	})
	if cl == nil {
		record(event{K: "wallet", T0: t0, N: codes[0].Slot, Note: "no-page"})
		return
	}
	pressed := now()
	w := must(cl.Wallet(l.c.path("wallets"), codes))
	marks, notes := make(voter.Marks, 2), []string{}
	for _, contest := range cl.Class().Contests {
		marks[contest] = randomRanking()
		notes = append(notes, strings.Trim(fmt.Sprint(marks[contest]), "[]"))
	}
	x := must(cl.Encrypt(marks))
	record(event{K: "sealed", Who: "wallet", N: cl.Class().Index, Body: x.Ciphertext, Note: strings.Join(notes, ",")})
	l.inTime.Add(1)
	defer l.inTime.Add(-1)
	receipt, err := w.Vote(ctx, x, time.Duration(gap*float64(time.Second)))
	record(event{K: "cast", Body: x.Ciphertext, Note: outcome(err)})
	record(event{K: "wallet", T0: t0, N: codes[0].Slot, Body: x.Ciphertext, Note: walletOutcome(err), Who: fmt.Sprintf("pressed after %.1f s: %.300v", pressed-t0, err)})
	if receipt != nil {
		l.told(codes[0].Slot, receipt)
	}
}

// stream starts so many devices a second, until a time.
func (l *load) stream(rate float64, end func() float64, device func()) {
	l.wg.Go(func() {
		for t := now(); t < end() && l.running(); until(t) {
			l.wg.Go(device)
			t += rand.ExpFloat64() / rate
		}
	})
}

// untilDry is the end of a stream that lasts until its scenario sets dry.
func (l *load) untilDry() float64 {
	if l.dry.Load() {
		return 0
	}
	return math.Inf(1)
}

type promise struct {
	slot    int
	receipt *voter.Receipt
}

var promises struct {
	sync.Mutex
	all []promise
}

var patient = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{ForceAttemptHTTP2: true}}

// look records one read.
func (l *load) look(kind, name, path string, n int) {
	e := event{K: kind, Who: name, T0: now(), N: n, Note: path}
	r, err := patient.Get(l.c.nodes[name].address() + path)
	if err == nil {
		defer r.Body.Close()
		if body, err := io.ReadAll(r.Body); err == nil {
			e.Status, e.Body = r.StatusCode, body
		}
	}
	record(e)
}

func anyOf(list []string) string { return list[rand.N(len(list))] }

func (l *load) lookUp(p promise) {
	switch rand.N(3) {
	case 0:
		l.look("look-ballot", anyOf(intakes), fmt.Sprintf("/ballot/%x", p.receipt.Entry[3:35]), int(p.receipt.Index))
	case 1:
		l.look("look-entry", anyOf(intakes), fmt.Sprint("/entry/", p.receipt.Index), int(p.receipt.Index))
	default:
		l.look("look-slot", anyOf(issuers), fmt.Sprint("/slot/", p.slot), p.slot)
	}
}

var lookers = make(chan bool, 24)

// told notes a receipt, and has some looked up at once.
func (l *load) told(slot int, receipt *voter.Receipt) {
	p := promise{slot, receipt}
	promises.Lock()
	promises.all = append(promises.all, p)
	promises.Unlock()
	if l.c != nil && l.c.audited && rand.Float64()*l.c.rate < 20 {
		select {
		case lookers <- true:
			go func() { l.lookUp(p); <-lookers }()
		default:
		}
	}
}

const pollPath = "/entries?kind=open,extend,stop,last-call,close,withdraw,correct,amend,postpone"

// watch keeps looking up earlier receipts, the latest more often, and asks how the poll stands.
func (l *load) watch() {
	every := func(seconds float64, f func()) {
		l.wg.Go(func() {
			for ; l.running(); sleep(seconds) {
				f()
			}
		})
	}
	for range 3 {
		every(0.15, func() {
			promises.Lock()
			all := promises.all
			promises.Unlock()
			if len(all) > 0 {
				l.lookUp(all[len(all)-1-rand.N(1+rand.N(len(all)))/(1+9*rand.N(2))])
			}
		})
	}
	for _, name := range issuers {
		every(0.5, func() { l.look("look-poll", name, pollPath, 0) })
	}
	for _, name := range boards {
		every(0.5, func() { l.look("can-vote", name, "/can-vote", 0) })
	}
}
