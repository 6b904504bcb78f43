package simulation

import (
	"math"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/server/hotstuff/core"
)

// maxHeld is the most bytes of batches that a replica may hold, by the bounds of package core.
const maxHeld = (64 + 8 + 2 + 14*core.MaxReplicas) * core.ShareBytes

// A disk is copied by value, so its slices are never changed in place.
type disk struct {
	save  core.Save
	saves []*core.Save // those that hold batches
	voted bool         // so an earlier release refuses the folder

	log          *log
	epoch, count uint64
	apart        []*log
}

type submission struct {
	data []byte
	at   time.Duration
	sent bool
}

// A machine runs one member, as a driver would. Twins are two machines with one id.
type machine struct {
	w            *world
	id           int
	node         *core.Node // nil while it is down
	disk, backup disk
	lie          lie
	side         int
	slow         time.Duration // added to each sync
	stutters     bool          // it sends and hears only for 20 ms in every 200
	port
	streams []*stream // to each machine

	// A machine that has lost data is stale until it has caught up beyond a view.
	stale     bool
	staleView uint64

	lastVote  core.Claim     // its last first vote, whatever its disk has forgotten
	told      core.Summary   // the last that it sent to a replica
	statuses  int            // that it has sent to replicas
	proposal  *core.Proposal // the last that it sent or was sent
	serves    bool
	owes      int64 // the size of the log that had receipts at its start
	tasks     []*core.Task
	working   bool
	fetching  map[*log]bool
	submitted []*submission
	covered   *core.Cert
}

func (w *world) add(id int) *machine {
	m := &machine{w: w, id: id, disk: disk{log: w.empty}, port: port{kbit: w.kbit}}
	m.backup = m.disk
	if !m.isReplica() {
		m.kbit = w.mixerKbit
	}
	w.machines = append(w.machines, m)
	for _, other := range w.machines {
		if w.q.Talks(id, other.id) {
			m.streams = append(m.streams, &stream{from: m, to: other})
			other.streams = append(other.streams, &stream{from: other, to: m})
		}
	}
	return m
}

func (m *machine) isReplica() bool { return m.id < m.w.q.Replicas }

// Extends implements core.Log.
func (m *machine) Extends(long, short tlog.Tree) bool {
	l := m.w.byTree[long]
	return m.holds(l) && l.extends(m.w.byTree[short])
}

func (m *machine) holds(l *log) bool {
	return m.disk.log.extends(l) || slices.Contains(m.disk.apart, l)
}

// Prove implements core.Log, with a proof of the usual size.
func (m *machine) Prove(long, short int64) tlog.TreeProof {
	if long > m.disk.log.N || short > long {
		m.w.fail("member %d asks for a proof from %d to %d, in a log of %d", m.id, short, long, m.disk.log.N)
	}
	if short == 0 || short == long {
		return nil
	}
	return make(tlog.TreeProof, 18)
}

// later runs do and then a step, unless the machine has stopped meanwhile.
func (m *machine) later(d time.Duration, do func()) {
	node := m.node
	m.w.after(d, func() {
		if node != nil && m.node == node {
			do()
			m.step()
		}
	})
}

// every runs do and then a step, again and again. A machine that rests, and has no voters, steps only at the ticks of its rest.
func (m *machine) every(d time.Duration, do func()) {
	node := m.node
	m.w.after(d, func() {
		if m.node != node {
			return
		}
		do()
		m.every(d, do)
		if !m.w.closed || m.w.now%core.RestTick < d || !node.State().Resting {
			m.step()
		}
	})
}

func (w *world) startAll() {
	for _, m := range w.machines {
		m.start()
	}
}

func (m *machine) stop() {
	m.w.note("member %d stops", m.id)
	m.node = nil
	m.serves = false
}

