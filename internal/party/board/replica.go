// Package board is a replica of the public bulletin board.
//
// A replica parses each submitted entry, and first looks whether the log already
// decides it. If not, it checks the entry and sends it to the other replicas in a batch.
// The replicas and mixers agree on an order of the batches. Every replica checks each committed batch
// of another's, applies its entries to the election's state machine, and appends to the
// public log those that the state machine accepts. It syncs the log, signs the new
// checkpoint, and gathers the others' signatures. The answer leaves once a
// standing checkpoint covers the outcome.
//
// On every replica:
//  1. The log is a function of the committed batches alone. Another replica
//     cannot put in an entry that the state machine refuses.
//  2. The replica signs only while it has joined, and only logs that are committed
//     and durable here. Package hotstuff/core has the rules for voting and signing.
//  3. It serves no entry, tile or receipt beyond a standing checkpoint.
//  4. It endorses a result only after it has itself checked every entry, shuffle
//     and decryption.
//
// This package joins the parts, each of which has a package: pending makes batches, hotstuff orders them and
// has checkpoints signed, and ledger applies and stores them. Package blobs holds the bulk data, and counting checks the mix.
// Packages services and health judge whether members can vote, timetable tries test votes and says when the poll closes, and
// endorsing signs what is due, which gossip carries. Packages reading, throttle and reporting serve readers.
//
// Beside its votes, the log is the replica's only state. A start replays it, mostly from the shorter copy in its saved log.
// docs/specification/http.md gives the endpoints and their limits.
package board

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/blobs"
	"hustings/internal/party/board/counting"
	"hustings/internal/party/board/endorsing"
	"hustings/internal/party/board/gossip"
	"hustings/internal/party/board/health"
	"hustings/internal/party/board/ledger"
	"hustings/internal/party/board/logstore"
	"hustings/internal/party/board/outlook"
	"hustings/internal/party/board/pending"
	"hustings/internal/party/board/reporting"
	"hustings/internal/party/board/services"
	"hustings/internal/party/board/timetable"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff"
	"hustings/internal/server/hotstuff/upgrade"
	"hustings/internal/server/node"
	"hustings/internal/server/node/savedlog"
	"hustings/internal/server/site"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// What a data folder holds, beside its votes, its chunks, the manifest and a recent checkpoint.
const (
	logFile        = logstore.FileName
	damagedLogFile = "log.damaged"
	setAsidePrefix = "set-aside-"
)

// DefaultReadRate is the default of Options.ReadRate.
const DefaultReadRate = site.DefaultRate

// Options are a replica's settings. The zero value is right for most elections.
type Options struct {
	// ReadRate is the bytes a second of tiles and chunks that the public may
	// read before the poll has closed.
	ReadRate int
	// Without lists the indexes of the replicas that are gone for good. See [WithoutRisk].
	Without []int
	// NewEpoch asks the board to give up the batches that it has ordered and that no running replica holds. See [NewEpochRisk].
	NewEpoch bool
	// AcceptRisk lets most replicas restart without the mixers and issuers that do not answer. See [UnvouchedRisk].
	AcceptRisk bool
	// Paused keeps the replica from closing, unsealing or declaring. Parties can still write their entries.
	Paused bool
	// MayOpen, if set, keeps the replica from endorsing the opening while it is false. It is first called after the approval.
	MayOpen func(*election.State) bool
	// Known holds checkpoints that have stood. The replica serves none until its log extends them, and a lone one stops if it cannot.
	Known []record.Checkpoint
	// Journal, if set, stores each checkpoint before any reader or receipt has it.
	Journal Journal
	// Clock gives the time by which the poll opens and closes.
	Clock func() time.Time
	// AskCondition, if set, takes the place of asking a node at its public URL.
	AskCondition services.Asker
	// Visit, if set, takes the place of a test vote's new connection to a node's public URL.
	Visit services.Visitor
	// WrapStream lets another program stand between this replica and its streams to the others.
	WrapStream func(upgrade.Stream) net.Conn
}

// UnvouchedRisk is what to tell an operator who sets Options.AcceptRisk.
const UnvouchedRisk = "if most replicas have lost or rolled back their data, a restart without the mixers and issuers " +
	"loses ballots that have receipts, and the board signs a log that contradicts an earlier one; " +
	"nobody can vote until enough issuers have shown that no claim is lost"

// WithoutRisk is what to tell an operator who sets Options.Without.
const WithoutRisk = "going on without a replica gives up whatever it alone still holds: " +
	"if other replicas have also lost or rolled back their data, ballots that have receipts may be lost, " +
	"and the board may sign a log that contradicts an earlier one"

// NewEpochRisk is what to tell an operator who sets Options.NewEpoch.
const NewEpochRisk = "a new epoch gives up the entries that only lost or absent disks hold: " +
	"if some of those have receipts that no running replica, mixer or issuer has seen, their ballots are lost"

