package audit_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/audit"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/sizetest"
)

// BenchmarkSizeOfFolder checks a large poll, which is still open, from its folder.
func BenchmarkSizeOfFolder(b *testing.B) {
	dir := b.TempDir()
	checkLargePoll(b, writeLargePoll(b, dir), dir, audit.Options{Scratch: b.TempDir()})
}

// BenchmarkSizeOfFollower follows the same from a mirror. To spare the disk, the two share the files of the roll.
func BenchmarkSizeOfFollower(b *testing.B) {
	dir := b.TempDir()
	mirror := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer mirror.Close()
	checkLargePoll(b, writeLargePoll(b, dir), mirror.URL, audit.Options{Scratch: dir, Follow: true})
}

func checkLargePoll(b *testing.B, p *sizetest.Poll, location string, options audit.Options) {
	ctx, stop := context.WithCancel(b.Context())
	read, ended := make(chan struct{}), make(chan error)
	options.AllowInsecure = true
	options.Progress = func(step string, fraction float64) {
		if fraction == 1 && strings.HasSuffix(step, fmt.Sprintf(" %d ballots)", p.Voters)) {
			close(read)
			<-ctx.Done()
		}
	}
	p.Begin()
	p.Time("check", func() error {
		go func() {
			_, err := audit.Verify(ctx, location, options)
			ended <- err
		}()
		select {
		case err := <-ended:
			return err
		case <-read:
			return nil
		}
	})
	p.ReportMemory()
	stop()
	if <-ended == nil {
		b.Error("an open poll was accepted")
	}
}

func writeLargePoll(b *testing.B, dir string) *sizetest.Poll {
	p := sizetest.NewProved(b, dir)
	stored := make([]tlog.Hash, 0, tlog.StoredHashCount(int64(len(p.Entries)+2*p.Voters)))
	hashes := tlog.HashReaderFunc(func(indexes []int64) (found []tlog.Hash, _ error) {
		for _, i := range indexes {
			found = append(found, stored[i])
		}
		return found, nil
	})
	var (
		tree   tlog.Tree
		bundle []byte
		err    error
	)
	saveBundle := func() {
		p.Check(files{record.TilePath(record.BundleTile((tree.N-1)/record.TileWidth, tree.N)): bundle}.Save(dir))
		bundle = bundle[:0]
	}
	for _, entries := range p.Log() {
		for _, raw := range entries {
			stored = append(stored, must(tlog.StoredHashes(tree.N, raw, hashes))...)
			bundle = record.AppendBundle(bundle, raw)
			tree.N++
			if tree.N%record.TileWidth == 0 {
				saveBundle()
			}
		}
	}
	if len(bundle) > 0 {
		saveBundle()
	}
	for _, tile := range slices.DeleteFunc(record.Tiles(tree.N), func(t tlog.Tile) bool { return t.L < 0 }) {
		p.Check(files{record.TilePath(tile): must(tlog.ReadTileData(tile, hashes))}.Save(dir))
	}
	tree.Hash, err = tlog.TreeHash(tree.N, hashes)
	p.Check(err)
	p.Check(files{record.ManifestFile: p.Bytes, record.CheckpointFile: p.Checkpoint(tree).Note}.Save(dir))
	return p
}
