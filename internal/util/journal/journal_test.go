package journal_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"hustings/internal/testkit/disktest"
	"hustings/internal/util/journal"
	"hustings/internal/util/journal/journaltest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want an error that matches %q", err, want)
	}
}

func appendAll(t *testing.T, j *journal.Journal, at journal.Position, facts ...string) journal.Position {
	t.Helper()
	for _, fact := range facts {
		at = must(j.Append(t.Context(), at, []byte(fact), journal.Bulk{}))
	}
	return at
}

// facts returns each segment's data, followed by its bulk data.
func facts(t *testing.T, j *journal.Journal, from journal.Position) (all []string, end journal.Position, err error) {
	end, err = j.Read(t.Context(), from, func(s journal.Segment) error {
		return j.ReadBulk(t.Context(), s.Bulk, func(r io.Reader) error {
			bulk, err := io.ReadAll(r)
			if err == nil {
				all = append(all, string(s.Data)+string(bulk))
			}
			return err
		})
	})
	return all, end, err
}

func wantFacts(t *testing.T, j *journal.Journal, want ...string) {
	t.Helper()
	if got, _, err := facts(t, j, journal.Position{}); err != nil || !slices.Equal(got, want) {
		t.Fatalf("the journal holds %.40q (%v), want %.40q", got, err, want)
	}
}

func writeBulk(t *testing.T, j *journal.Journal, text string) (journal.Bulk, error) {
	return j.WriteBulk(t.Context(), func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return err
	})
}

func files(j *journal.Journal, pattern string) []string {
	return must(filepath.Glob(filepath.Join(j.Locator().Place.Folder, j.Locator().Name, pattern)))
}

func TestAFolderHoldsAJournal(t *testing.T) { holdsAJournal(t, journaltest.Place(t), 20) }
func TestABucketHoldsAJournal(t *testing.T) { holdsAJournal(t, journaltest.NewBucket(t).Place, 20) }

// holdsAJournal takes a journal through its whole life in one kind of place.
func holdsAJournal(t *testing.T, place journal.Place, races uint64) {
	ctx := t.Context()
	j := must(journal.Create(ctx, place, "life"))
	large := make([]byte, journal.MaxData+1000)
	rand.Read(large)
	at := must(j.Append(ctx, journal.Position{}, []byte("base"), must(writeBulk(t, j, string(large)))))
	want := []string{"base" + string(large)}
	_, err := journal.Create(ctx, place, "life")
	wantError(t, err, journal.ErrExists)

	copies := []*journal.Journal{j, must(journal.Open(ctx, j.Locator())), must(journal.Open(ctx, j.Locator()))}
	for race := range races {
		var racers sync.WaitGroup
		ends, errs := make([]journal.Position, len(copies)), make([]error, len(copies))
		for i, racer := range copies {
			racers.Go(func() { ends[i], errs[i] = racer.Append(ctx, at, fmt.Append(nil, race, i), journal.Bulk{}) })
		}
		racers.Wait()
		winner := slices.Index(errs, nil)
		for i, err := range errs {
			if i != winner {
				wantError(t, err, journal.ErrFenced)
			}
		}
		at, want = ends[winner], append(want, fmt.Sprint(race, winner))
	}
	if segments := must(j.Check(ctx, at)); segments != 1+races {
		t.Fatalf("it has %d segments", segments)
	}

	away := must(journal.Move(ctx, j.Locator(), journaltest.Place(t)))
	_, err = j.Append(ctx, at, nil, journal.Bulk{})
	wantError(t, err, journal.ErrMoved)
	at = appendAll(t, must(journal.Open(ctx, away)), at, "away")
	must(journal.Move(ctx, away, place))
	back := must(journal.Open(ctx, j.Locator()))
	appendAll(t, back, at, "back")
	wantFacts(t, back, append(want, "away", "back")...)

	for range 2 {
		wantError(t, journal.Erase(ctx, j.Locator()), nil)
	}
	_, err = back.Append(ctx, at, nil, journal.Bulk{})
	wantError(t, err, journal.ErrErased)
	_, err = journal.Open(ctx, away)
	wantError(t, err, journal.ErrErased)
}

func TestALossIsProved(t *testing.T) {
	for name, harm := range map[string]func(segments []string) error{
		"a gap":               func(s []string) error { return os.Remove(s[1]) },
		"no base":             func(s []string) error { return os.Remove(s[0]) },
		"the last is gone":    func(s []string) error { return os.Remove(s[2]) },
		"the last is damaged": func(s []string) error { return os.Truncate(s[2], 100) },
	} {
		t.Run(name, func(t *testing.T) {
			j := journaltest.New(t)
			at := appendAll(t, j, journal.Position{}, "a", "b", "c")
			wantError(t, harm(files(j, "*segment*")), nil)
			_, err := j.Check(t.Context(), at)
			wantError(t, err, journal.ErrLost)
		})
	}
}

