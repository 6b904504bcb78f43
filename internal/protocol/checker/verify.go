package checker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
)

// Options are those of package audit's that need no server. They are explained there.
type Options struct {
	Election      string
	EveryLink     bool
	AllowInsecure bool
	Seen          [][]byte
	Fork          []byte
	Scratch       string
	Progress      func(step string, fraction float64)
	Observe       func(*election.State)
}

// unavailable is an error that matches record.ErrUnavailable and holds no Finding.
type unavailable string

func (u unavailable) Error() string { return string(u) }

func (unavailable) Unwrap() error { return record.ErrUnavailable }

// A Copy is a record in a folder, or else it is Servers.
type Copy interface {
	// Manifest returns the election of a manifest that the parser accepts.
	Manifest(context.Context, ManifestParser) (*election.Election, error)
	Open(context.Context, *election.Election) (*record.Log, chunk.Source)
	// Obtain returns nil if the whole of a list can be read, and chunk.ErrMissing if some of it is nowhere.
	Obtain(context.Context, election.Blob) error
	// Round returns the copy of one of a meeting's rounds.
	Round(number int, scratch *chunk.Store) (Copy, error)
}

// Servers are a Copy on other machines. Nothing that they give is trusted.
type Servers interface {
	Copy
	// URLs lists those that have the log, once the copy is open.
	URLs() []string
	// Follows reports whether to stay with the election until it has a result.
	Follows() bool
	// Run moves chunks until ctx ends.
	Run(ctx context.Context) error
	// Anticipate fetches what the mixers have made before the log names it, until ctx ends.
	Anticipate(ctx context.Context, v *verifier.Verifier)
}

// A ManifestParser returns the election of a manifest, if that is the one wanted.
type ManifestParser = func([]byte) (*election.Election, error)

// checker is one run of Verify.
type checker struct {
	Options
	report   *Report
	scratch  *chunk.Store
	copy     Copy
	recalled []record.Checkpoint // those of Options.Seen
	// ofRounds holds those of a meeting's Options.Seen that are not of its own log, and that no round has taken yet.
	ofRounds [][]byte
}

// Verify checks the copy that open returns, which keeps its lists in scratch. The report is never nil, and is OK exactly when
// the error is nil. A failed check is a *Finding. A failed download is not, and matches record.ErrUnavailable.
func Verify(ctx context.Context, open func(scratch *chunk.Store) (Copy, error), o Options) (*Report, error) {
	c := &checker{Options: o, report: new(Report)}
	err := c.run(ctx, open)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("stopped before the checks were finished: %w", context.Cause(ctx))
	} else if errors.Is(err, record.ErrUnavailable) {
		// Some servers may have supplied wrong data. But others did not answer, and
		// they may have a good copy, so this is not a verdict on the record.
		err = unavailable("the checks could not be finished: " + err.Error())
	} else if f, ok := errors.AsType[*Finding](err); ok && c.mayBeTransport(f) {
		f.Absent = true
		f.Message += ". That may have happened on the way, or be an error page: try another server, or check a copy in a folder"
	}
	c.report.conclude(err)
	return c.report, err
}

// mayBeTransport reports whether a finding rests on bytes from a server that nobody has signed. A body that is cut short,
// or a proxy's page with the status 200, looks just like a damaged file. Another election's manifest, or an old checkpoint, is signed.
func (c *checker) mayBeTransport(f *Finding) bool {
	_, online := c.copy.(Servers)
	return online && f.Party == verifier.ThePublisher && f.Check != verifier.CheckIdentity && f.Check != verifier.CheckFork
}

