package fault

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"hustings/internal/party/mixer"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/faultymixer"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/util/wait"
)

// Work names one attempt or decryption of a mixer.
type Work struct {
	Poll       election.Hash
	Mixer      election.Party
	Box        int
	Decryption bool
	Number     int
}

// lie is a cheat that has been given to a piece of work. It stays with that work
// through restarts, and has fired only once the work is on the record.
type lie struct {
	work  Work
	stage mixer.Stage
	at    time.Time
}

func workOf(node election.Party, p faultymixer.Prompt) Work {
	return Work{p.Poll, node, p.Box, p.Stage == mixer.Decrypt, p.Number}
}

func (l lie) covers(node election.Party, p faultymixer.Prompt) bool {
	return l.work == workOf(node, p) && l.stage == p.Stage
}

// AnswerMixer returns the function that answers the prompts of a mixer run by package faultymixer.
func (d *Injector) AnswerMixer(ctx context.Context, node election.Party) func(line string) string {
	answering := make(chan struct{}, 1) // A killed run may still be asking when the next one starts.
	lies := map[int]lie{}
	return func(line string) string {
		answering <- struct{}{}
		defer func() { <-answering }()
		var p faultymixer.Prompt
		err := json.Unmarshal([]byte(line), &p)
		answer := ""
		for i, f := range d.w.Faults {
			// A restarted mixer may repeat work that is already on the record. A lie that has
			// fired is then told again, or the mixer would release two versions of that work.
			if l, given := lies[i]; given && l.covers(node, p) {
				answer = faultymixer.Lie
			}
			if err != nil || p.Repeat || !f.MayHit(node) || d.hasFired(i) {
				continue
			}
			if f.Do == workload.Cheat {
				var now bool
				if now, err = d.cheat(ctx, i, node, p, lies); now {
					answer = faultymixer.Lie
				}
			} else if reached(f, p) {
				err = d.fire(ctx, i, node)
				d.dropSnapshots(i)
			}
		}
		if err != nil && ctx.Err() == nil {
			d.env.Failed(err)
		}
		return answer
	}
}

func reached(f workload.Fault, p faultymixer.Prompt) bool {
	return f.Anchor() == workload.Anchor(p.Stage+":") && p.Percent >= f.Percent()
}

// cheat reports whether fault i makes the current work wrong.
func (d *Injector) cheat(ctx context.Context, i int, node election.Party, p faultymixer.Prompt, lies map[int]lie) (bool, error) {
	work := workOf(node, p)
	if l, given := lies[i]; given {
		// Only later work in the same box shows that the lie's work has ended, and no
		// shuffle is later than a decryption.
		if l.work == work || l.work.Poll != work.Poll || l.work.Box != work.Box || l.work.Decryption && !work.Decryption {
			return l.covers(node, p), nil
		}
		if published, err := d.env.Published(ctx, l.work); err != nil {
			return false, err
		} else if published {
			return false, d.note(ctx, Firing{Fault: i, Node: node, Poll: l.work.Poll}, l.at)
		}
		delete(lies, i)
	}
	for _, other := range lies {
		if other.work == work {
			return false, nil
		}
	}
	due, err := d.cheatIsDue(ctx, i, p)
	if due {
		lies[i] = lie{work, p.Stage, time.Now()}
	}
	return due, err
}

func (d *Injector) cheatIsDue(ctx context.Context, i int, p faultymixer.Prompt) (bool, error) {
	f := d.w.Faults[i]
	if f.Anchor().IsStage() {
		return reached(f, p), nil
	}
	if d.env.MoreWork != nil && d.env.MoreWork() {
		_, due := d.dueCheats.Load(i)
		return due, nil
	}
	due, err := d.due(ctx, f)
	if err == nil && p.Stage == mixer.Decrypt {
		wait.Sleep(ctx, time.Until(due)) // This is the mixer's last chance.
		err = context.Cause(ctx)
	}
	return err == nil && !time.Now().Before(due), err
}

func (d *Injector) hasFired(i int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.fired, func(f Firing) bool { return f.Fault == i })
}
