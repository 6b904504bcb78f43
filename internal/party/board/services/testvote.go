package services

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/checklist"
	"hustings/internal/server/site"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/remote"
	"hustings/internal/transport/testvote"
)

// leastDoors is how many doors a device asks before it rests, unless a majority is more.
const leastDoors = 3

// A Visitor calls use with a client of a node's public URL, which comes on a new connection as a member does.
type Visitor func(ctx context.Context, to election.Party, use func(remote.Peer) error) error

// A Test is the outcome of one test vote.
type Test struct {
	// Entrance says why a newcomer could not sign in and get a stamp. It is nil after the last call.
	Entrance error
	// Path says why a member could not claim and cast.
	Path error
	// Waits says that no door would give a member their turn at once.
	Waits bool
	// Empty says that no door has a stamped member who has yet to claim.
	Empty bool
}

// Findings are what a test has learned so far. Each element stays errSilent until its answer comes.
type findings struct {
	// hosts has an element for each page address, and signIn one for each portal.
	hosts, signIn []error
	// doors has one for each door, and claims one for each issuer that is tried. A door may be reached and pass no claim.
	doors, claims, intakes []error
	// moved holds the places in doors of those to which no letter leads any more.
	moved []int
	// prompt counts the doors that give a turn at once, and empty and occupied those that say whether stamped members are to come.
	prompt, empty, occupied int
}

var errSilent = errors.New("it does not answer in time")

func silent(n int) []error { return slices.Repeat([]error{errSilent}, n) }

// allFail is false for a role that the address book does not list, since no wait would bring it back.
func allFail(errs []error) bool { return len(errs) > 0 && !slices.Contains(errs, nil) }

func failed(errs []error) []bool {
	down := make([]bool, len(errs))
	for i, err := range errs {
		down[i] = err != nil
	}
	return down
}

func (f *findings) test() Test {
	t := Test{Waits: f.prompt == 0 && len(f.claims) > 0, Empty: f.empty == len(f.doors)}
	switch {
	case site.Strands(failed(f.hosts), nil):
		t.Entrance = fmt.Errorf("too few hosts serve the voting page: %w", cmp.Or(f.hosts...))
	case site.Strands(failed(f.doors), f.moved):
		t.Entrance = fmt.Errorf("too few issuers let members in: %w", cmp.Or(f.doors...))
	case cmp.Or(f.signIn...) != nil:
		t.Entrance = fmt.Errorf("members cannot sign in: %w", cmp.Or(f.signIn...))
	}
	switch {
	case allFail(f.claims):
		t.Path = fmt.Errorf("no issuer that was tried could give a credential: %w", cmp.Or(f.claims...))
	case allFail(f.intakes):
		t.Path = fmt.Errorf("no intake node could save a ballot: %w", cmp.Or(f.intakes...))
	}
	return t
}

// A trial is one test vote under way.
type trial struct {
	*Watch
	ticket testvote.Ticket
	// closing is the closing time, and admitting says that the last call has not come.
	closing   int64
	admitting bool
	// patience is how long a link may take over its first answer.
	patience time.Duration

	asking sync.WaitGroup
	mu     sync.Mutex
	found  findings
	// finish ends the questions that can no longer change the outcome.
	finish context.CancelFunc
}

// TestVote takes a member's path, at all its steps at once, and returns within testvote.Timeout.
// A node that is silent delays it only if the outcome depends on that node.
func (w *Watch) TestVote(ctx context.Context, ticket testvote.Ticket, schedule election.Schedule, began time.Time) Test {
	ctx, cancel := context.WithTimeout(ctx, testvote.Timeout)
	defer cancel()
	t := &trial{Watch: w, ticket: ticket, closing: schedule.Closing, admitting: schedule.Phase == election.Voting, finish: cancel}
	t.patience = w.patience(schedule, began)
	t.mu.Lock() // No answer is judged before every question has its place.
	t.askIssuers(ctx)
	t.askIntakes(ctx)
	if t.admitting {
		t.askEntrance(ctx)
	}
	t.mu.Unlock()
	t.asking.Wait()
	return t.outcome()
}

// patience lets no link pass a test that began before the cutoff with an answer after it. A member whose first two links were
// silent has only 3 s left for the third, so a stall that is too short to fail a test at any other time would shut them out.
// See journal/closing/bugs/a-short-stall-at-the-cutoff.md.
func (w *Watch) patience(schedule election.Schedule, began time.Time) time.Duration {
	left := time.Unix(schedule.Cutoff(), 0).Sub(began)
	if !w.e.HasStamps() || left <= 0 {
		return testvote.Timeout
	}
	return max(left, testvote.Interval/2) // A replica may have begun its test late.
}

func (t *trial) outcome() Test {
	test := t.found.test()
	if !t.admitting {
		test.Entrance = nil
	}
	return test
}

// note records an answer.
func (t *trial) note(change func(*findings)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(&t.found)
	test := t.outcome()
	known := test.Empty || t.found.occupied > 0
	if !t.e.HasStamps() {
		known = !test.Waits || !t.admitting
	}
	if known && test.Entrance == nil && test.Path == nil {
		t.finish()
	}
}

// ask puts a question, and stores its outcome in an element of the findings.
func (t *trial) ask(into *error, question func() error) {
	t.asking.Go(func() {
		err := question()
		t.note(func(*findings) { *into = err })
	})
}