func (c *checker) run(ctx context.Context, open func(*chunk.Store) (Copy, error)) (err error) {
	if c.Scratch == "" {
		if c.Scratch, err = os.MkdirTemp("", "hustings-verify-"); err != nil {
			return err
		}
		defer os.RemoveAll(c.Scratch)
	}
	if c.scratch, err = chunk.OpenStore(c.Scratch); err != nil {
		return err
	}
	if c.copy, err = open(c.scratch); err != nil {
		return err
	}
	e, err := c.loadManifest(ctx)
	if err != nil {
		return err
	}
	if c.Fork != nil {
		fork := new(record.Fork)
		if err := json.Unmarshal(c.Fork, fork); err != nil {
			return fmt.Errorf("the file is no proof of a fork: %w", err)
		}
		return c.reportFork(e, fork)
	}
	state := election.NewState(e)
	err = c.checkRecord(ctx, state)
	if fork, ok := errors.AsType[*record.Fork](err); ok {
		return c.reportFork(e, fork)
	}
	if missing, ok := errors.AsType[*chunkError](err); ok {
		return missing.finding(ctx, state, c.copy.(*folder))
	}
	return err
}

func (c *checker) loadManifest(ctx context.Context) (*election.Election, error) {
	e, err := c.copy.Manifest(ctx, c.parseManifest)
	if err != nil {
		return nil, err
	}
	c.report.describe(e)
	if e.Insecure() && !c.AllowInsecure {
		return nil, verifier.Failf(verifier.CheckSuite, election.Party{Role: election.Officer}.String(), "%v; give --allow-insecure to check it anyway", election.ErrInsecure)
	}
	return e, nil
}

func (c *checker) parseManifest(data []byte) (*election.Election, error) {
	e, err := election.Load(data, true)
	if err != nil {
		return nil, verifier.Failf(verifier.CheckManifest, verifier.ThePublisher, "%v", err)
	}
	if c.Election != "" && e.CheckIdentity(c.Election) != nil {
		return nil, verifier.Failf(verifier.CheckIdentity, verifier.ThePublisher, "this is the record of election %s (fingerprint %s), not %.80q", e.ID, e.Fingerprint(), c.Election)
	}
	return e, nil
}

func (c *checker) reportFork(e *election.Election, fork *record.Fork) error {
	signers, err := fork.Check(e)
	if err != nil {
		return fmt.Errorf("the file is no proof of a fork: %w", err)
	}
	c.report.Fork = fork
	return verifier.Failf(verifier.CheckFork, verifier.JoinParties(signers), "%v, and these replicas signed both", fork)
}

// checkRecord runs the checks from the checkpoint on.
func (c *checker) checkRecord(ctx context.Context, state *election.State) error {
	log, chunks := c.copy.Open(ctx, state.Election())
	if err := c.recall(state.Election(), log); err != nil {
		return err
	}
	server, online := c.copy.(Servers)
	if online {
		c.report.Servers = server.URLs()
		defer func() { c.report.Servers = server.URLs() }() // Replicas may have moved by then.
	}
	live := online && server.Follows()
	config := verifier.Config{State: state, Put: c.scratch.Put, Chunks: chunks, Scope: verifier.ScopeAll, Progress: c.Progress}
	if live {
		config.Store = c.scratch
	}
	mix := verifier.New(config)
	working, stop := context.WithCancel(ctx)
	defer stop()
	g, working := errgroup.WithContext(working)
	g.Go(func() error { return mix.Run(working) })
	if online {
		g.Go(func() error { return server.Run(working) })
	}

	var beside sync.WaitGroup // for the work that cannot fail
	repeats := new(repeatFinder)
	r := &verifier.Reader{Log: log, Verifier: mix, Observe: func(index int64, read election.Checked) {
		switch entry := read.Entry.(type) {
		case *election.Ballot:
			for _, row := range state.Election().Rows(entry) {
				repeats.add(index, row)
			}
			// A follower would otherwise wait for a result that can never come.
			if excess := state.Excess(); live && len(excess) > 0 && excess[0] == index {
				g.Go(func() error { return checkExcess(state) })
			}
		case *election.Close:
			if live {
				beside.Go(func() { server.Anticipate(working, mix) })
			}
			beside.Go(func() { c.report.RepeatedRandomness = repeats.groups() })
		}
	}}
	if c.Observe != nil {
		r.OnRead = func(record.Checkpoint) { c.Observe(state) }
	}
	g.Go(func() error {
		defer stop()
		if err := c.readLog(working, r, state, live); err != nil {
			return err
		}
		if state.Summary().Void {
			return nil
		}
		status, err := mix.Wait(working, func(s verifier.Status) bool { return s.Settled })
		if err == nil && c.EveryLink && status.Complete {
			err = c.checkEveryLink(working, mix, status)
		}
		return err
	})
	err := g.Wait()
	beside.Wait()
	status, _ := mix.Status()
	c.report.summarise(state.Summary(), r.Checkpoint, status)
	if err != nil {
		return err
	}
	if c.EveryLink {
		c.report.countLinks()
	}
	f, isFolder := c.copy.(*folder)
	var named []election.Hash
	if isFolder {
		if named, err = f.checkChunks(ctx, state.Notices(0)); err != nil {
			return err
		}
	}
	c.report.Void = VoidOf(state)
	counted := c.report.Void == nil && !state.Election().IsMeeting()
	switch {
	case counted:
		err = cmp.Or(checkExcess(state), checkOutcome(state, status))
	case state.Election().IsMeeting():
		err = c.checkRounds(ctx, state)
	}
	if err == nil && isFolder {
		err = f.checkFiles(r.Checkpoint.N, named, len(state.Rounds()))
	}
	if err != nil {
		c.report.Void, c.report.Rounds = nil, nil
		return err
	}
	if counted {
		c.report.accept(status.Count)
	}
	c.report.noteChanges(state)
	c.report.noteExtensions(state)
	c.report.noteRisks(state)
	return nil
}

