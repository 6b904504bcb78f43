package main

// The checks of the close: the log's evidence against the judge's own clock, faults and members.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
)

// The rule's times, in seconds: from the closing time to the cutoff, the longest gap that is no break, and the quiet before the close.
const allowance, longestGap, quietTime = 12, 5, 70

// The limits that follow from those.
const (
	// closeSlack is what two rounds of tests and the entries after them may take.
	closeSlack = 13
	// afterClosing runs from the closing time or the stop to the close, if nothing breaks and the last member claims at the cutoff.
	afterClosing = allowance + quietTime + closeSlack
	// afterRepair runs from a repair to the close. Tests take up to 25 s to pass again, and the poll is then extended by the quiet time.
	afterRepair = 25 + quietTime + afterClosing
	// aftermathTime is how long after its end a fault may still cause a break.
	aftermathTime = 15
)

// A span is the time between two moments.
type span struct{ from, to float64 }

func (s span) meets(other span) bool { return s.from <= other.to && other.from <= s.to }

func u48(b []byte) float64 { return float64(binary.BigEndian.Uint64(append([]byte{0, 0}, b[:6]...))) }

// A fact follows one bit of the reports.
type fact struct {
	bit    byte
	latest [5]float64
	// known is the latest time that three replicas have reached.
	known  float64
	breaks []span
}

func (f *fact) note(report []byte) {
	if report[8]&f.bit == 0 {
		return
	}
	f.latest[report[1]] = u48(report[2:]) / 1000
	known := max(f.known, slices.Sorted(slices.Values(f.latest[:]))[2])
	if f.known > 0 && known-f.known > longestGap {
		f.breaks = append(f.breaks, span{f.known, known})
	}
	f.known = known
}

// A timetable is what the log says of the end of the poll.
type timetable struct {
	open, works fact
	// announced is the manifest's closing time, closing the last one, and officers the last that no postponement gave.
	announced, closing, officers float64
	// leastClosing is the closing time in force at the first last call, so a stamp of that date was timely at every one.
	leastClosing   float64
	postponements  []float64
	stopped, ended bool
	// cutoffs gives, for each claim, the cutoff in force when it was logged. It is 0 after a stop.
	cutoffs map[string]float64
}

func readTimetable(log [][]byte, closes float64) *timetable {
	t := &timetable{open: fact{bit: 1}, works: fact{bit: 2}, announced: closes, closing: closes, officers: closes, cutoffs: map[string]float64{}}
	for _, e := range log {
		switch e[0] {
		case kindReport:
			t.open.note(e)
			t.works.note(e)
		case kindExtend: // The tests may rest until the new closing time is near.
			t.closing = u48(e[1:])
			t.officers, t.ended = t.closing, false
			t.open, t.works = fact{bit: 1, breaks: t.open.breaks}, fact{bit: 2, breaks: t.works.breaks}
		case kindPostpone:
			t.closing = u48(e[1:])
			t.postponements = append(t.postponements, t.closing)
		case kindLastCall:
			t.leastClosing = cmp.Or(t.leastClosing, t.closing)
		case kindStop:
			t.stopped = true
		case kindEnd:
			t.ended = true
		case kindClaim:
			if !t.stopped {
				t.cutoffs[string(e)] = t.closing + allowance
			}
		}
	}
	t.leastClosing = cmp.Or(t.leastClosing, t.closing)
	return t
}

// stampIn returns a claim's stamp, or nothing.
func stampIn(claim []byte) []byte { return claim[min(stampAt, len(claim)):] }

func dateOf(stamp []byte) float64 { return u48(stamp[65:]) }

// A fault may keep some nodes from working for a time.
type fault struct {
	span
	nodes []string
}

// An account is what the history says of the end of the poll.
type account struct {
	// faults holds the times in which the judge harmed something, or the machine was short of cores or disk.
	faults []fault
	// asked gives when each stamp or claim that came to something was first asked for or sent.
	asked map[string]float64
	// stamped holds the slots that an honest front has stamped.
	stamped map[int]bool
	// unbroken is the scenario's word that its faults excuse no postponement, or with N no break at all.
	unbroken *event
}

