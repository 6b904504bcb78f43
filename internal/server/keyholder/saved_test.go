package keyholder

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"hustings/internal/transport/remote"
)

// An operator makes a folder as soon as the log says anything.
type operator struct{ folder string }

func (o operator) Write(line []byte) (int, error) { return len(line), os.MkdirAll(o.folder, 0o700) }

func TestAFailedWriteOfTheNoteIsTriedAgain(t *testing.T) {
	t.Parallel()
	p, keyDir := openPoll(t), filepath.Join(t.TempDir(), "keys")
	p.Close()
	v := settledView(t, p, keyDir)
	v.log = remote.NewLog(p.Election, make([]remote.Peer, 1))
	v.logger = slog.New(slog.NewTextHandler(operator{keyDir}, nil))
	if err := v.savePoll(t.Context()); err != nil || v.noted.Load().Closed == nil {
		t.Errorf("the close is not noted: %v", err)
	}
}
