// Package hotstuff runs one member of the board's agreement, a replica or a mixer, on a clock, a disk and streams.
//
// Package core states the protocol. Package wire has its bytes, and catchup moves logs between replicas.
// The members are the manifest's replicas, numbered from 0, and after them its mixers.
// One lock guards the core. Nothing waits for a sync or a socket while it holds that.
package hotstuff

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/util/wait"
	"hustings/internal/util/wal"
)

// The longest time between two steps of the core. Waking a process costs far more than a step does.
const (
	replicaTick = 25 * time.Millisecond
	quietTick   = 50 * time.Millisecond
	mixerTick   = 250 * time.Millisecond
)

// VotesDir is the folder, within a data folder, for Config.Dir.
const VotesDir = "votes"

// ErrNewEpoch ends [Member.Run] once a new epoch is on disk. The caller makes a new member.
var ErrNewEpoch = errors.New("the board has begun a new epoch")

// Config describes one member.
type Config struct {
	Election *election.Election
	Self     int
	Key      ed25519.PrivateKey
	// Dir is a folder for the member's write-ahead log alone. New creates it.
	Dir string
	// Dial opens an authenticated stream that the other member passes to its [Member.Accept]. The context limits the dialling alone.
	Dial   func(ctx context.Context, member int) (net.Conn, error)
	Logger *slog.Logger

	// Board is a replica's log. A mixer has none.
	Board Board
	// Bind marks a replica's folder so that earlier releases refuse it. It is called before the first vote or task of each start.
	Bind func() error
	// Without and AcceptRisk are those of [core.Config]. They can lose receipts, so only an operator sets them, when the board
	// waits for parties that are gone for good. See journal/board/trials/hotstuff-linking.md.
	Without    []int
	AcceptRisk bool

	// Head is the last checkpoint that a mixer cosigned under an earlier release.
	Head tlog.Tree
}

// A Member is one start of a replica or a mixer. Its methods may be called from any goroutine.
type Member struct {
	cfg     Config
	quorum  core.Quorum
	wal     *wal.Log
	found   core.Save // what the disk held, until Load
	bind    func() error
	started time.Time
	loaded  atomic.Bool
	// syncing is when the sync that is under way began, or nil.
	syncing atomic.Pointer[time.Time]

	// ctx ends when the member stops, and its cause is why.
	ctx  context.Context
	stop context.CancelCauseFunc

	// The core gives out one save and two tasks at a time, so sending on these never waits.
	saves chan *core.Save
	tasks chan *core.Task

	state         wait.Value[core.State]
	candidates    wait.Value[[core.MaxOldReplicas + 1]tlog.Tree]
	finishedPeers wait.Signal
	rest          wait.Rest

	mu     sync.Mutex
	node   *core.Node
	links  []*link
	saving bool
	// pace fires at proposeAt.
	pace      *time.Timer
	proposeAt time.Duration
}

// QuorumOf returns the quorum of an election's votes.
func QuorumOf(e *election.Election) core.Quorum {
	return core.Quorum{Quorum: record.QuorumOf(e), Strict: e.StrictQuorum()}
}

// New reads a member's disk. The member has no state, and refuses streams and batches, until [Member.Load].
func New(cfg Config) (*Member, error) {
	q := QuorumOf(cfg.Election)
	if cfg.Self >= q.Members() {
		return nil, errors.New("this election's mixers are no members of its board")
	}
	cfg.Without = slices.Compact(slices.Sorted(slices.Values(cfg.Without)))
	for _, gone := range cfg.Without {
		if gone < 0 || gone >= q.Replicas || gone == cfg.Self {
			return nil, fmt.Errorf("cannot go on without replica %d, which is not one of the others", gone+1)
		}
	}
	if q.Replicas-len(cfg.Without) < q.Signers {
		return nil, fmt.Errorf("cannot go on without %d of %d replicas, since a receipt needs %d", len(cfg.Without), q.Replicas, q.Signers)
	}
	log, save, err := openDisk(cfg.Dir, cfg.Logger)
	if err != nil {
		return nil, err
	}
	m := &Member{
		wal: log, found: save,
		cfg: cfg, quorum: q, bind: func() error { return nil }, started: time.Now(), links: newLinks(q, cfg.Self), pace: time.NewTimer(0),
		saves: make(chan *core.Save, 1), tasks: make(chan *core.Task, core.MaxTasks), finishedPeers: wait.NewSignal(),
	}
	m.ctx, m.stop = context.WithCancelCause(context.Background())
	return m, nil
}

// Load starts the core from that disk, once the Board has replayed its log. Nothing runs until [Member.Run].
func (m *Member) Load() {
	cfg, save := m.cfg, m.found
	m.found = core.Save{}
	// The operators may have gone back to the earlier release after a first try.
	if (save.Commit == nil || save.Commit == core.Genesis) && cfg.Head.N > save.Head.N {
		save.Head = cfg.Head
	}
	disk := core.Disk{Save: save}
	config := core.Config{
		Quorum: m.quorum, Self: cfg.Self, Crypto: remember(Keys(cfg.Election, cfg.Key, cfg.Self), cfg.Self),
		Nonce: rand.Uint64() | 1, Without: cfg.Without, AcceptRisk: cfg.AcceptRisk,
		MayRest: cfg.Election.Rules().Rests && !cfg.Election.IsClub(),
	}
	if cfg.Board != nil {
		config.Log = cfg.Board
		disk.Log = cfg.Board.Stored()
		disk.Phase = cfg.Board.Phase()
		m.bind = sync.OnceValue(cfg.Bind)
	}
	m.node = core.New(config, disk, m.now())
	m.state.Set(m.node.State())
	m.loaded.Store(true)
}

