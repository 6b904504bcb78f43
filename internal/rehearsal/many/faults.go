package many

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/fault"
	"hustings/internal/rehearsal/flood"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// This file gives the injector what it needs for cheats, lies and floods.

// supervise returns the port on loopback at which answer takes the prompts of one group's nodes.
func (r *run) supervise(answer func(line string) string) (int, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.ParseIP(loopback)})
	if err != nil {
		return 0, err
	}
	r.held = append(r.held, listener)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() { // It ends when it is closed.
			go r.converse(conn, answer)
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port, nil
}

// converse answers one node until that ends, which a fault can make it do at any moment.
func (r *run) converse(conn net.Conn, answer func(line string) string) {
	defer conn.Close()
	lines := bufio.NewReader(conn)
	line, err := lines.ReadString('\n')
	var h hello
	if err != nil || json.Unmarshal([]byte(line), &h) != nil {
		return
	}
	e, err := election.Load(h.Manifest, true)
	if err != nil {
		r.problem(err)
		return
	}
	r.supervised.Store(e.ID, h)
	registrar := ledger.RoleKey(r.keys[election.Party{Role: election.Registrar}], election.Registrar)
	for err = json.NewEncoder(conn).Encode(rehearsal.StrayEntry(e, r.workload.Members, registrar)); err == nil; {
		if line, err = lines.ReadString('\n'); err == nil {
			_, err = fmt.Fprintln(conn, answer(line))
		}
	}
}

func (r *run) published(ctx context.Context, work fault.Work) (bool, error) {
	found, _ := r.supervised.Load(work.Poll) // The mixer has said hello.
	h := found.(hello)
	e, err := election.Load(h.Manifest, true)
	if err != nil {
		return false, err
	}
	group := work.Mixer.String() // A round numbers only the mixers that it has.
	for i, mixer := range e.Mixers {
		if mixer.Name == group {
			work.Mixer.Index = i
		}
	}
	ctx, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	return rehearsal.Published(ctx, e, remote.Servers(http.DefaultClient, h.Replicas...), work)
}

// watchCloses returns a function that says whether the last round or election has yet to close.
func (r *run) watchCloses(ctx context.Context) func() bool {
	var closed atomic.Bool
	go func() {
		event, last := eventClose, time.Duration(0)
		for _, drawn := range r.workload.DrawElections() {
			event, last = eventStart, max(last, drawn.Closes)
		}
		at, err := r.await(ctx, event, nil)
		closed.Store(err == nil && wait.Sleep(ctx, time.Until(at.Add(last))))
	}()
	return func() bool { return !closed.Load() }
}

func (r *run) shareOutcome(ctx context.Context, try int, outcome *bool) (done bool, err error) {
	if outcome != nil {
		return *outcome, r.announce(ctx, fmt.Sprint(eventOutcome, try), *outcome)
	}
	_, err = r.await(ctx, fmt.Sprint(eventOutcome, try), &done)
	return done, err
}

// startFlood floods a group's node in the busiest election or round, once there is one. Only the coordinator knows which that is.
func (r *run) startFlood(ctx context.Context, i int, who election.Party) error {
	called, round, later := r.agenda.busiest()
	for called == nil && later && wait.Sleep(ctx, glance) {
		called, round, later = r.agenda.busiest()
	}
	if called == nil {
		return errors.New("every election is over")
	}
	await, err := rehearsal.StartFlood(ctx, r.Options, who, r.dir, strconv.Itoa(i), who.String(), called.Name, strconv.Itoa(round))
	if err == nil {
		r.flooding.Go(func() { await(r.problem) })
	}
	return err
}

// Flood sends the flood that a fault of the plan's workload describes, to one of the plan's own groups. It asks
// for the paths of a call, or of one of its rounds if that is not 0. It returns how many requests it sent.
func (p *Plan) Flood(ctx context.Context, fault int, who election.Party, call string, round int) (sent flood.Size, err error) {
	faults := p.workload.Faults
	if fault < 0 || fault >= len(faults) || faults[fault].Do != workload.Flood || !slices.Contains(p.Machines.Counts().Victims(faults[fault]), who) {
		return sent, fmt.Errorf("fault %d of the plan is no flood of %s", fault, who)
	}
	target := flood.Target{URL: p.charter.Groups[slices.Index(p.groups(), who)].Public(who.Role, call) + roundPath(round), Role: who.Role}
	if p.servesTLS() {
		target.TLS = &tls.Config{MinVersion: tls.VersionTLS13}
	}
	return flood.Run(ctx, target, flood.Full, faults[fault].Length())
}

// roundPath is empty for 0, which stands for the call itself.
func roundPath(number int) string {
	if number == 0 {
		return ""
	}
	return election.RoundPath(number)
}
