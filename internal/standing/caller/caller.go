// Package caller is an officer's side of a charter. It takes an election from its manifest to an approved poll,
// after which the groups need the officer no more. Each step can be repeated.
package caller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/standing/groupapi"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// An Officer holds one office.
type Officer struct {
	// Dir is the folder in which Prepare and Hold keep calls.
	Dir         string
	Charter     *charter.Charter
	Office      string
	Appointment charter.Appointment
	Key         *partykey.Key
	// Waiting, if not nil, is told whenever there is something else to wait for.
	Waiting func(what string)
}

// Refused is the error of a call that a group has refused, and that can never open.
type Refused struct{ Reason string }

func (r *Refused) Error() string { return r.Reason }

// Sign makes a call with the office's next number. The manifest needs no parties. Sign refuses what the charter plainly forbids, and sends nothing.
func (o *Officer) Sign(ctx context.Context, m election.Manifest, now time.Time) (*charter.Called, error) {
	office, found := o.Charter.Office(o.Office)
	if !found {
		return nil, fmt.Errorf("the charter has no office %.40q", o.Office)
	}
	listings, errs := parallel.Map(o.Charter.Groups, func(g charter.Group) (groupapi.Listing, error) { return groupapi.List(ctx, g.URL) })
	if !slices.Contains(errs, nil) {
		return nil, fmt.Errorf("no group's server answers: %w", errs[0])
	}
	// Nothing proves a listing, so one group must not be able to use up the numbers.
	taken := map[int]bool{}
	for _, listing := range listings {
		for _, s := range listing.Calls {
			taken[s.Serial] = taken[s.Serial] || s.Charter == o.Charter.ID && s.Office == office.ID
		}
	}
	serial := 1
	for taken[serial] {
		serial++
	}
	e, err := election.New(o.Charter.Complete(m, office, serial, o.Key.Card()))
	if err != nil {
		return nil, err
	}
	call := charter.Call{Version: charter.Version, Charter: o.Charter.ID, Office: office.ID, Serial: serial, Time: now.Unix(), Appointment: o.Appointment, Manifest: e.Bytes}
	called, err := o.Charter.Open(call.Signed(o.Key.Signing()))
	if err != nil {
		return nil, err
	}
	return called, called.Allow(charter.Circumstances{Now: now.Unix(), Rules: *e.Rules(), Page: e.Page})
}

// Gather gives a call to every group, and waits for all their acceptances. It returns the officer as a party in the election.
func (o *Officer) Gather(ctx context.Context, c *charter.Called) (*node.Identity, error) {
	for told, pause := "", 100*time.Millisecond; ; pause = min(2*pause, time.Second) {
		decisions, errs := groupapi.AskAll(ctx, c)
		if err := refusal(c, decisions); err != nil {
			return nil, err
		}
		var awaited []string
		for i, d := range decisions {
			if errs[i] != nil {
				awaited = append(awaited, errs[i].Error())
			} else if d.Verdict == charter.Waiting {
				awaited = append(awaited, c.Charter.Groups[i].Name+": its operator has yet to confirm the call")
			}
		}
		if awaited == nil {
			network, err := groupapi.Network(c, decisions)
			if err != nil {
				return nil, err
			}
			return node.NewIdentity(c.Election, network, o.Key, election.Officer)
		}
		o.tell(&told, strings.Join(awaited, "\n"))
		if !wait.Sleep(ctx, pause) {
			return nil, fmt.Errorf("not every group has accepted the call: %w\n%s", context.Cause(ctx), told)
		}
	}
}

func (o *Officer) tell(told *string, what string) {
	if what != *told && o.Waiting != nil {
		o.Waiting(what)
	}
	*told = what
}

// refusal prefers the words of a group that has a reason of its own.
func refusal(c *charter.Called, decisions []charter.Decision) (err error) {
	for _, d := range decisions {
		if d.Verdict != charter.Refused {
			continue
		}
		reason := groupapi.Refusal(c, d)
		if reason != d.Reason {
			return &Refused{reason}
		}
		err = &Refused{fmt.Sprintf("%s says that %s", c.Charter.Groups[d.Group].Name, reason)}
	}
	return err
}

// Approve starts a gathered call's election, posts its images, and approves the roll on which the registrars agree.
// It returns the number of members. The poll then opens by itself, at its time.
func (o *Officer) Approve(ctx context.Context, c *charter.Called, id *node.Identity, postImages func(context.Context) error) (members int, err error) {
	tasks, ctx := errgroup.WithContext(ctx)
	watching, stop := context.WithCancel(ctx)
	tasks.Go(func() error {
		for told, since := "", time.Now(); wait.Sleep(watching, time.Second); {
			decisions, _ := groupapi.AskAll(watching, c) // The board's status says who is missing.
			if err := refusal(c, decisions); err != nil {
				return err
			}
			if status, err := officer.Status(watching, id); err == nil && time.Since(since) > 5*time.Second {
				o.tell(&told, status.Waiting)
			}
		}
		return nil
	})
	tasks.Go(func() error {
		defer stop()
		status, err := officer.Status(ctx, id)
		for (err != nil || !status.Joined) && wait.Sleep(ctx, 100*time.Millisecond) {
			status, err = officer.Status(ctx, id)
		}
		if err = errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
		if status.Phase <= election.Setup {
			if err := officer.Start(ctx, id); err != nil {
				return err
			}
			if err := postImages(ctx); err != nil {
				return err
			}
		}
		members, err = officer.Open(ctx, id, 0)
		return err
	})
	err = tasks.Wait()
	return members, err
}