// recall opens the checkpoints and receipts that the user holds, and makes the log's
// reader refuse any log that conflicts with the longest. readLog compares the others.
func (c *checker) recall(e *election.Election, log *record.Log) error {
	for i, file := range c.Seen {
		if record.CountReceipts(e, file) > 1 {
			return fmt.Errorf("file %d of %d holds several receipts or checkpoints: give each in a file of its own", i+1, len(c.Seen))
		}
		seen, err := openSeen(e, file)
		if err != nil && e.IsMeeting() {
			c.ofRounds = append(c.ofRounds, file)
			continue
		} else if err != nil {
			return fmt.Errorf("file %d of %d is no checkpoint or receipt of this election: %w", i+1, len(c.Seen), err)
		}
		c.recalled = append(c.recalled, seen)
		if seen.N >= log.Seen().N {
			log.Recall(seen)
		}
	}
	return nil
}

func (c *checker) readLog(ctx context.Context, r *verifier.Reader, state *election.State, live bool) error {
	// A follower starts with Next, since a board that has just started has no checkpoint.
	if live && len(c.Seen) == 0 {
		return r.Follow(ctx)
	}
	checkpoint, err := r.Log.Latest(ctx)
	for i := 0; err == nil && i < len(c.recalled); i++ {
		err = r.Log.Include(ctx, c.recalled[i])
	}
	if _, forked := errors.AsType[*record.Fork](err); forked || ctx.Err() != nil || errors.Is(err, record.ErrUnavailable) {
		return cmp.Or(err, ctx.Err())
	} else if errors.Is(err, record.ErrBehind) {
		return verifier.Failf(verifier.CheckFork, verifier.ThePublisher, "%v", err)
	} else if err != nil {
		return verifier.Unreadable(verifier.CheckCheckpoint, err)
	}
	if err := r.Read(ctx, checkpoint); err != nil {
		return err
	}
	if live {
		return r.Follow(ctx)
	}
	if len(c.report.Servers) > 1 && !state.Summary().Over() {
		return readFurther(ctx, r)
	}
	return nil
}

// readFurther asks the other servers for a longer log, since the one that answered first may lag.
func readFurther(ctx context.Context, r *verifier.Reader) error {
	const patience = 2 * time.Second
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	checkpoint, err := r.Log.Next(asking)
	if fork, forked := errors.AsType[*record.Fork](err); forked {
		return fork
	} else if err != nil {
		return ctx.Err() // Nobody has more.
	}
	return r.Read(ctx, checkpoint)
}
