package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/board"
	"hustings/internal/party/board/logjournal"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/journal"
	"hustings/internal/util/wait"
)

// A club is a charter of one group. No other replica holds its logs, so each log has a journal of its own, which takes
// every entry before anyone sees it. The locators of those journals are in the journal of the call's secrets.

const (
	// BackupFile is in a club's folder, and names the folder of its backup. The replica notes there how far its journal has come.
	BackupFile = "backup.json"
	logSuffix  = " log"
	noteFile   = "journal.json"
	noteEvery  = 5 * time.Second
	// backupPatience is how long a replica waits at its start for a backup, which may be on a share that hangs.
	backupPatience = 10 * time.Second
)

// A Lost says why a club's election cannot go on. Members could vote twice, and two results would show how the lost ballots were marked.
type Lost string

func (l Lost) Error() string { return string(l) + ", so it must be called again" }

// A clubReplica is a replica with its log's journal.
type clubReplica struct {
	*node.Node
	store  *journal.Journal
	writer *logjournal.Writer
}

// runClubReplica takes the log's journal over from any other copy, brings the data folder up to date, and runs the replica.
func runClubReplica(ctx context.Context, n *node.Node, options board.Options) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	r := &clubReplica{Node: n}
	if r.store, err = ownJournal(ctx, n, n.Election.ID.String()); err != nil {
		return err
	}
	if err := r.takeOver(ctx); err != nil {
		return err
	}
	if err := r.followBackup(ctx); err != nil {
		return err
	} else if why := r.writer.Head().Ended; why != "" {
		return Lost(why)
	}
	n.Public.HandleFunc("POST "+boardapi.LostReceiptPath, n.Answer(r.serveLostReceipt))
	options.Journal = r.writer
	tasks, running := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.watch(running) })
	tasks.Go(func() error {
		defer stop()
		return board.Run(running, n, options)
	})
	return tasks.Wait()
}

// keepRound implements meeting.Keeper, since no other replica could give a round's record back.
func keepRound(ctx context.Context, n *node.Node, round *election.Election, dir string, export func() error) error {
	if !n.Election.IsClub() {
		return export()
	}
	j, err := ownJournal(ctx, n, round.ID.String()+" filed")
	if err != nil {
		return err
	}
	segments, err := j.Check(ctx, journal.Position{})
	switch _, missing := os.Stat(filepath.Join(dir, record.CheckpointFile)); {
	case err != nil || segments > 0 && missing == nil:
		return err
	case segments > 0:
		return j.ReadTree(ctx, dir)
	}
	if err := export(); err != nil {
		return err
	}
	return j.WriteTree(ctx, dir)
}

// ownJournal finds the replica's journal with a name, or begins it.
func ownJournal(ctx context.Context, n *node.Node, name string) (*journal.Journal, error) {
	secrets, err := journal.ReadLocator(filepath.Join(n.KeyDir, partykey.PinJournal))
	if err != nil {
		return nil, err
	}
	held, err := partykey.AllInJournal(ctx, secrets)
	if err != nil {
		return nil, err
	}
	name += logSuffix
	if held[name] == nil {
		j, err := journal.Create(ctx, secrets.Place, fmt.Sprintf("%s-log-%.8s", secrets.Name, strings.ToLower(rand.Text())))
		if err != nil {
			return nil, err
		}
		if held[name], err = partykey.OnceInJournal(ctx, secrets, name, j.Locator().Seal(logSealing(n.Key))); err != nil {
			return nil, err
		}
	}
	locator, err := journal.Unseal(held[name], logSealing(n.Key))
	if err != nil {
		return nil, err
	}
	locator.Place = secrets.Place
	return journal.Open(ctx, locator)
}

func logSealing(replica *partykey.Key) [32]byte {
	return replica.Secret(election.Hash{}, "log journal")
}

// eraseLogs destroys the journals of a call's logs. It can be repeated.
func eraseLogs(ctx context.Context, secrets journal.Locator, replica *partykey.Key) error {
	held, err := partykey.AllInJournal(ctx, secrets)
	if errors.Is(err, journal.ErrErased) {
		return nil
	}
	for name, sealed := range held {
		if !strings.HasSuffix(name, logSuffix) {
			continue
		}
		locator, err := journal.Unseal(sealed, logSealing(replica))
		if err != nil {
			return err
		}
		locator.Place = secrets.Place
		if err := journal.Erase(ctx, locator); err != nil {
			return err
		}
	}
	return err
}