func (t *trial) askEntrance(ctx context.Context) {
	t.found.hosts = silent(len(t.e.PageAddresses))
	for i, address := range t.e.PageAddresses {
		t.ask(&t.found.hosts[i], func() error {
			ctx, cancel := context.WithTimeout(ctx, t.patience)
			defer cancel()
			return checklist.AskHost(ctx, remote.Onlooker, address, t.e.Page)
		})
	}
	portals := t.portals()
	t.found.signIn = silent(len(portals))
	for i := range portals {
		t.ask(&t.found.signIn[i], func() error { return checklist.AskCodePages(ctx, remote.Onlooker, portals[i:i+1])[0].Err })
	}
}

func (t *trial) askIntakes(ctx context.Context) {
	intakes := t.Intakes.listed()
	t.found.intakes = silent(len(intakes))
	for i, n := range intakes {
		t.ask(&t.found.intakes[i], func() error {
			return t.visit(ctx, n.party, func(intake remote.Peer) error { return t.ticket.Cast(ctx, t.node.Board.Verifier, intake) })
		})
	}
}

// askIssuers comes to every door, and tries a claim at as many as a device would. If one group runs all the doors, the
// claim is tried at the other issuers too. That group can then bar the entrance, which is bounded, and cannot stop the clock.
func (t *trial) askIssuers(ctx context.Context) {
	issuers := t.Issuers.listed()
	doors := slices.DeleteFunc(slices.Clone(issuers), func(n *serviceNode) bool { return !n.servesMembers })
	tried := slices.Clone(doors)
	rand.Shuffle(len(tried), func(i, j int) { tried[i], tried[j] = tried[j], tried[i] })
	tried = tried[:min(len(tried), max(leastDoors, election.Majority(len(tried))))]
	if t.e.OneGroupTakesClaims() {
		tried = issuers
	}
	t.found.doors = silent(len(doors))
	t.found.claims = silent(len(tried))
	for _, n := range issuers {
		v := &issuerVisit{trial: t, issuer: n.party, door: slices.Index(doors, n), claim: slices.Index(tried, n)}
		if v.door >= 0 && len(t.e.PageAddresses) == 0 && t.node.Addresses().Nodes[n.party].Unapproved() {
			t.found.moved = append(t.found.moved, v.door)
		}
		if v.door >= 0 || v.claim >= 0 {
			t.asking.Go(func() { v.run(ctx) })
		}
	}
}

// An issuerVisit is the questions to one issuer, on one connection.
type issuerVisit struct {
	*trial
	issuer election.Party
	// door and claim are its places in the findings, or -1.
	door, claim int
	// What the door has said, if it was reached.
	reached, occupied, waits bool
}

func (v *issuerVisit) run(ctx context.Context) {
	err := v.visit(ctx, v.issuer, func(issuer remote.Peer) error {
		if v.door >= 0 {
			v.noteDoor(v.askDoor(ctx, issuer))
		}
		if v.claim < 0 {
			return nil
		}
		return v.tryClaim(ctx, issuer)
	})
	if v.door >= 0 && !v.reached {
		v.noteDoor(err)
	}
	v.note(func(f *findings) {
		if v.claim >= 0 {
			f.claims[v.claim] = err
		}
		if v.claim >= 0 && err == nil && !v.waits {
			f.prompt++
		}
	})
}

func (v *issuerVisit) noteDoor(err error) {
	v.reached = true
	v.note(func(f *findings) {
		f.doors[v.door] = err
		if v.occupied {
			f.occupied++
		} else if v.e.HasStamps() && err == nil {
			f.empty++
		}
	})
}

// askDoor says why a newcomer would get no page or no stamp at a door.
func (v *issuerVisit) askDoor(ctx context.Context, door remote.Peer) error {
	if v.e.HasStamps() {
		inTime, cancel := context.WithTimeout(ctx, v.patience)
		defer cancel()
		stamps, empty, err := frontapi.AskDoor(inTime, door, v.closing)
		v.occupied = err == nil && !empty
		if err != nil || !v.admitting {
			return err
		}
		if !stamps {
			return errors.New("it gives no stamp")
		}
		// A device needs the manifest to ask for its stamp, so a slow start is as bad as a refusal.
		if _, err := remote.Call(ctx, door.Client, door.URL+"/start?slot=0", nil, frontapi.MaxStartSize, testvote.Timeout); err != nil {
			return fmt.Errorf("it gives no start: %w", err)
		}
	}
	if v.admitting && len(v.e.PageAddresses) == 0 && v.e.Page != (election.Hash{}) {
		return askForPage(ctx, door)
	}
	return nil
}

// tryClaim asks for a turn, and does not wait for it. Being told to wait is no failure.
func (v *issuerVisit) tryClaim(ctx context.Context, issuer remote.Peer) error {
	if v.door >= 0 {
		var ready frontapi.Ready
		path := fmt.Sprint("/ready?known=", boardapi.MaxListed)
		if err := remote.CallJSON(ctx, issuer, path, record.MaxReceiptSize, testvote.Timeout, &ready); err != nil {
			return err
		}
		if ready.Turn != frontapi.Go && ready.Turn != frontapi.Wait {
			return errors.New("it says that no ballot could be saved")
		}
		v.waits = ready.Turn == frontapi.Wait
	}
	return v.ticket.Claim(ctx, v.e, issuer)
}

// askForPage leaves out the page's bytes, which the checklist compares from time to time.
func askForPage(ctx context.Context, host remote.Peer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, host.URL+"/", nil)
	if err != nil {
		return err
	}
	answer, err := host.Client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("it has no voting page: %w", remote.StatusError(answer.StatusCode))
	}
	return nil
}
