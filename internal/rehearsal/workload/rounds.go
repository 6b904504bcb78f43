package workload

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"hustings/internal/protocol/election"
)

const (
	// maxRounds leaves the meeting room for void rounds.
	maxRounds, maxRoundContests = election.MaxRounds / 2, 20
	// A burst lasts for burstTime, and nobody casts in a round's last lastMoments.
	burstTime, lastMoments = 3 * time.Second, 2 * time.Second
)

// A Round is one vote of a meeting.
type Round struct {
	AtSeconds   float64 `json:"at_seconds"`
	OpenSeconds float64 `json:"open_seconds"`
	// Turnout is the share of its eligible members present who cast, and Burst the share of those who do so in the first 3 s.
	Turnout  float64   `json:"turnout"`
	Burst    float64   `json:"burst"`
	Contests []Contest `json:"contests"`
}

// At is the earliest time after the start at which the round is put.
func (r Round) At() time.Duration { return seconds(r.AtSeconds) }

// Open is how long it stays open if nothing breaks.
func (r Round) Open() time.Duration { return seconds(r.OpenSeconds) }

// LastCast is the time after its opening by which every member has pressed Cast.
func (r Round) LastCast() time.Duration { return max(0, r.Open()-lastMoments) }

// UnderCharter reports whether the workload is rehearsed on standing servers.
func (w *Workload) UnderCharter() bool { return len(w.Elections)+len(w.Rounds) > 0 }

// Round returns the round at an index as an election on its own, for its ballot and its voters' choices.
func (w *Workload) Round(index int) *Workload {
	own := *w
	own.Rounds, own.Faults, own.GraceSeconds, own.ThinkSeconds = nil, nil, nil, 0
	own.Seed, own.Contests = Seed(w.Seed.stream(streamRounds, index).Uint64()), w.Rounds[index].Contests
	return &own
}

// CheckIns yields the members who attend a meeting, in order of arrival.
func (w *Workload) CheckIns() iter.Seq[Arrival] {
	plain := *w
	plain.Behaviour = Behaviour{}
	return plain.Schedule()
}

// Turnout yields what each eligible member does in the round at an index, if that opens at a time after the start. It leaves out those who
// arrive after the last cast. An Arrival's At is when the member presses Cast. The device of a member who does not vote claims
// all the same, so that member abandons the credential.
func (w *Workload) Turnout(index int, opened time.Duration) iter.Seq2[Arrival, Arrival] {
	return func(yield func(checkIn, cast Arrival) bool) {
		round, own := w.Rounds[index], w.Round(index)
		r, last := own.Seed.stream(streamSchedule, 0), opened+round.LastCast()
		votes := make([]bool, len(w.Roll()))
		for class := range votes {
			votes[class] = len(own.contestsOf(class)) > 0
		}
		present := slices.DeleteFunc(slices.Collect(w.CheckIns()), func(a Arrival) bool { return a.At > last || !votes[a.Class] })
		casts := int(math.Round(round.Turnout * float64(len(present))))
		quick, hot := int(math.Round(round.Burst*float64(casts))), w.Behaviour.HotVoters
		for i, checkIn := range present {
			a := Arrival{Intent: Abandon}
			from, to := opened, last
			if r.IntN(len(present)-i) < casts {
				a = w.Behaviour.draw(r)
				if r.IntN(casts) < quick {
					to = min(last, opened+burstTime)
					quick--
				} else {
					from = min(last, opened+burstTime)
				}
				if r.IntN(casts) < hot {
					a.Repeats = w.Behaviour.HotRepeats
					hot--
				}
				casts--
			}
			a.Number, a.Slot, a.Class = checkIn.Number, checkIn.Slot, checkIn.Class
			a.At = max(checkIn.At, from+time.Duration(r.Float64()*float64(to-from)))
			if !yield(checkIn, a) {
				return
			}
		}
	}
}

func (w *Workload) validateRounds() error {
	if len(w.Contests)+len(w.Constituencies)+len(w.Elections) > 0 || w.TakesPaper() {
		return errors.New("rounds: a workload with them has no contests, constituencies, elections or paper of its own")
	}
	err := errors.Join(inRange("rounds: their number", len(w.Rounds), 1, maxRounds), inRange("classes: their number in a meeting", len(w.Classes), 0, election.MaxMeetingClasses), w.validateArrivals())
	if err != nil {
		return err
	}
	for i, round := range w.Rounds {
		at := fmt.Sprintf("rounds[%d].", i)
		err := errors.Join(
			inRange(at+"at_seconds", round.AtSeconds, 0, maxSeconds), inRange(at+"open_seconds", round.OpenSeconds, 0, maxSeconds),
			inRange(at+"turnout", round.Turnout, 0, 1), inRange(at+"burst", round.Burst, 0, 1),
			inRange(at+"contests: their number", len(round.Contests), 1, maxRoundContests), validateBallot(at+"contests", nil, round.Contests),
			inRange(at+"contests: the candidates with photos, which a round cannot have,", w.Round(i).Photos(), 0, 0), w.validateClassesOf(at+"contests", round.Contests))
		if err != nil {
			return err
		}
	}
	return errors.Join(w.validateClasses(), inRange("arrivals: the members who check in", w.Voters(), 0, w.Members))
}
