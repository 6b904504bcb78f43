package checklist

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
	"hustings/internal/transport/boardapi"
)

func TestTheWatchTellsOfEachTroubleOnceAsItBeginsAndEnds(t *testing.T) {
	const week = 7 * 24 * 60
	w, start := Watch{Alerter: Alerter{After: 2 * time.Minute}}, time.Unix(1e9, 0)
	var told []string
	for minute := range 200 {
		within := func(from, to int) bool { return from <= minute && minute < to }
		s := &boardapi.Status{Joined: true, Summary: election.Summary{Phase: election.Voting, Size: int64(min(minute, 140))}}
		mixer, issuer := Row{Party: first(election.Mixer), State: Ready}, Row{Party: first(election.Issuer), State: Ready}
		look := Look{Report: Report{At: start.Add(time.Duration(minute) * time.Minute), Status: s}, Free: 500, Size: 1000}
		if within(5, 7) || within(10, 20) { // The first is too short to count.
			s.Outage = []string{"issuers"}
		}
		if within(30, 60) {
			mixer.State = Down
		}
		if within(0, 80) {
			issuer.Address, issuer.Expires = Expiring, start.Add((week+70)*time.Minute).Unix()
		}
		if within(90, 100) {
			look.Free = 40
		}
		if minute >= 130 {
			s.Phase = election.Mixing
		}
		if within(130, 150) {
			s.PapersBy = start.Add((week + 135) * time.Minute).Unix()
		}
		if minute >= 170 {
			s.Phase = election.Final
		}
		look.List = (&List{Rows: []Row{mixer, issuer}})
		if within(40, 50) {
			look.Status, look.List, look.Err = nil, nil, errors.New("no replica answers")
		}
		if within(105, 115) {
			look.List.Hosts = []Host{{Finding: site.Finding{Address: "https://a/", State: site.Changed}, Caught: 1}, {Finding: site.Finding{Address: "https://b/", State: site.Silent}}}
		}
		for _, alert := range w.Alerts(look) {
			if minute != 12 { // The first delivery fails.
				w.Told(alert)
				told = append(told, fmt.Sprint(minute, " ", alert.Name, " ", alert.Began))
			}
		}
	}
	want := []string{
		"13 cannot-vote true", "22 cannot-vote false", "32 down mixer:1 true", "42 cannot-vote true", "52 cannot-vote false", "62 down mixer:1 false",
		"73 certificate issuer:1 true", "82 certificate issuer:1 false", "92 disk true", "102 disk false",
		"107 page https://a/ true", "117 page https://a/ false", "138 papers-due true", "152 papers-due false", "157 count-stopped true", "170 count-stopped false",
	}
	if !slices.Equal(told, want) {
		t.Errorf("the watch told\n%q, and not\n%q", told, want)
	}
}

func TestAHeldResultIsNoTrouble(t *testing.T) {
	var w Watch
	s := &boardapi.Status{Joined: true, CountRests: true, Summary: election.Summary{Phase: election.Mixing}}
	for hour := range int64(3) {
		if alerts := w.Alerts(Look{Report: Report{At: time.Unix(1e9+3600*hour, 0), Status: s, List: &List{}}, Free: 500, Size: 1000}); len(alerts) > 0 {
			t.Fatal(alerts)
		}
	}
}

func TestADiskWillFillByItsPace(t *testing.T) {
	for perMinute, want := range map[float64]bool{1: false, 3: true} {
		var w Watch
		var fills bool
		for minute := range 90 {
			fills = w.willFill(Look{Report: Report{At: time.Unix(int64(60*minute), 0)}, Free: 1000 - perMinute*float64(minute), Size: 1000})
		}
		if fills != want {
			t.Errorf("a disk that loses %v thousandths a minute will fill: %v", perMinute, fills)
		}
	}
}

