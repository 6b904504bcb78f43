package fault

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/liar"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/util/wait"
)

const (
	// OrderPatience is the time that a replica has to show that it has carried out an order. If it
	// cannot, as when another fault has hit it, the order goes to whoever leads then, up to maxOrders times.
	OrderPatience = 3 * time.Second
	maxOrders     = 20
)

// dishonest holds the current order of a replica run by package liar, and the numbers of those that it has carried out.
type dishonest struct {
	order wait.Value[liar.Order]
	done  wait.Value[[]int]
}

// AnswerReplica returns the function that answers the prompts of a replica run by package liar.
// All the replicas of a group's server share it. It must not be called after Run.
func (d *Injector) AnswerReplica(node election.Party) func(line string) string {
	r := new(dishonest)
	d.dishonest[node] = r
	return func(line string) string {
		var p liar.Prompt
		if json.Unmarshal([]byte(line), &p) == nil && !slices.Contains(r.done.Load(), p.Done) {
			r.done.Update(func(done []int) []int { return append(slices.Clip(done), p.Done) })
		}
		order, _ := json.Marshal(r.order.Load()) // It has only numbers, flags and text.
		return string(order)
	}
}

// misbehave fires a lie, a censorship or forgeries. The first two act in every view that the replica leads.
func (d *Injector) misbehave(ctx context.Context, i int) error {
	f := d.w.Faults[i]
	stray, err := d.env.Stray()
	if err != nil {
		return err
	}
	order := liar.Order{Deed: liar.Deed(f.Do), Seed: uint64(d.w.Seed), Stray: stray}
	for try := range maxOrders {
		round := i + try*len(d.w.Faults)
		order.Number = round + 1
		node, err := d.victim(ctx, f, round)
		if err != nil {
			return err
		}
		var outcome *bool
		if r := d.dishonest[node]; r != nil {
			now := time.Now()
			outcome = new(r.carryOut(ctx, f, order))
			if *outcome {
				err = d.note(ctx, Firing{Fault: i, Node: node}, now)
			} else {
				d.env.Logf("%s could not show its %s in time, and passes it on", node, f.Do)
				err = d.keep(ctx, Firing{Fault: i, Node: node, PassedOn: true}, now)
			}
			if err != nil {
				return err
			}
		}
		if done, err := d.env.Share(ctx, round, outcome); done || err != nil {
			return err
		}
	}
	return nil // The report says that it never fired.
}

// carryOut reports whether an order took effect. It then lasts for the fault's length.
func (r *dishonest) carryOut(ctx context.Context, f workload.Fault, order liar.Order) bool {
	end := func() {
		r.order.Update(func(current liar.Order) liar.Order {
			if current.Number == order.Number {
				return liar.Order{}
			}
			return current
		})
	}
	r.order.Set(order)
	ctx, cancel := context.WithTimeout(ctx, OrderPatience)
	defer cancel()
	_, done := r.done.Until(ctx, func(done []int) bool { return slices.Contains(done, order.Number) })
	if done {
		time.AfterFunc(f.Length(), end)
	} else {
		end()
	}
	return done
}
