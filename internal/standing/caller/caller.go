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
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/standing/groupapi"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
	"hustings/web"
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
	// Taken, if not nil, knows the names of calls that the groups may not have: those that are on their way, and those that were refused.
	Taken func(name string) bool
}

// Refused is the error of a call that a group has refused, and that can never open.
type Refused struct{ Reason string }

func (r *Refused) Error() string { return r.Reason }

// ErrHeld is the error of going on with a call whose election is over.
var ErrHeld = errors.New("this election has been held, and has its result")

// Sign makes a call with the office's next number. The manifest needs no parties, and a meeting's no page. Sign refuses what the charter plainly forbids, and sends nothing.
func (o *Officer) Sign(ctx context.Context, m election.Manifest, now time.Time) (*charter.Called, error) {
	listings, errs := parallel.Map(o.Charter.Groups, func(g charter.Group) (groupapi.Listing, error) { return groupapi.List(ctx, g.URL) })
	if !slices.Contains(errs, nil) {
		return nil, fmt.Errorf("no group's server answers: %w", errs[0])
	}
	// Nothing proves a listing, so one group must not be able to use up the numbers.
	taken := map[int]bool{}
	for _, listing := range listings {
		for _, s := range listing.Calls {
			taken[s.Serial] = taken[s.Serial] || s.Charter == o.Charter.ID && s.Office == o.Office
		}
	}
	serial := 1
	for taken[serial] || o.Taken != nil && o.Taken(o.Charter.Name(o.Office, serial)) {
		serial++
	}
	return o.sign(m, serial, now)
}

// Try is Sign with the office's first number, and asks no group. It shows whether the charter plainly forbids a call.
func (o *Officer) Try(m election.Manifest, now time.Time) (*charter.Called, error) {
	return o.sign(m, 1, now)
}

func (o *Officer) sign(m election.Manifest, serial int, now time.Time) (*charter.Called, error) {
	office, found := o.Charter.Office(o.Office)
	if !found {
		return nil, fmt.Errorf("the charter has no office %.40q", o.Office)
	}
	if m.IsMeeting() {
		m.Page = web.MeetingHash()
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
			return identity.New(c.Election, network, o.Key, election.Officer)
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
// It returns the number of members. The poll opens by itself, and if its time has come Approve waits for that too.
func (o *Officer) Approve(ctx context.Context, c *charter.Called, id *node.Identity, postImages func(context.Context) error) (members int, err error) {
	tasks, ctx := errgroup.WithContext(ctx)
	watching, stop := context.WithCancel(ctx)
	tasks.Go(func() error { return o.watch(watching, c, id) })
	tasks.Go(func() (err error) {
		defer stop()
		members, err = approve(ctx, id, postImages)
		return err
	})
	err = tasks.Wait()
	return members, err
}

// watch says what an election waits for, and fails if it can never open, or is over.
func (o *Officer) watch(ctx context.Context, c *charter.Called, id *node.Identity) error {
	for told, since := "", time.Now(); wait.Sleep(ctx, time.Second); {
		decisions, _ := groupapi.AskAll(ctx, c) // The board's status says who is missing.
		if err := refusal(c, decisions); err != nil {
			return err
		}
		if time.Since(since) < 5*time.Second {
			continue
		}
		if status, err := officer.Status(ctx, id); err == nil {
			o.tell(&told, status.Waiting)
		} else if _, err := groupapi.Result(ctx, c); err == nil {
			return ErrHeld
		} else if ctx.Err() == nil {
			o.tell(&told, "No replica answers at its peer address.")
		}
	}
	return nil
}

func approve(ctx context.Context, id *node.Identity, postImages func(context.Context) error) (members int, err error) {
	phase, err := officer.AwaitPhase(ctx, id, election.Unstarted)
	if err == nil && phase <= election.Setup {
		if err = officer.Start(ctx, id); err == nil {
			err = postImages(ctx)
		}
	}
	if err != nil {
		return 0, err
	}
	status, err := officer.AwaitReady(ctx, id)
	if err == nil {
		err = officer.CheckTimeLeft(status, time.Now())
	}
	if err != nil {
		return 0, err
	}
	// One replica may have the whole roll a moment before a majority do.
	for members, err = officer.Open(ctx, id, 0); errors.Is(err, boardapi.ErrTooFew) && wait.Sleep(ctx, 100*time.Millisecond); {
		members, err = officer.Open(ctx, id, 0)
	}
	if err == nil && time.Now().Unix() >= id.Election.Opens {
		_, err = officer.AwaitPhase(ctx, id, election.Voting)
	}
	return members, err
}