// replica is one running replica.
type replica struct {
	node    *node.Node
	options Options
	e       *election.Election
	self    int
	quorum  record.Quorum
	key     ed25519.PrivateKey
	log     *slog.Logger
	now     func() time.Time
	rename  func(from, to string) error // a test can make it as strict as Windows

	store    *logstore.Store
	spare    *logstore.Store // nil unless the replica is alone
	saved    *savedlog.Log
	state    *election.State
	ledger   *ledger.Ledger
	member   *hotstuff.Member
	pending  *pending.Queue
	mesh     *gossip.Mesh
	blobs    *blobs.Keeper
	counter  *counting.Counter
	services *services.Watch
	chart    *timetable.Chart
	keeper   *timetable.Keeper
	health   *health.Monitor
	outlook  *outlook.Server
	endorser *endorsing.Endorser
	reporter *reporting.Reporter
	metrics  *metrics
	site     servedSite

	applied    wait.Value[int64] // the size of the log, synced or not
	installed  wait.Signal       // entries have come from other replicas, and await runChecker
	joined     wait.Value[bool]
	lull       wait.Rest                       // lasts while the agreement rests, which it does far sooner than the node
	known      wait.Value[[]record.Checkpoint] // those that it has been shown from outside the agreement
	checkpoint wait.Value[*record.Checkpoint]  // nil until the replica has joined

	lastWritten  int64 // the size of the log's last commit before this start, even if its entries are cut short
	replayed     atomic.Bool
	risksLogged  atomic.Bool
	surveyed     [election.MaxParties]atomic.Bool // by issuer
	skipsIssuers atomic.Bool                      // it may join before they have answered
	vouched      atomic.Bool                      // the log extends the heads of enough issuers
	fetched      atomic.Int64                     // ranges that other replicas have supplied
	submitting   atomic.Int64                     // bytes of the submissions in progress

	tasks   sync.WaitGroup
	failure wait.Value[error]
}

// Run runs a replica on a node until ctx ends. It returns an error if the
// replica cannot go on safely, as when its disk is full or damaged, and
// node.ErrRestart once the board has begun a new epoch, or adopted another log than its own.
func Run(ctx context.Context, n *node.Node, options Options) error {
	r, err := open(n, options)
	if err != nil {
		return err
	}
	return r.serve(ctx)
}

func (r *replica) serve(ctx context.Context) error {
	return r.closeLog(r.node.Serve(ctx, r.run, r.logRisks))
}

func open(n *node.Node, options Options) (*replica, error) {
	e := n.Election
	r := &replica{
		node: n, e: e, self: n.Self.Index, key: n.Key.Signing(), log: n.Log, now: options.Clock, rename: os.Rename, options: options,
		state: election.NewState(e), installed: wait.NewSignal(), quorum: record.QuorumOf(e),
	}
	if r.now == nil {
		r.now = time.Now
	}
	if options.AskCondition == nil {
		options.AskCondition = n.AskCondition
	}
	if options.Visit == nil {
		options.Visit = n.Visit
	}
	r.services = services.New(n, &r.lull, r.state, options.AskCondition, options.Visit)
	r.chart = timetable.LoadChart(n.DataDir, r.now)
	// A killed process may have renamed files, and not synced the folder. A power cut would take back what this start relies on.
	if err := durable.SyncDir(n.DataDir); err != nil {
		return nil, err
	}
	if err := r.openLog(); err != nil {
		return nil, err
	}
	if err := r.openRest(options); err != nil {
		return nil, errors.Join(err, r.closeStores())
	}
	return r, nil
}

func (r *replica) path(name string) string { return filepath.Join(r.node.DataDir, name) }

// StoredLog returns the head of the log in a data folder, without checking it. It is empty if the folder has none.
func StoredLog(dataDir string, e *election.Election) tlog.Tree {
	return logstore.LastCommit(filepath.Join(dataDir, logFile), e.ID).Tree
}

// openLog opens the log. One that is damaged is set aside until the replica has
// fetched it again from the others.
func (r *replica) openLog() (err error) {
	r.lastWritten = max(ledger.LastWritten(r.path(logFile), r.e), ledger.LastWritten(r.path(damagedLogFile), r.e))
	r.store, err = r.openIndexedLog()
	if errors.Is(err, logstore.ErrDamaged) {
		r.log.Warn("setting the log aside, to fetch it again from other replicas", "error", err)
		err = os.Rename(r.path(logFile), r.path(damagedLogFile))
		if err == nil {
			r.store, err = logstore.Open(r.path(logFile), r.e.ID)
		}
	}
	if err != nil {
		r.saved.Close()
	}
	return err
}

