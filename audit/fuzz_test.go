package audit_test

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"hustings/audit"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// FuzzRecord overwrites and cuts any file of a good record.
func FuzzRecord(f *testing.F) {
	good := finishedPoll(f, electiontest.Config{Suite: election.TestSmall, Mixers: 2}, 3).Files()
	dir, paths := save(f, good), slices.Sorted(maps.Keys(good))
	for i := range paths {
		f.Add(uint8(i), uint16(7), []byte("x"), false)
	}
	f.Fuzz(func(t *testing.T, file uint8, offset uint16, patch []byte, cut bool) {
		path := paths[int(file)%len(paths)]
		write := func(data []byte) {
			if err := os.WriteFile(filepath.Join(dir, path), data, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		at := int(offset) % (len(good[path]) + 1)
		data := slices.Concat(good[path][:at], patch)
		if !cut && len(data) < len(good[path]) {
			data = append(data, good[path][len(data):]...)
		}
		write(data)
		defer write(good[path])
		r := verifyAt(t, dir, audit.Options{})
		// A checkpoint stays good while it keeps the signatures of a quorum.
		if same := bytes.Equal(data, good[path]); r.OK != same && (same || path != "checkpoint") || !r.OK && r.Failure == nil {
			t.Fatalf("with %s changed at %d: %+v", path, at, r)
		}
	})
}
