package daemon

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/party/board/finished"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/standing/meeting"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// A finished election costs no process until someone opens its board page. A reader then answers from the record, for as long as anyone asks.

// Reader stands for a role in the process that calls Read.
const Reader election.Role = "reader"

const (
	maxReaders             = 8
	readerIdle, readerWait = time.Minute, 10 * time.Second
	// readingFolder has a scratch folder for each reader.
	readingFolder = "reading"
)

// readerPaths are the first parts of the paths that a record has no file for.
var readerPaths = []string{"status", "entries", "entry", "ballot", "slot", "result", site.NetworkPath, site.HeadPath, "file", "keys", "sheet"}

type reader struct {
	*route
	asked atomic.Int64
}

type readers struct {
	mu      sync.Mutex
	byName  map[string]*reader
	running sync.WaitGroup
}

// serveFinished serves the paths of a replica for an election whose record the group has.
func (d *daemon) serveFinished(life context.Context, n *node.Node, w http.ResponseWriter, r *http.Request, name string) error {
	first, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	switch c := d.caseOf(name); {
	case c.Election.IsMeeting() && first == "board":
		http.Redirect(w, r, d.recordURL(c), http.StatusSeeOther)
		return nil
	case c.Election.IsMeeting() && first == election.RoundsFolder:
		return meeting.ServeRecord(n, recordOf(d.ledger, name), w, r)
	case c.Election.IsMeeting() && first == site.NetworkPath:
		network, err := groupapi.Network(c.Called, c.Acceptances)
		if err != nil {
			return err
		}
		return node.Reply(w, node.JSONType, network.Public().Bytes())
	case first == "board":
		return site.ServeBoardPage(w, r)
	case slices.Contains(readerPaths, first) && !c.Election.IsMeeting():
		to := d.readerOf(life, name)
		if to == nil || !to.awaitSocket(r.Context()) {
			return remote.Problemf(remote.Busy, "this finished election is not loaded yet: try again shortly")
		}
		to.proxy.ServeHTTP(w, r)
		return nil
	case first != "":
		w.Header().Set("Content-Type", node.BinaryType)
	}
	http.FileServerFS(os.DirFS(recordOf(d.ledger, name))).ServeHTTP(w, r)
	return nil
}

var isLookUp = regexp.MustCompile(`^(/r/[0-9]{1,4})?/(ballot/[0-9a-f]{64}|entry/[0-9]{1,10})$`).MatchString

// relayLookUp stands in for an intake node, which members ask for their ballots so that no replica's group sees their address.
// The device checks the receipt, and would take a "not found" for a lost ballot, so that needs most replicas' word.
func relayLookUp(w http.ResponseWriter, r *http.Request, c ledger.Case, path string) error {
	replicas, denials := groupapi.Replicas(c.Called), 0
	for _, i := range rand.Perm(len(replicas)) {
		text, err := remote.Call(r.Context(), replicas[i].Client, replicas[i].URL+path, nil, record.MaxReceiptSize, askPatience)
		if err == nil && (c.Election.IsMeeting() || isReceipt(c.Election, text)) { // Only the device has a round's manifest.
			return node.Reply(w, node.TextType, text)
		} else if boardapi.ProblemOf(err).Code == remote.NotFound {
			denials++
		}
	}
	if denials < election.Majority(len(replicas)) {
		return remote.Problemf(remote.Busy, "too few replicas' groups answer")
	}
	return remote.Problemf(remote.NotFound, "the record has no such entry")
}

func isReceipt(e *election.Election, text []byte) bool {
	_, err := record.NewVerifier(e).Receipt(text)
	return err == nil
}

// readerOf starts an election's reader if need be. It returns nil if too many run.
func (d *daemon) readerOf(life context.Context, name string) *reader {
	all := &d.readers
	all.mu.Lock()
	defer all.mu.Unlock()
	r := all.byName[name]
	if r == nil && len(all.byName) < maxReaders && life.Err() == nil {
		r = &reader{route: newRoute(sockets(d.ledger.Dir, name, Reader))}
		all.byName[name] = r
		all.running.Go(func() {
			d.runReader(life, name, r)
			all.mu.Lock()
			defer all.mu.Unlock()
			delete(all.byName, name)
		})
	}
	if r != nil {
		r.asked.Store(time.Now().Unix())
	}
	return r
}

func (d *daemon) runReader(life context.Context, name string, r *reader) {
	ctx, stop := context.WithCancel(life)
	defer stop()
	defer r.transport.CloseIdleConnections()
	go func() {
		defer stop()
		for wait.Sleep(ctx, readerIdle) && time.Since(time.Unix(r.asked.Load(), 0)) < readerIdle {
		}
	}()
	_, err := d.runProcess(ctx, name, Reader)
	if ctx.Err() == nil {
		d.Log.Warn("a finished election cannot be read", "election", name, "error", err)
		wait.Sleep(ctx, lastPause)
	}
	if err := errors.Join(os.RemoveAll(r.public), os.RemoveAll(filepath.Join(d.ledger.Dir, readingFolder, name))); err != nil {
		d.Log.Warn("a reader's files remain", "election", name, "error", err)
	}
}

// awaitSocket reports whether the process listens, or soon does.
func (r *reader) awaitSocket(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, readerWait)
	defer cancel()
	for {
		if conn, err := new(net.Dialer).DialContext(ctx, "unix", r.public); err == nil {
			return conn.Close() == nil
		} else if !wait.Sleep(ctx, 20*time.Millisecond) {
			return false
		}
	}
}

// Read is a reader's process. It runs in the group's folder.
func Read(ctx context.Context, l *ledger.Ledger, name string, log *slog.Logger) (err error) {
	c, scratch := l.State().Cases[name], filepath.Join(readingFolder, name)
	kept := finished.Record{Dir: recordOf(l, name)}
	if kept.Network, err = groupapi.Network(c.Called, c.Acceptances); err != nil {
		return err
	}
	counted, found := finished.ReadCount(countOf(l, name))
	if !found {
		_, counted, err = check(ctx, l, c, record.Closing{})
	}
	kept.Count = counted
	if err = errors.Join(err, os.RemoveAll(scratch), durable.MkdirAll(scratch, 0o700)); err != nil {
		return err
	}
	self, _ := l.Group(c.Charter)
	var front node.Front
	front.Socket, _ = sockets(".", name, Reader)
	n, err := front.OpenKeyless(c.Election, election.Party{Role: election.Board, Index: slices.Index(c.Charter.Holders(election.Board), self)}, "", "")
	if err != nil {
		return err
	}
	defer n.Close()
	n.Log = log
	return kept.Serve(ctx, n, scratch)
}
