package main

// Links that only add time, while the cores have room.

import (
	"encoding/json"
	"net/http"
	"sync/atomic"

	"hustings/voter"
)

// sitesApart puts each group's replica, issuer and mixer at one site, and each other node at a site of its own.
func (c *cluster) sitesApart(roundTrip float64) {
	c.delay(roundTrip, all, all)
	for _, name := range all {
		site := []string{name}
		if name[0] == 'b' {
			site = append(site, "s"+name[1:], "m"+name[1:])
		}
		c.delay(0, site, site)
	}
}

// ceiling sends one rate three times: whole devices without the fault; with it, clients that claim without asking for a turn; and whole devices again.
func ceiling(c *cluster) {
	rate := setting("RATE", 100)
	var under atomic.Int64
	send := func(seconds float64, asksTurn bool) {
		end := now() + seconds
		c.load.stream(rate, func() float64 { return end }, func() {
			under.Add(1)
			defer under.Add(-1)
			c.load.lean(asksTurn)
		})
	}
	drain := func() { wait(90, func() bool { return under.Load() == 0 }) }
	// served returns the ballots a second over the last 15 s of some time.
	served := func(seconds int) float64 {
		var ballots []int
		var times []float64
		busy := busyMeter(allowedCores())
		for range seconds/5 + 1 {
			ballots, times = append(ballots, c.statusOf("b5").Ballots), append(times, now())
			if n := len(ballots) - 1; n > 0 {
				var ready turn
				_, body := get(c.nodes["s5"].url + "/ready")
				_ = json.Unmarshal(body, &ready)
				canVote, _ := get(c.nodes["b5"].url + "/can-vote")
				say("step", "%4.0f ballots a second, %4d devices under way, cores %d%% busy; /ready says %s, and that a claim takes %.0f ms; /can-vote %d",
					float64(ballots[n]-ballots[n-1])/(times[n]-times[n-1]), under.Load(), busy(), ready.Turn, ready.ClaimMS, canVote)
				if n == seconds/5 {
					return float64(ballots[n]-ballots[n-3]) / (times[n] - times[n-3])
				}
			}
			sleep(5)
		}
		return 0
	}
	say("case", "%.0f new devices a second, with no fault", rate)
	send(16, true)
	plain := served(15)
	drain()

	say("case", "the sites are a round trip of %v s apart", setting("RTT", 0.3))
	c.sitesApart(setting("RTT", 0.3))
	say("case", "the same rate of devices, which claim without asking /ready")
	send(26, false)
	direct := served(25)
	drain()
	sleep(4)
	say("case", "the same rate of devices, which ask /ready as the page does")
	send(36, true)
	whole := served(35)
	say("step", "of %.0f a second, %.0f were served with no fault; with it, %.0f of those who do not ask /ready, and %.0f of those who do", rate, plain, direct, whole)
	sayFor(event{K: "expect"}, "%v: set-up the cores and the board can serve this rate", plain > 0.8*rate && direct > 0.8*rate)
	sayFor(event{K: "expect"}, "%v: D144 only an excess crowd is queued", whole > 0.7*rate)
	say("case", "mended")
	c.sitesApart(0)
	drain()
	c.stopPoll()
}

// spare holds the connections of devices that have finished, so that handshakes do not fill a small machine's cores.
var spare = make(chan *http.Client, 1<<15)

// lean is a device that has the page already. It waits for its turn as voter.Wallet does, and reports whether it got a receipt.
func (l *load) lean(asksTurn bool) bool {
	codes, t0 := l.member(), now()
	if codes == nil {
		return false
	}
	var browser *http.Client
	select {
	case browser = <-spare:
	default:
		browser = l.newBrowser(l.ctx)
	}
	defer func() { spare <- browser }()
	device, issuer := l.crowd[0][codes[0].Class].Device(browser), voter.AnyNode
	stamp, done := l.stamp(device, codes, issuer)
	defer done()
	if place := new(voter.Place); asksTurn && stamp != nil {
		persist(l.ctx, func(*rounds) bool {
			var err error
			issuer, err = device.AskTurn(l.ctx, issuer, place)
			return err == nil
		})
	} else {
		device.HedgeClaimsAfter(2e9)
	}
	reached := l.claimAndCast(device, codes, stamp, "visitor", issuer, voter.AnyNode)
	record(event{K: "voter", Who: "visitor", T0: t0, N: codes[0].Slot, Note: reached})
	return reached == "cast ok"
}