func (t *trial) readAccount() *account {
	a, unmended := &account{asked: map[string]float64{}, stamped: map[int]bool{}}, map[string][]int{}
	for e := range events(t.dir) {
		switch e.K {
		case "fault":
			unmended[e.Who] = append(unmended[e.Who], len(a.faults))
			a.faults = append(a.faults, fault{span{e.T, math.Inf(1)}, names(e.Note)})
		case "mended":
			for _, i := range unmended[e.Who] {
				a.faults[i].to = e.T
			}
			delete(unmended, e.Who)
		case "liar":
			a.faults = append(a.faults, fault{span{e.T, math.Inf(1)}, []string{e.Who}})
		case "busy":
			if e.N > starved || e.T-e.T0 > slowSync {
				a.faults = append(a.faults, fault{span{e.T0 - 2, e.T}, all})
			}
		case "unbroken":
			a.unbroken = &e
		case "/claim", "/ballot":
			a.asked[string(e.Entry)] = min(cmp.Or(a.asked[string(e.Entry)], e.T0), e.T0)
		case "/stamp":
			if e.Status != 200 || t.dishonest[e.Who] {
				continue
			}
			a.stamped[int(binary.BigEndian.Uint32(e.Entry))] = true
			a.asked[string(e.Body)] = min(cmp.Or(a.asked[string(e.Body)], e.T0), e.T0)
			t.check("D38 a stamp is never dated before the closing time", len(e.Body) == stampSize && dateOf(e.Body) >= t.table.announced)
		}
	}
	return a
}

// during returns the faults that lay in some time, or whose aftermath did.
func (a *account) during(in span) (faults []fault) {
	for _, f := range a.faults {
		if f.meets(span{in.from - aftermathTime, in.to}) {
			faults = append(faults, f)
		}
	}
	return faults
}

// outage reports whether, at some moment of a time, faults had hit more nodes of one role than voting can spare.
// Two replicas, two issuers, two intake nodes and two mixers together are no outage, however long they stay away.
func (a *account) outage(in span) bool {
	const spare = 2
	near := account{faults: a.during(in)}
	return slices.ContainsFunc(near.faults, func(latest fault) bool {
		at, hit := max(latest.from, in.from), map[string]bool{}
		for _, f := range near.during(span{at, at}) {
			for _, node := range f.nodes {
				hit[node] = true
			}
		}
		return slices.ContainsFunc([][]string{boards, issuers, intakes, mixers}, func(role []string) bool {
			return len(slices.DeleteFunc(slices.Clone(role), func(node string) bool { return !hit[node] })) > spare
		})
	})
}

// explains reports whether an outage began a break, and no stretch without one of longer than a recovery lay within it.
func (a *account) explains(gap span) bool {
	for at := gap.from + longestGap; at < gap.to-longestRecovery; at++ {
		if !a.outage(span{at, at + longestRecovery - aftermathTime}) {
			return false
		}
	}
	return a.outage(span{gap.from, gap.from + longestGap})
}

func (t *trial) checkClosing() {
	var m struct {
		Closes   float64
		Grace    float64 `json:"grace_seconds"`
		MaxDelay float64 `json:"max_delay_seconds"`
	}
	must(0, json.Unmarshal(t.manifest, &m))
	t.table = readTimetable(t.log, m.Closes)
	a := t.readAccount()
	t.checkBreaks(a, cmp.Or(m.MaxDelay, 3600))
	t.checkLatecomers(a)
	if t.seenAt[kindClose] > 0 {
		t.checkTimes(a, m.Grace)
	}
	t.checkServed(a)
}

func (t *trial) checkBreaks(a *account, maxDelay float64) {
	table, idle := t.table, 0.0
	for name, f := range map[string]fact{"Open": table.open, "Works": table.works} {
		for _, gap := range f.breaks {
			fmt.Printf("the log shows a break in %s of %.1f s, from %.1f s on\n", name, gap.to-gap.from, gap.from-t.began)
			t.check("D11 each break in the log matches an outage", a.explains(gap))
			if name == "Works" {
				idle += gap.to - gap.from
			}
		}
	}
	if len(table.postponements) > 0 {
		fmt.Printf("%d postponements, to %.0f s after the officer's closing time\n", len(table.postponements), table.closing-table.officers)
		t.check("D11 a postponement follows an outage", a.outage(span{table.announced - 2*quietTime, table.postponements[0]}) || t.opened > table.announced-20)
		t.check("D11 postponements total at most max_delay of working time", table.closing <= max(table.officers, t.opened)+maxDelay+idle+closeSlack)
	}
	if a.unbroken != nil {
		t.check(a.unbroken.Who+" these faults do not move the closing time", len(table.postponements) == 0)
		if a.unbroken.N > 0 {
			t.check(a.unbroken.Who+" these faults make no break", table.works.known > 0 && len(table.open.breaks)+len(table.works.breaks) == 0)
		}
	}
}

