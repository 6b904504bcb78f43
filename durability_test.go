package hustings_test

import (
	"path"
	"strings"
	"testing"

	"hustings/internal/testkit/planttest"
)

// TestPowerCutTestsCatchLostDurability removes each step on which saved data
// depends, and requires the power-cut tests of its package to fail.
func TestPowerCutTestsCatchLostDurability(t *testing.T) {
	const (
		files = "internal/util/durable/durable.go"
		wal   = "internal/util/wal/wal.go"
		chunk = "internal/protocol/chunk/store.go"
	)
	for name, bug := range map[string][3]string{
		"a registrar's database is not synced":     {"internal/party/registrar/store/store.go", "synchronous = FULL", "synchronous = NORMAL"},
		"a new file is not synced":                 {files, "return Sync(f)", "return nil"},
		"a rename is not synced":                   {files, "return SyncDir(dir)", "return nil"},
		"a new folder is not synced":               {files, "return SyncDir(parent)", "return nil"},
		"the write-ahead log is not synced":        {wal, "return durable.Sync(l.file)", "return nil"},
		"a new segment's name is not synced":       {wal, "return durable.SyncDir(l.dir)", "return nil"},
		"the log is not synced":                    {"internal/party/board/logstore/store.go", "err := s.file.Sync()", "err := error(nil)"},
		"chunks are not synced":                    {chunk, "durable.Sync(handle), ", ""},
		"chunks' names are not synced":             {chunk, "durable.SyncDir(s.folder.dir())", "error(nil)"},
		"a replica signs for a blob that it lacks": {"internal/party/board/blobs/holding.go", "k.Fetch(ctx, entry,", "func(int) error { return ctx.Err() }("},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tested := strings.TrimSuffix(path.Dir(bug[0]), "/blobs") // That package is tested through the board.
			planttest.Bug{File: bug[0], Right: bug[1], Wrong: bug[2]}.Fails(t, "-run", "SurvivesAPowerCut", "./"+tested)
		})
	}
}