func (r *clubReplica) takeOver(ctx context.Context) error {
	noted, err := logjournal.ReadNote(filepath.Join(r.DataDir, noteFile))
	if err != nil {
		return err
	}
	head, err := logjournal.ReadHead(ctx, r.store, noted)
	if err == nil && head.At.Segments == 0 {
		var page []logjournal.File
		if page, err = logjournal.PageFiles(r.Election, r.DataDir); err == nil {
			head, err = logjournal.WriteBase(ctx, r.store, r.Election, logjournal.State{}, logjournal.Source{}, page)
		}
	}
	if err != nil {
		return err
	}
	if r.writer, head, err = logjournal.Fence(ctx, r.store, r.Election, head, rand.Text()); err != nil {
		return err
	}
	if current, err := logjournal.FolderHolds(r.DataDir, r.Election, head.Log); current || err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(r.DataDir, logstore.FileName)); !errors.Is(err, fs.ErrNotExist) {
		return logjournal.ErrOtherLog
	}
	r.Log.Info("rebuilding the log from its journal", "entries", head.Log.N)
	return logjournal.Rebuild(ctx, r.store, r.writer.Head(), r.Election, r.DataDir, nil)
}

// watch stops the replica once another copy has started, or the election has ended.
func (r *clubReplica) watch(ctx context.Context) error {
	for noted := (journal.Position{}); wait.Sleep(ctx, noteEvery); {
		if err := r.writer.Look(ctx); err != nil && ctx.Err() == nil {
			return err
		}
		head := r.writer.Head()
		if head.Ended != "" {
			wait.Sleep(ctx, logjournal.Farewell)
			return Lost(head.Ended)
		}
		if head.At != noted {
			if err := logjournal.WriteNote(filepath.Join(r.DataDir, noteFile), head); err != nil {
				return err
			}
			noted = head.At
		}
	}
	return nil
}

// end notes a proved loss in the journal, which then takes no more entries.
func (r *clubReplica) end(ctx context.Context, why string) error {
	if r.writer.Head().Ended != "" {
		return nil
	}
	return r.writer.Amend(ctx, func(s *logjournal.State) { s.Ended = why })
}

func (r *clubReplica) serveLostReceipt(w http.ResponseWriter, request *http.Request) error {
	_, lost, err := logjournal.LostBallot(request, r.Identity)
	if err != nil {
		return err
	} else if lost == nil {
		return node.Reply(w, node.TextType, []byte("ok\n"))
	}
	if err := r.end(request.Context(), logjournal.LostByReceipt); err != nil {
		return err
	}
	return logjournal.ErrCalledOff
}

// followBackup keeps a note in the backup until ctx ends, whenever that is attached. It returns after its first look.
// The poll goes on whatever becomes of the backup, so nothing waits for this beyond backupPatience.
func (r *clubReplica) followBackup(ctx context.Context) error {
	folder, err := setup.ReadStored[string](BackupFile, "start the club again")
	if err != nil || folder == "" {
		return err
	}
	first, looked := context.WithTimeout(ctx, backupPatience)
	go func() {
		var written journal.Position
		for warned := false; ctx.Err() == nil; wait.Sleep(ctx, noteEvery) {
			err := r.noteInBackup(ctx, folder, &written)
			if err != nil && !warned && ctx.Err() == nil {
				r.Log.Warn("the backup cannot show whether this machine has gone back to a snapshot", "error", err)
			}
			warned = err != nil
			looked()
		}
		looked()
	}()
	<-first.Done()
	return ctx.Err()
}

// noteInBackup first checks any note that this start has not written.
func (r *clubReplica) noteInBackup(ctx context.Context, folder string, written *journal.Position) error {
	if _, err := os.Stat(folder); err != nil {
		return err
	}
	path := filepath.Join(folder, r.Election.Fingerprint()+".json")
	note, err := logjournal.ReadNote(path)
	if err == nil && note.At != *written {
		_, err = r.store.Check(ctx, note.At)
	}
	head := r.writer.Head()
	switch {
	case errors.Is(err, journal.ErrLost):
		return r.end(ctx, "the backup shows that the election had gone further than its journal")
	case err != nil || note.At == head.At:
		return err
	}
	if err := logjournal.WriteNote(path, head); err != nil {
		return err
	}
	*written = head.At
	return nil
}