// checkLatecomers wants each claim, or else its stamp, to have left its member by the cutoff. It cannot see a browser's requests.
func (t *trial) checkLatecomers(a *account) {
	for _, claim := range t.claims {
		passed := a.asked[string(claim)]
		if stamp := stampIn(claim); len(stamp) > 0 {
			passed = a.asked[string(stamp)]
		}
		// The fronts' clocks may lag by one answer from the replicas.
		t.check("D11 no latecomer passes an honest front", passed < cmp.Or(t.table.cutoffs[string(claim)], t.seenAt[kindStop]+2)+2)
	}
}

func (t *trial) checkTimes(a *account, grace float64) {
	table, lastCall, closed := t.table, t.seenAt[kindLastCall], t.seenAt[kindClose]
	due, active, waiting := table.closing+allowance, 0.0, len(t.claims) > len(t.ballots)
	if table.stopped {
		due = t.stop
	}
	for _, e := range t.log {
		active = max(active, a.asked[string(e)])
	}
	for slot := range a.stamped {
		waiting = waiting || t.claims[string(binary.BigEndian.AppendUint32(nil, uint32(slot)))] == nil
	}
	fmt.Printf("after the closing time or the stop: last call %.1f s, close %.1f s; somebody was left: %v\n", lastCall-min(due, table.closing), closed-min(due, table.closing), waiting)
	t.check("D9 no early last call", lastCall >= due)
	if waiting {
		t.check("D9 no close within the grace period, unless nobody is left", closed >= due+grace)
		mended := 0.0
		for _, gap := range table.works.breaks {
			mended = gap.to
		}
		// The rule dates an entry by the reports, which may be a gap behind.
		t.check("D9 no close within 70 s of a claim, a ballot or a break, unless nobody is left", table.ended || closed >= max(active-longestGap, mended)+quietTime)
	}
	// What the judge's own faults may have held up is left to each scenario's limit.
	if !table.stopped && a.during(span{table.closing, lastCall}) == nil {
		t.check("D11 the last call comes within 3 s of the cutoff", lastCall <= due+3)
	}
	if !a.outage(span{min(due, table.closing), closed}) {
		t.check("D11 the close comes when the grace period and the quiet are over", closed <= max(lastCall+allowance+grace, t.lastReceipt+quietTime, lastCall+quietTime)+closeSlack)
	}
}

// checkServed wants a receipt for each member who got a stamp, or who began in time for one.
func (t *trial) checkServed(a *account) {
	byHand := bytes.Contains(t.manifest, []byte(`"closes_by_hand": true`))
	for _, closing := range t.table.postponements {
		t.deadlines = append(t.deadlines, event{T: t.deadlines[len(t.deadlines)-1].T, T0: closing})
	}
	early, earliest := map[string]int{}, math.Inf(1)
	for _, v := range t.voters {
		inTime := t.beganInTime(v.T0)
		if byHand { // A stop makes up for no outage, so one that kept a member out until then is an excuse.
			inTime = v.T0 < t.stop-2 && (v.T < t.stop || !a.outage(span{v.T0, t.stop}))
		}
		stamped := v.Who != "browser" && a.stamped[v.N]
		if !inTime && !stamped {
			continue
		}
		early[v.Note]++
		name := t.inTime + " a voter who began in time gets a receipt"
		if stamped {
			name = "D10 a voter whom a front has stamped gets a receipt"
		}
		if !t.check(name, v.Note == "cast ok") {
			earliest = min(earliest, v.T0)
		}
	}
	fmt.Println("voters who were in time:", early)
	if earliest < t.end {
		fmt.Printf("the first who got no receipt began at %.1f s\n", earliest-t.began)
	}
}
