package club

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// The log does not show most of a registrar's work, and that also goes on while the club is stopped. So each process
// that can change the book notes its commits in a file beside the anchor. The folder's mark says where that is.

const bookFile = "book.json"

func bookNoteOf(anchor string) string { return filepath.Join(filepath.Dir(anchor), bookFile) }

func noteCommits(anchor string, commits map[string]int64) error {
	return custody{State: held, Commits: commits}.write(bookNoteOf(anchor))
}

var errOlderBook = errors.New("its registrar's book does not reach the changes, such as envelopes,")

// checkCommits fails with errOlderBook or errDamaged unless a key folder has all the commits that were noted.
func checkCommits(anchor, keys string, e *election.Election) error {
	noted, errNote := readCustody(bookNoteOf(anchor), e) // It is read first, since another process may raise both.
	commits, err := registrar.Commits(keys, e)
	if err := errors.Join(errNote, err); err != nil {
		return err
	}
	if isBehind(commits, noted.Commits) {
		return fmt.Errorf("%w that %s has noted", errOlderBook, bookNoteOf(anchor))
	}
	return nil
}

// UnderAnchor does a registrar's work. If its key folder is part of a club's, that must not be known as an old one, and the anchor takes note of the work.
func UnderAnchor(keys string, e *election.Election, warn func(error), work func() error) error {
	mark, err := markAbove(keys, e)
	if err != nil {
		return err
	}
	if _, elsewhere := os.Stat(mark.Anchor); elsewhere != nil { // The club's start judges a missing anchor.
		return work()
	}
	if err := checkCommits(mark.Anchor, keys, e); err != nil {
		return fmt.Errorf("this may be an old copy of the club's folder, since %w: use the latest, or else start the club, which says how to go on", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	var notes errgroup.Group
	notes.Go(func() error { return followBook(ctx, mark.Anchor, keys, e) })
	err = work()
	stop()
	if unnoted := notes.Wait(); unnoted != nil {
		warn(fmt.Errorf("the club's anchor takes no note of this work until the club runs: %w", unnoted))
	}
	return err
}

// followBook notes each change to a book, until ctx has ended.
func followBook(ctx context.Context, anchor, keys string, e *election.Election) error {
	for last := false; !last; wait.Sleep(ctx, traceEvery) {
		last = ctx.Err() != nil
		noted, errNote := readCustody(bookNoteOf(anchor), e)
		commits, err := registrar.Commits(keys, e)
		if err := errors.Join(errNote, err); err != nil {
			return err
		}
		if maps.Equal(commits, noted.Commits) || len(commits) == 0 || isBehind(commits, noted.Commits) {
			continue // The folder may have been deleted or replaced under this process.
		}
		if err := noteCommits(anchor, commits); err != nil {
			return err
		}
	}
	return nil
}