// now is never 0, which the core takes for no time.
func (m *Member) now() time.Duration { return time.Second + time.Since(m.started) }

// Run runs the member until ctx ends, and then returns nil, or until the member cannot go on.
func (m *Member) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { m.stop(nil) })()
	jobs := []func(context.Context) error{m.tick, m.persist}
	if m.cfg.Board != nil {
		jobs = append(jobs, m.work, m.holdCandidates, m.finish)
	}
	var running sync.WaitGroup
	for _, job := range jobs {
		running.Go(func() { m.stop(job(m.ctx)) })
	}
	for _, l := range m.links {
		running.Go(func() { m.dial(m.ctx, l) })
	}
	running.Wait()
	err := m.wal.Close()
	m.change(func() {}) // No step is under way after this.
	m.state.Update(func(last core.State) core.State { return core.State{Longest: last.Longest, Head: last.Head} })
	if ctx.Err() != nil {
		return err
	}
	return errors.Join(context.Cause(m.ctx), err)
}

// change makes one call to the core, and then does what the core asks. It does nothing before Load, or once the member has stopped.
func (m *Member) change(call func()) { m.step(call, false) }

// step is change. If statuses may wait, then those to replicas do so while a sync is under way, unless this member leads.
// They would tell little, and the sync's end or the next tick sends them with its votes.
func (m *Member) step(call func(), statusesMayWait bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.loaded.Load() || m.ctx.Err() != nil {
		return
	}
	call()
	out := m.node.Step(m.now())
	if m.cfg.Board != nil && m.cfg.Board.Err() != nil {
		m.stop(m.cfg.Board.Err())
		return
	}
	if out.Restart {
		m.stop(ErrNewEpoch)
		return
	}
	if out.Task != nil {
		m.tasks <- out.Task
	}
	if out.Save != nil {
		m.saving = true
		m.saves <- out.Save
	}
	if out.Save != nil && len(out.Save.Batches) > 0 {
		m.cfg.Board.Foresee(out.Save.Batches)
	}
	state := m.node.State()
	hold := statusesMayWait && m.saving && m.cfg.Board != nil && m.quorum.Leader(state.View) != m.cfg.Self
	for _, l := range m.links {
		if !hold || l.lane != statusLane || l.peer >= m.quorum.Replicas {
			m.pump(l)
		}
	}
	due := m.node.ProposeAt()
	if due > m.proposeAt {
		m.proposeAt = due
		m.pace.Reset(due - m.now())
	}
	m.rest.Set(state.Resting)
	setIfNew(&m.state, state)
	setIfNew(&m.candidates, m.node.Candidates())
}

func setIfNew[T comparable](v *wait.Value[T], value T) {
	if v.Load() != value {
		v.Set(value)
	}
}

func (m *Member) tick(ctx context.Context) error {
	for {
		m.change(func() {})
		every := replicaTick
		if m.cfg.Board == nil {
			every = mixerTick
		} else if m.state.Load().Quiet {
			every = quietTick
		}
		select {
		case <-m.rest.Beat(every, core.RestTick):
		case <-m.pace.C:
		case <-ctx.Done():
			return nil
		}
	}
}

func (m *Member) persist(ctx context.Context) error {
	for {
		select {
		case s := <-m.saves:
			var err error
			if s.Votes[core.First].Cast || s.Votes[core.Second].Cast {
				err = m.bind()
			}
			if err == nil {
				m.syncing.Store(new(time.Now()))
				err = writeSave(m.wal, s)
				m.syncing.Store(nil)
			}
			if err != nil {
				return fmt.Errorf("store the votes: %w", err)
			}
			m.change(func() {
				m.saving = false
				m.node.Synced(s)
			})
		case <-ctx.Done():
			return nil
		}
	}
}

// State returns the member's state, and a channel that is closed when that changes.
func (m *Member) State() (core.State, <-chan struct{}) { return m.state.Watch() }

// HungAfter is longer than a sync takes on a disk that a mix keeps busy.
const HungAfter = 5 * time.Second

// ErrHung is the problem of a member that is [Member.Hung].
var ErrHung = fmt.Errorf("its disk has not finished a write in %v", HungAfter)

// Hung reports whether the member has been waiting for its disk for too long. It gives no vote meanwhile.
func (m *Member) Hung() bool {
	began := m.syncing.Load()
	return began != nil && time.Since(*began) > HungAfter
}

// Awaited is [core.Node.Awaited].
func (m *Member) Awaited() core.Awaited {
	if !m.loaded.Load() {
		return core.Awaited{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.node.Awaited()
}

// Standings is [core.Node.Standings].
func (m *Member) Standings() (sizes [core.MaxOldReplicas]int64) {
	if !m.loaded.Load() {
		return sizes
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.node.Standings()
}

// Submit is [core.Node.Submit]. If it reports false, the caller tries again when the state has changed.
func (m *Member) Submit(data []byte) (ref core.Ref, ok bool) {
	m.change(func() { ref, ok = m.node.Submit(data) })
	return ref, ok
}

// Show takes a standing checkpoint from an issuer, or from the member's own folder. It fails if that is longer than any it knows, and does not hold.
func (m *Member) Show(note []byte) error {
	c, err := certOf(m.cfg.Election, note)
	if err != nil {
		return err
	}
	m.change(func() { err = m.node.Show(c) })
	return err
}

// IssuersAnswered is [core.Node.IssuersAnswered].
func (m *Member) IssuersAnswered() { m.change(m.node.IssuersAnswered) }

// Rouse is [core.Node.Rouse].
func (m *Member) Rouse() { m.change(func() { m.node.Rouse(m.now()) }) }

// Abandon is [core.Node.Abandon].
func (m *Member) Abandon() { m.change(m.node.Abandon) }