func (r *replica) openRest(options Options) error {
	err := r.openSpare()
	if err != nil {
		return err
	}
	r.applied.Set(r.store.Size())
	// With the manifest, the folder can be exported by itself.
	if held, _ := durable.ReadFile(r.path(record.ManifestFile), election.MaxManifestSize); !bytes.Equal(held, r.e.Bytes) {
		if err := durable.WriteFile(r.path(record.ManifestFile), r.e.Bytes, 0o600); err != nil {
			return err
		}
	}
	wakeEndorser := wait.NewSignal()
	endorsements := upgrade.At(r.node, upgrade.Endorsements, options.WrapStream)
	r.mesh = gossip.New(gossip.Config{Node: r.node, Rest: &r.lull, Joined: &r.joined, Now: r.now, Endorsed: wakeEndorser, Dial: endorsements.Dial})
	endorsements.Serve(r.mesh.Accept)
	if r.blobs, err = blobs.Open(r.node, r.state); err != nil {
		return err
	}
	r.counter = counting.New(r.node, r.state, r.store, r.blobs, r.applied.Watch)
	if err := r.addRoutes(options); err != nil {
		return err
	}
	err = r.openAgreement()
	if err != nil {
		return err
	}
	r.health = &health.Monitor{
		Election: r.e, Quorum: hotstuff.QuorumOf(r.e), Log: r.log, State: r.state, Member: r.member, Mesh: r.mesh, Services: r.services, Rest: &r.lull,
		Unstored: r.unstored, Joined: r.joined.Load, Applied: r.appliedSize, Signed: r.signedSize, Fetched: func() int64 { return r.fetched.Load() + r.blobs.Progress() },
	}
	r.keeper = &timetable.Keeper{
		Election: r.e, Self: r.self, Key: r.key, Log: r.log, State: r.state, Now: r.now, Agreed: r.mesh.Agreed, Rest: &r.lull,
		BoardWorks: func() bool { return r.health.Works() || r.health.Vouched() }, TestVote: r.services.TestVote, Submit: r.pending.Submit,
	}
	r.health.TestFailure = r.keeper.Failure
	limits := timetable.Limits{State: r.state, Chart: r.chart, Uptime: timetable.NewUptime(r.now())}
	r.endorser = &endorsing.Endorser{
		Election: r.e, Self: r.self, Key: r.key, Now: r.now, State: r.state, Mesh: r.mesh, Pending: r.pending, Counter: r.counter,
		Keeper: r.keeper, Limits: limits, Health: r.health, Wake: wakeEndorser,
		RisksLogged: r.risksLogged.Load, Unchecked: r.uncheckedSize, Paused: options.Paused, MayOpen: options.MayOpen,
	}
	r.reporter = &reporting.Reporter{
		Monitor: r.health, Node: r.node, Now: r.now, Swarm: r.blobs.Swarm, Counter: r.counter, Chart: r.chart, Limits: limits,
		Replayed: r.replayed.Load, Unchecked: r.uncheckedSize, Keeper: r.keeper, SilentIssuers: r.silentIssuers,
	}
	r.metrics = newMetrics(r)
	r.node.Health, r.node.Lacks = r.health.Check, func() error { return cmp.Or(r.lacksPage(), r.blobs.Lacks(), r.lacksScrub()) }
	r.addReports()
	return nil
}

// run does all of the replica's work but answering requests.
func (r *replica) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := func(tasks ...func(context.Context) error) {
		for _, task := range tasks {
			r.tasks.Go(func() {
				if err := task(ctx); err != nil && ctx.Err() == nil {
					_ = r.fail(r.failIfDamaged(err))
				}
			})
		}
	}
	start(r.services.Run, r.reporter.Probe, r.reporter.WatchHosts, r.fetchPage, r.mesh.Run, r.outlook.Run)
	start(r.blobs.Swarm.Run, r.blobs.Store.SyncBehind, func(ctx context.Context) error {
		// The replay needs the swarm if a chunk of the roll is damaged.
		err := r.load(ctx)
		if err != nil {
			return err
		}
		start(r.member.Run, r.surveyIssuers, r.abandonIfLost, r.runPublisher, r.runCheckpointSaver, r.pending.Run, r.runChecker)
		start(r.runSaver, r.store.Scrub, r.followRest, r.keepAwake)
		start(r.thinEvidence, r.health.Run, r.keeper.Run, r.endorser.Run, r.services.RunMixers,
			func(ctx context.Context) error { return r.endorser.WakeOnSteps(ctx, r.applied.Watch) },
			func(ctx context.Context) error { return r.blobs.Run(ctx, r.applied.Watch) },
			func(ctx context.Context) error { return r.counter.Run(ctx, r.endorser.Wake) },
			func(ctx context.Context) error {
				return r.chart.Run(ctx, r.state, r.joined.Load, r.health.Check, r.log)
			})
		return nil
	})
	err, _ := r.failure.Until(ctx, func(err error) bool { return err != nil })
	r.joined.Set(false)
	cancel()
	r.tasks.Wait()
	if err != nil {
		return fmt.Errorf("the replica has stopped: %w", err)
	}
	return nil
}

// fail stops the replica, and returns err.
func (r *replica) fail(err error) error {
	r.failure.Update(func(first error) error { return cmp.Or(first, err) })
	return err
}

// failIfDamaged stops the replica if err says that its log has changed on disk.
func (r *replica) failIfDamaged(err error) error {
	if errors.Is(err, logstore.ErrDamaged) {
		return r.fail(fmt.Errorf("%w; start the replica again, and it fetches the log from the others", err))
	}
	return err
}