// The poll lasts 100 minutes. Its box is thin until minute 70, or to the end.
func TestTheWatchTellsOfAThinBoxFromHalfway(t *testing.T) {
	for filledAt, want := range map[int64][]string{40: nil, 70: {"50 few-voters true", "70 few-voters false"}, 999: {"50 few-voters true"}} {
		var w Watch
		var told []string
		for minute := range int64(120) {
			s := &boardapi.Status{Joined: true, Summary: election.Summary{Phase: election.Voting, Size: minute, Deadline: 6000}}
			if minute >= 100 {
				s.Phase = election.Mixing
			} else if minute < filledAt {
				s.ThinBoxes = []election.ThinBox{{Members: 20, Claims: 1, Ballots: 1}}
			}
			for _, alert := range w.Alerts(Look{Report: Report{At: time.Unix(60*minute, 0), Status: s, List: &List{}}, Free: 1, Size: 1}) {
				w.Told(alert)
				told = append(told, fmt.Sprint(minute, " ", alert.Name, " ", alert.Began))
			}
		}
		if !slices.Equal(told, want) {
			t.Errorf("with a box that fills at minute %d, the watch told %q", filledAt, told)
		}
	}
}

func alertNames(s *boardapi.Status, list *List, at int64) (names []string) {
	for _, alert := range new(Watch).Alerts(Look{Report: Report{At: time.Unix(at, 0), Status: s, List: list}, Free: 1, Size: 1}) {
		names = append(names, alert.Name)
	}
	return names
}

func TestTheWatchTellsOfAPollThatHasNotOpened(t *testing.T) {
	for phase := range election.Voting {
		s := &boardapi.Status{Joined: true, Opens: 100, Summary: election.Summary{Phase: phase, Deadline: 900}}
		if before, after := alertNames(s, &List{}, 99), alertNames(s, &List{}, 101); before != nil || !slices.Equal(after, []string{"cannot-vote"}) {
			t.Errorf("in phase %v, the alerts are %v before the opening time and %v after it", phase, before, after)
		}
	}
}

func TestTheWatchTellsOfANodeThatRunsAndCannotWork(t *testing.T) {
	e := &election.Election{}
	e.Issuers = make([]election.Card, 1)
	e.Mixers = make([]election.Card, 1)
	unwell := func() Probe { return Probe{Running: true, Unhealthy: "its disk is full"} }
	probes := map[election.Party]Probe{first(election.Issuer): askBoth(unwell, nil), first(election.Mixer): askBoth(nil, unwell)}
	for phase, want := range map[election.Phase][]string{election.Setup: nil, election.Voting: {"down issuer:1", "down mixer:1"}, election.Mixing: {"down mixer:1"}} {
		f := Facts{Election: e, Probes: probes, Status: boardapi.Status{Joined: true, Summary: election.Summary{Phase: phase}}}
		if got := alertNames(&f.Status, f.List(), 0); !slices.Equal(got, want) {
			t.Errorf("in phase %v, the alerts are %v", phase, got)
		}
	}
}

func TestTheWatchTellsOfADeadFront(t *testing.T) {
	s := &boardapi.Status{Joined: true, Summary: election.Summary{Phase: election.Voting}}
	row := Row{Party: first(election.Issuer), State: Ready, Fronts: []Front{{"a", true}, {"b", false}}}
	if got := alertNames(s, &List{Rows: []Row{row}}, 0); !slices.Equal(got, []string{"fronts issuer:1"}) {
		t.Errorf("the alerts are %v", got)
	}
}

// The delay that one party may cause has a cap, and the officer needs all of it in which to extend the poll.
func TestTheWatchTellsAtOnceOfAnOutageWhoseDelayIsCapped(t *testing.T) {
	for lacking, want := range map[string]int{"sign-in": 1, "hosts": 1, "issuers": 0} {
		s := &boardapi.Status{Joined: true, Outage: []string{lacking}, Summary: election.Summary{Phase: election.Voting}}
		if got := (&Watch{Alerter: Alerter{After: time.Minute}}).Alerts(Look{Report: Report{At: time.Unix(1, 0), Status: s, List: &List{}}, Free: 1, Size: 1}); len(got) != want {
			t.Errorf("without %s, the first look gives %v", lacking, got)
		}
	}
}

func TestTheCloseDoesNotMendADeadIntakeNode(t *testing.T) {
	var w Watch
	look := func(phase election.Phase, state State) []Alert {
		status := &boardapi.Status{Joined: true, Summary: election.Summary{Phase: phase}}
		return w.Alerts(Look{Report: Report{Status: status, List: &List{Rows: []Row{{Party: election.Party{Role: election.Intake}, State: state}}}}})
	}
	w.Told(look(election.Voting, Down)[0])
	if alerts := look(election.Mixing, Finished); len(alerts) != 1 || strings.Contains(alerts[0].Message, "is over") {
		t.Errorf("at the close, the watch says %v", alerts)
	}
}
