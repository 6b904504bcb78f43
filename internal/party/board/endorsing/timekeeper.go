package endorsing

import (
	"math/rand/v2"
	"slices"
	"time"

	"hustings/internal/party/board/gossip"
	"hustings/internal/party/board/timetable"
	"hustings/internal/protocol/election"
)

// lateLook is how long after one look at the time the next must come, to show that the replica stood still between them.
const lateLook = 5 * clockTick

// A timekeeper feeds a replica's timetable with what the replica sees, and with the other replicas' accounts.
//
// A replica that was paused, restarted or cut off cannot tell that from an outage. If each kept to its own
// account, such mishaps on three machines would add up, and hold the poll open though voting never stopped.
// So it waits no longer than a majority of the others do. They would close the poll without it anyway.
type timekeeper struct {
	*Endorser
	table *timetable.Timetable
	// nonce shows which accounts were made after this replica's last outage. An older one may have lain in a
	// queue, and its sender may have seen that outage too.
	nonce uint64
	// looked is when the replica last looked, and lacking holds the roles that it has missed since it last saw service.
	looked  time.Time
	lacking []string
}

func (e *Endorser) newTimekeeper() *timekeeper {
	return &timekeeper{Endorser: e, table: timetable.New(e.Election, e.Chart.Served.Load()), nonce: rand.Uint64(), looked: time.Now()}
}

// keepsUp is false for a replica that is catching up. It passes through the earlier phases, and must not think that it saw the opening.
func (k *timekeeper) keepsUp() bool {
	return k.Health.Serving() || k.Health.Vouched() && k.State.Summary().Phase.Polling()
}

// look returns the entry that is due by the clock, if any, and this replica's account, if it sees voters served.
func (k *timekeeper) look() (election.Entry, *gossip.Account) {
	words := k.words() // They are read first, so that the account is younger than each nonce in it.
	lacking := k.Health.Lacking()
	now := timetable.Moment{At: time.Now(), Clock: k.Now(), Summary: k.State.Summary(), Served: lacking == nil, Probed: k.Services.Probed()}
	now.Waiting = k.Health.WaitingSince()
	now.Barred = k.Health.Barred()
	k.noteLook(now.At, lacking)
	if !k.keepsUp() {
		return nil, nil
	}
	entry := k.table.Due(now)
	k.held.Set(k.table.Held)
	var account *gossip.Account
	if now.Serves() {
		k.noteService()
		account = k.settle(timetable.StageOf(now.Summary), words)
	}
	k.Chart.Served.Set(k.table.LastServed())
	return entry, account
}

// words returns what each other replica says now, with nothing in the place of those that cannot be heard.
func (k *timekeeper) words() []gossip.Endorsement {
	words := make([]gossip.Endorsement, len(k.Election.Replicas))
	for replica := range words {
		if replica != k.Self && k.Mesh.Hears(replica) {
			words[replica] = k.Mesh.Endorsement(replica)
		}
	}
	return words
}

func (k *timekeeper) noteLook(at time.Time, lacking []string) {
	if gap := at.Sub(k.looked); gap > lateLook {
		k.table.StoodStill(gap)
		lacking = append(lacking, "this replica's own process")
	}
	k.looked = at
	for _, role := range lacking {
		if !slices.Contains(k.lacking, role) {
			k.lacking = append(k.lacking, role)
		}
	}
	if k.Health.HostsOut() {
		k.table.NoPageAt(at)
	}
}

func (k *timekeeper) noteService() {
	if k.table.Outage > 0 {
		k.nonce = rand.Uint64()
		k.Log.Warn("this replica saw a break in voting, which puts off the close unless most other replicas saw none",
			"length", k.table.Outage.Round(100*time.Millisecond), "lacking", k.lacking)
	}
	k.lacking = nil
}

// settle shortens this replica's waits to the others', and returns its own account.
func (k *timekeeper) settle(stage timetable.Stage, words []gossip.Endorsement) *gossip.Account {
	if most, ok := majorityWaits(words, stage, k.Self, k.nonce); ok {
		k.table.Limit(most)
	}
	waits := k.table.Waits()
	account := &gossip.Account{Stage: stage, Waits: timetable.Waits{Grace: roundUp(waits.Grace), Backlog: roundUp(waits.Backlog)}}
	for _, word := range words {
		account.Nonces = append(account.Nonces, word.Nonce)
	}
	return account
}

// roundUp gives whole seconds, so that an account seldom changes.
func roundUp(wait time.Duration) time.Duration {
	return (wait + time.Second - 1).Truncate(time.Second)
}

// majorityWaits returns the shortest waits that a majority of the replicas do not exceed,
// counting only the accounts of one stage that have heard a replica's nonce.
func majorityWaits(words []gossip.Endorsement, stage timetable.Stage, self int, nonce uint64) (most timetable.Waits, ok bool) {
	var graces, backlogs []time.Duration
	for _, word := range words {
		account := word.Account
		if account != nil && account.Stage == stage && len(account.Nonces) == len(words) && account.Nonces[self] == nonce {
			graces = append(graces, account.Waits.Grace)
			backlogs = append(backlogs, account.Waits.Backlog)
		}
	}
	majority := election.Majority(len(words))
	if len(graces) < majority {
		return most, false
	}
	slices.Sort(graces)
	slices.Sort(backlogs)
	return timetable.Waits{Grace: graces[majority-1], Backlog: backlogs[majority-1]}, true
}
