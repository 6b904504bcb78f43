package export_test

import (
	"errors"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/party/board/export"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
)

func TestAnExportWaitsForTheCheckpointOfTheResult(t *testing.T) {
	p, data := electiontest.New(t, electiontest.Config{}), t.TempDir()
	p.Open()
	p.Close()
	atTheClose := p.Files()[record.CheckpointFile]
	p.Finish()
	whole := p.Files()
	lagging := maps.Clone(whole)
	lagging[record.CheckpointFile] = atTheClose
	log, err := logstore.Open(filepath.Join(data, logstore.FileName), p.ID)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(log.Commit(logstore.Commit{Tree: log.Append(p.Entries)}), log.Close(), lagging.Save(data)); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		from, dir := export.Source{Folders: []string{data}}, t.TempDir()
		if _, err := export.Write(t.Context(), p.Election, from, dir); err == nil || !strings.Contains(err.Error(), "start its replica") {
			t.Fatalf("from a replica that was killed before it saved the checkpoint: %v", err)
		}
		saved := make(chan error, 1)
		time.AfterFunc(1100*time.Millisecond, func() { saved <- whole.Save(data) })
		c, err := export.Write(t.Context(), p.Election, from, dir)
		if err := errors.Join(err, <-saved); err != nil || c.N != int64(len(p.Entries)) {
			t.Errorf("exported %d of %d entries: %v", c.N, len(p.Entries), err)
		}
	})
}