// A share that goes back to a snapshot has the writer's next number free.
func TestARunningWriterNoticesAStoreThatHasGoneBack(t *testing.T) {
	for _, twinWrites := range [][]string{nil, {"other"}} {
		j := journaltest.New(t)
		snapshot := appendAll(t, j, journal.Position{}, "a")
		at := appendAll(t, j, snapshot, "b")
		wantError(t, os.Remove(files(j, "*segment*")[1]), nil)
		appendAll(t, j, snapshot, twinWrites...)
		_, err := j.Append(t.Context(), at, []byte("c"), journal.Bulk{})
		wantError(t, err, journal.ErrLost)
	}
}

func TestObjectsCannotBeSwappedOrLeftOut(t *testing.T) {
	j := journaltest.New(t)
	at := must(j.Append(t.Context(), journal.Position{}, nil, must(writeBulk(t, j, "bulk"))))
	appendAll(t, j, at, "a", "b")
	segments := files(j, "*segment*")
	wantError(t, os.Rename(segments[2], segments[1]), nil)
	_, _, err := facts(t, j, at)
	wantError(t, err, journal.ErrLost)
	wantError(t, os.Remove(files(j, "*bulk*")[0]), nil)
	_, end, err := facts(t, j, journal.Position{})
	if !errors.Is(err, journal.ErrLost) || end.Segments > 0 {
		t.Fatalf("reading without the bulk data reached %v: %v", end, err)
	}
}

func TestTheStoreSeesOnlyPaddedCiphertext(t *testing.T) {
	j := journaltest.New(t)
	must(j.Append(t.Context(), journal.Position{}, []byte("Ada Lovelace"), must(writeBulk(t, j, "Ada Lovelace"))))
	for _, file := range files(j, "0-*-*") {
		if data := must(os.ReadFile(file)); len(data) != 4096 || bytes.Contains(data, []byte("Ada L")) {
			t.Errorf("%s has %d bytes, or a name", file, len(data))
		}
	}
}

func TestAnUnmountedFolderIsNeverMadeAgain(t *testing.T) {
	j, _ := journaltest.NewFaulty(journaltest.New(t))
	at, dir := appendAll(t, j, journal.Position{}, "a"), files(j, "")[0]
	wantError(t, os.Rename(dir, dir+".away"), nil)
	_, err := journal.Open(t.Context(), j.Locator())
	wantError(t, err, journal.ErrMissing)
	_, _, err = facts(t, j, at)
	wantError(t, err, journal.ErrUnavailable)
	_, err = j.Append(t.Context(), at, []byte("b"), journal.Bulk{})
	if !errors.Is(err, journal.ErrUnavailable) || !strings.Contains(err.Error(), filepath.Dir(dir)) {
		t.Fatalf("the error does not name the store: %v", err)
	}
	wantError(t, os.Rename(dir+".away", dir), nil)
	appendAll(t, j, at, "b")
	wantFacts(t, j, "a", "b")
}

func TestAnAppendThatWasGivenUpCanBeRepeated(t *testing.T) {
	j, store := journaltest.NewFaulty(journaltest.New(t))
	store.Set(func(journaltest.Op) journaltest.Fault { return journaltest.LoseReply })
	_, err := j.Append(t.Context(), journal.Position{}, []byte("a"), journal.Bulk{})
	wantError(t, err, journal.ErrUnavailable)
	store.Set(nil)
	appendAll(t, j, journal.Position{}, "a")
	wantFacts(t, j, "a")
}

func TestAStaleCopyLeavesNothingAfterAnErasure(t *testing.T) {
	j := journaltest.New(t)
	stale := appendAll(t, j, journal.Position{}, "a")
	appendAll(t, j, stale, "b")
	wantError(t, journal.Erase(t.Context(), j.Locator()), nil)
	_, err := writeBulk(t, j, "members")
	wantError(t, err, journal.ErrErased)
	_, err = j.Append(t.Context(), stale, []byte("members"), journal.Bulk{})
	wantError(t, err, journal.ErrErased)
	if left := files(j, "0-*-*"); len(left) > 0 {
		t.Errorf("%s remain", left)
	}
}

func TestAJournalWithoutABaseMoves(t *testing.T) {
	j := journaltest.New(t)
	must(journal.Move(t.Context(), j.Locator(), journaltest.Place(t)))
	appendAll(t, must(journal.Open(t.Context(), j.Locator())), journal.Position{}, "base")
}