func (m *machine) start() {
	w := m.w
	w.note("member %d starts in view %d with %d entries", m.id, m.disk.save.View, m.disk.log.N)
	stored := core.Disk{Save: m.disk.save, Log: core.Point{Epoch: m.disk.epoch, Count: m.disk.count, Tree: m.disk.log.Tree}, Phase: m.disk.log.phase}
	stored.Batches = nil
	for _, s := range m.disk.saves {
		stored.Batches = append(stored.Batches, s.Batches...)
	}
	m.node = core.New(core.Config{Quorum: w.q, Self: m.id, Crypto: keys{m}, Log: m, Nonce: w.rand.Uint64() | 1, Without: w.without, MayRest: true}, stored, w.now)
	m.serves = false
	m.owes = w.receipted
	m.tasks = nil
	m.working = false
	m.fetching = map[*log]bool{}
	m.submitted = nil
	if !m.isReplica() {
		m.every(250*ms, func() {})
		return
	}
	m.later(w.upTo(10*ms), func() { m.every(10*ms, m.holdCandidates) })
	m.later(w.upTo(w.batchEvery), func() { m.every(w.batchEvery, m.submit) })
	m.askIssuers()
}

func (m *machine) askIssuers() {
	m.later(2*m.w.delay+m.w.upTo(200*ms), func() {
		if m.w.noIssuers {
			m.askIssuers()
			return
		}
		m.check(m, m.node.Show(m.w.issuer))
		m.node.IssuersAnswered()
	})
}

// check fails the run if an honest member is taken for a liar.
func (m *machine) check(from *machine, err error) {
	if err != nil && from.lie == honest {
		m.w.fail("member %d, of member %d: %v", m.id, from.id, err)
	}
}

func (m *machine) step() {
	out := m.node.Step(m.w.now)
	if out.Restart {
		m.start()
		return
	}
	if out.Save != nil {
		m.w.sawBlock(out.Save.High.Block)
		m.later(m.syncTime(), func() { m.saved(out.Save) })
	}
	if out.Task != nil {
		m.tasks = append(m.tasks, out.Task)
	}
	for _, s := range m.streams {
		s.pump()
	}
	if m.isReplica() {
		m.work()
		m.giveReceipts()
	}
}

func (m *machine) syncTime() time.Duration { return m.w.sync + m.slow + m.w.upTo(m.w.sync/4+m.slow) }

func (m *machine) saved(s *core.Save) {
	d := &m.disk
	d.save = *s
	d.voted = d.voted || s.Votes[core.First].Cast || s.Votes[core.Second].Cast
	for len(d.saves) > 0 && d.saves[0].Serial < s.Oldest {
		d.saves = d.saves[1:]
	}
	if len(s.Batches) > 0 {
		d.saves = append(slices.Clip(d.saves), s)
	}
	if !m.isReplica() && m.stale { // It catches up by seeing a commit as late as any view that it was in. If it votes before that, it stays bad.
		m.stale = s.Commit.Number < m.staleView
		if m.stale && s.Votes[core.First].Cast {
			m.staleView = math.MaxUint64
		}
	}
	for _, c := range []*core.Cert{s.High, s.Commit} {
		if c != core.Genesis && !m.w.enough(c.Kind, m.w.signers[c.Claim]) {
			m.w.fail("member %d takes too few votes for a certificate", m.id)
		}
	}
	if len(s.Batches) > 0 && m.node.Held() > maxHeld {
		m.w.fail("member %d holds %d bytes of batches", m.id, m.node.Held())
	}
	m.node.Synced(s)
}

// work begins the next task.
func (m *machine) work() {
	if m.working || len(m.tasks) == 0 {
		return
	}
	w, task := m.w, m.tasks[0]
	m.tasks = m.tasks[1:]
	m.working = true
	if len(task.Batches) == 0 {
		l := w.byTree[task.Install.Tree]
		if !l.extends(w.byTree[task.Keep]) {
			w.fail("fork: member %d is to install a log that does not extend its own", m.id)
		}
		w.note("member %d installs %d batches, %d entries", m.id, task.Install.Count, task.Install.Tree.N)
		m.download(l, func() { m.store(w.run, l, []core.Point{task.Install}) })
		return
	}
	l, cost := m.disk.log, w.run
	var rows []core.Point
	for i, b := range task.Batches {
		l = w.apply(l, b.Data)
		cost += w.entry * time.Duration(b.Size/entryBytes)
		rows = append(rows, core.Point{Epoch: m.disk.epoch, Count: m.disk.count + uint64(i) + 1, Tree: l.Tree})
	}
	m.store(cost, l, rows)
}

