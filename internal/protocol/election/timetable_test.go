package election_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// A history is a timetable's input, one event to a line. Each line ends with the step that is then due.
type history struct {
	Manifest string   `json:"manifest"`
	Events   []string `json:"events"`

	*rand.Rand      `json:"-"`
	table           *election.Timetable
	claims, ballots int
}

func describeStep(entry election.Entry) string {
	switch x := entry.(type) {
	case nil:
		return "nothing"
	case *election.Postpone:
		return fmt.Sprint("postpone ", x.Deadline, " ", x.Cause.String(), " ", x.From, " ", x.Until)
	}
	return entry.Kind().String()
}

func (h *history) due() election.Entry { return h.table.Due(h.claims, h.ballots).Entry }

func (h *history) add(event string, entry election.Entry) {
	h.table.Follow(election.Notice{Entry: entry, Claims: h.claims, Ballots: h.ballots})
	if due := h.due(); due != nil {
		event += ": " + describeStep(due)
	}
	h.Events = append(h.Events, event)
}

func (h *history) report(replica int, at int64, facts string) {
	has := func(i int) bool { return facts[i] != '-' }
	h.add(fmt.Sprint("report ", replica, " ", at, " ", facts), &election.Report{Replica: replica, At: at, Open: has(0), Works: has(1), Empty: has(2), Fresh: has(3)})
}

// meddle has a member or the officer do something.
func (h *history) meddle(now int64) {
	s := h.table.Schedule()
	switch n := h.IntN(150); {
	case n < 4:
		h.claims++
		h.add("claim", nil)
	case n < 12 && h.ballots < h.claims:
		h.ballots++
		h.add("ballot", nil)
	case n == 20 && !s.Stopped:
		later := max(s.Closing, now/1000) + 1 + h.Int64N(40)
		h.add(fmt.Sprint("extend ", later), &election.Extend{Deadline: later})
	case n == 21 && !s.Stopped && s.Phase == election.Voting:
		h.add("stop", &election.Stop{})
	case n == 22 && !s.Ended:
		h.add("end", &election.End{})
	}
}

func drawHistory(t *testing.T, seed uint64) *history {
	h := &history{Rand: rand.New(rand.NewPCG(seed, 0))}
	e := electiontest.New(t, electiontest.Config{Suite: election.Production, Version: 7, Replicas: 1 + 2*h.IntN(2), Registrars: 1, Issuers: 1, Mixers: 1, Edit: func(m *election.Manifest) {
		m.Opens, m.Closes, m.Contests = 0, 1000, m.Contests[2:]
		m.GraceSeconds, m.MaxDelaySeconds = []int64{1, 30, 80}[h.IntN(3)], []int64{0, 25, 90}[h.IntN(3)]
	}}).Election
	h.Manifest, h.table = string(e.Bytes), election.NewTimetable(e)
	h.table.Follow(election.Notice{Entry: &election.Open{}})
	facts := []byte([]string{"ow-f", "ow-f", "ow--"}[h.IntN(3)])
	for now := 960_000 + h.Int64N(60_000); len(h.Events) < 600; facts[3] = '-' {
		for i, fact := range []byte("owe") {
			if facts[i] == '-' && h.IntN([]int{4, 4, 30}[i]) == 0 {
				facts[i] = fact
			} else if h.IntN(30) == 0 {
				facts[i] = '-'
			}
		}
		for replica := range e.Replicas {
			if replica != 2 || h.IntN(2) == 0 {
				h.report(replica, now+int64(replica)*(h.Int64N(3)-1), string(facts))
			}
		}
		now += []int64{2000, 4998, 4998, 4998, 4998}[h.IntN(5)] + 2*int64(h.IntN(30)/29)
		h.meddle(now)
		if due := h.due(); due != nil && h.IntN(3) > 0 {
			h.add(describeStep(due), due)
			if due.Kind() == election.KindClose {
				break
			}
		}
	}
	return h
}

// The second checker must call for the same step after each event.
func TestTimetableVectors(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	var histories []*history
	for seed := range uint64(40) {
		histories = append(histories, drawHistory(t, seed))
	}
	vectortest.Pin(t, vectorsDir+"v7/timetable.json", map[string]any{
		"about": "Each history lists the entries that follow the opening, without signatures. A report gives its replica, its time and its facts " +
			"(open, works, empty, fresh). After a colon stands the step that is then due. Without one, none is due.",
		"histories": histories,
	})
}

// Only version 6 lets the officer change a ballot after the closing time.
func TestAWithdrawalRestartsTheGracePeriodInVersion6(t *testing.T) {
	e := electiontest.New(t, electiontest.Config{Version: 6, Edit: func(m *election.Manifest) { m.GraceSeconds = 300 }}).Election
	table := election.NewTimetable(e)
	table.Follow(election.Notice{Entry: &election.Open{}})
	steps := map[election.Kind]int64{}
	for second := int64(-330); second < 1000; second += 2 {
		table.Note(election.Report{Replica: 3, At: 1000 * (e.Closes + second), Open: true, Works: true}, 1, 0)
		if second == 100 {
			table.Follow(election.Notice{Entry: &election.Withdraw{}})
		}
		if due := table.Due(1, 0).Entry; due != nil {
			steps[due.Kind()] = second
			table.Follow(election.Notice{Entry: due})
		}
	}
	if len(steps) != 2 || steps[election.KindLastCall] != 30 || steps[election.KindClose] != 400 {
		t.Errorf("the steps came at %v", steps)
	}
}

func TestAfterAnEndAnyReportsRunTheGracePeriod(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{})
	p.Open()
	p.Post(&election.End{Deadline: p.Closes}, &election.LastCall{Deadline: p.Closes})
	start := 1000 * p.Closes
	p.Report(election.Report{}, start, start+40_000)
	p.Report(election.Report{}, start+500_000, start+519_999) // The break before these does not count.
	if due := p.State.Due().Entry; due != nil {
		t.Fatalf("a %s is due after less than the grace period", due.Kind())
	}
	p.Report(election.Report{}, start+520_000, start+520_000)
	p.Post(&election.Close{Deadline: p.Closes})
}