func TestAMoveFindsAJournalWhoseDiskHasAnotherPath(t *testing.T) {
	j, to := journaltest.New(t), journal.Place{Folder: filepath.Join(t.TempDir(), "mounted")}
	appendAll(t, j, journal.Position{}, "a")
	wantError(t, os.Rename(j.Locator().Place.Folder, to.Folder), nil)
	_, err := journal.Move(t.Context(), j.Locator(), journaltest.Place(t))
	wantError(t, err, journal.ErrMissing)
	wantFacts(t, must(journal.Open(t.Context(), must(journal.Move(t.Context(), j.Locator(), to)))), "a")
}

func TestAFolderOnThePartysOwnDiskGetsAWarning(t *testing.T) {
	place, own := journaltest.Place(t), t.TempDir()
	if err := place.CheckApartFrom(own); err == nil || !strings.Contains(err.Error(), "same disk") {
		t.Errorf("got %v", err)
	}
	if runtime.GOOS == "linux" {
		wantError(t, place.CheckApartFrom("/proc"), nil)
	}
	place.Local = true
	wantError(t, place.CheckApartFrom(own), nil)
}

func TestAReplacedJournalEndsTheOldOne(t *testing.T) {
	ctx, old := t.Context(), journaltest.New(t)
	at := appendAll(t, old, journal.Position{}, "a", "b")
	failed := errors.New("killed")
	_, err := journal.Replace(ctx, old.Locator(), old.Locator().Place, func(j *journal.Journal) error {
		appendAll(t, j, journal.Position{}, "half")
		return failed
	})
	wantError(t, err, failed)
	wantFacts(t, must(journal.Open(ctx, old.Locator())), "a", "b")
	must(journal.Replace(ctx, old.Locator(), journaltest.Place(t), func(j *journal.Journal) error {
		appendAll(t, j, journal.Position{}, "ab")
		return nil
	}))
	_, err = old.Append(ctx, at, nil, journal.Bulk{})
	wantError(t, err, journal.ErrMoved)
	found := must(journal.Open(ctx, old.Locator()))
	_, err = found.Check(ctx, at)
	wantError(t, err, journal.ErrReplaced)
	wantFacts(t, found, "ab")
}

func TestAStoreThatOverwritesIsRefused(t *testing.T) {
	b := journaltest.NewBucket(t)
	careless := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("If-None-Match")
		b.ServeHTTP(w, r)
	}))
	defer careless.Close()
	place := b.Place
	place.Bucket.Endpoint = careless.URL
	moving, opened := journaltest.New(t), must(journal.Create(t.Context(), b.Place, "opened")).Locator()
	at := appendAll(t, moving, journal.Position{}, "a")
	opened.Place = place
	_, createErr := journal.Create(t.Context(), place, "created")
	_, openErr := journal.Open(t.Context(), opened)
	_, moveErr := journal.Move(t.Context(), moving.Locator(), place)
	for _, err := range []error{createErr, openErr, moveErr} {
		if err == nil || !strings.Contains(err.Error(), "created twice") {
			t.Errorf("got %v", err)
		}
	}
	appendAll(t, moving, at, "still here")
}

func TestALocatorFollowsItsJournal(t *testing.T) {
	j, path, secret := journaltest.New(t), filepath.Join(t.TempDir(), "locator"), [32]byte{1}
	appendAll(t, j, journal.Position{}, "a")
	wantError(t, j.Locator().Write(path), nil)
	sealed := j.Locator().Seal(secret)
	if _, err := journal.Unseal(sealed, [32]byte{2}); err == nil {
		t.Error("another key opened the locator")
	}
	moved := must(journal.Move(t.Context(), j.Locator(), journaltest.Place(t)))
	must(journal.OpenFile(t.Context(), path))
	if stored := must(journal.ReadLocator(path)); stored != moved {
		t.Errorf("the file names %v", stored)
	}
	wantError(t, os.RemoveAll(j.Locator().Place.Folder), nil)
	backup := must(journal.Unseal(sealed, secret))
	backup.Place = moved.Place
	wantFacts(t, must(journal.Open(t.Context(), backup)), "a")
}

func TestAJournalSurvivesAPowerCut(t *testing.T) {
	disk := disktest.New(t)
	j := must(journal.Create(t.Context(), journal.Place{Folder: filepath.Join(disk.Dir, "new")}, "cut"))
	at := must(j.Append(t.Context(), journal.Position{}, nil, must(writeBulk(t, j, "base"))))
	appendAll(t, j, at, "a")
	l := j.Locator()
	l.Place.Folder = filepath.Join(disk.Reboot().Dir, "new")
	wantFacts(t, must(journal.Open(t.Context(), l)), "base", "a")
}