func (m *machine) store(cost time.Duration, l *log, rows []core.Point) {
	m.later(cost+m.syncTime(), func() {
		for _, row := range rows {
			m.w.applied(row)
		}
		last := rows[len(rows)-1]
		m.disk.log = l
		m.disk.epoch = last.Epoch
		m.disk.count = last.Count
		m.working = false
		m.node.Applied(rows, l.phase)
	})
}

// download fetches a log from a replica that holds it, and waits for one if need be.
func (m *machine) download(l *log, done func()) {
	w := m.w
	if m.holds(l) {
		done()
		return
	}
	for _, i := range w.rand.Perm(len(m.streams)) {
		source := m.streams[i].to
		if source.isReplica() && source.node != nil && source.lie <= twin && source.holds(l) && w.reaches(source, m) && w.reaches(m, source) {
			node := m.node
			w.carry(source, m, max(l.bytes-m.disk.log.bytes, 0)+1000, func() {
				if m.node == node {
					m.later(2*w.delay, done)
				}
			})
			return
		}
	}
	m.later(100*ms, func() { m.download(l, done) })
}

func (m *machine) holdCandidates() {
	for _, tree := range m.node.Candidates() {
		l := m.w.byTree[tree]
		if l != nil && !m.fetching[l] && !m.holds(l) {
			m.fetching[l] = true
			m.download(l, func() { m.disk.apart = append(slices.Clip(m.disk.apart), l) })
		}
	}
}

// submit makes a batch of what has come to the replica. Voters who come while it has no room join the batch that waits.
func (m *machine) submit() {
	w := m.w
	if !m.serves {
		return
	}
	if m.lie == flood || m.lie == floodOne {
		m.node.Submit(w.junk())
		return
	}
	size := max(1, w.rate*int(w.batchEvery/ms)/1000/w.q.Replicas) * entryBytes
	last := len(m.submitted) - 1
	switch {
	case last >= 0 && !m.submitted[last].sent && len(m.submitted[last].data)+size <= core.MaxBatch:
		m.submitted[last].data = append(m.submitted[last].data, make([]byte, size)...)
	case !w.closed:
		m.submitted = append(m.submitted, &submission{data: w.newEntry(ordinary, size), at: w.now})
	}
	for _, s := range m.submitted {
		if !s.sent {
			_, s.sent = m.node.Submit(s.data)
		}
	}
}

func (m *machine) giveReceipts() {
	w, state := m.w, m.node.State()
	if state.Serving && m.lie == honest && state.Standing.Tree().N < m.owes {
		w.fail("member %d serves %d entries, though %d had receipts before its start", m.id, state.Standing.Tree().N, m.owes)
	}
	m.serves = state.Serving
	m.stale = m.stale && !m.serves
	if !m.serves || state.Standing == m.covered {
		return
	}
	m.covered = state.Standing
	l := w.byTree[m.covered.Tree()]
	if !w.enough(core.Checkpoint, w.signers[m.covered.Claim]) || !m.disk.log.extends(l) {
		w.fail("member %d gives receipts under a checkpoint that does not stand, or is not in its log", m.id)
	}
	if m.lie == honest && l.N > w.receipted {
		w.receipted = l.N
		w.issuer = m.covered
	}
	m.submitted = slices.DeleteFunc(m.submitted, func(s *submission) bool {
		saved := w.holds(l, s.data)
		if saved && m.lie == honest {
			w.receiptAt = w.now
			w.waits = append(w.waits, w.now-max(s.at, w.measured))
		}
		return saved
	})
}
