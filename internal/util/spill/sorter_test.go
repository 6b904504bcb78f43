package spill

import (
	"bytes"
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// Records of a small alphabet share prefixes, and differ only in their length.
func TestSorter(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		records := rapid.SliceOf(rapid.SliceOfN(rapid.ByteMax(1), 0, 12)).Draw(t, "records")
		records = append(records, make([]byte, 3*segmentSize))
		s := NewSorter(dir)
		defer s.Drop()
		s.runSize = rapid.IntRange(1, 5*segmentSize).Draw(t, "run size")
		for _, record := range rapid.Permutation(records).Draw(t, "order") {
			if err := s.Add(record); err != nil {
				t.Fatal(err)
			}
		}
		slices.SortFunc(records, bytes.Compare)
		for range 2 {
			var got [][]byte
			err := s.Each(func(record []byte) error {
				got = append(got, bytes.Clone(record))
				return nil
			})
			if err != nil || s.Len() != len(records) || !slices.EqualFunc(got, records, bytes.Equal) {
				t.Fatalf("got %d of %d records, or in another order: %v", len(got), len(records), err)
			}
		}
	})
}

func TestSortersFile(t *testing.T) {
	dir := t.TempDir()
	s := NewSorter(dir)
	defer s.Drop()
	s.runSize = 1
	errAdd := s.Add([]byte("Ann Lee"))
	written, errRead := io.ReadAll(s.file)
	names, errNames := os.ReadDir(dir)
	if err := errors.Join(errAdd, errRead, errNames); err != nil || bytes.Contains(written, []byte("Ann")) || len(names) > 0 && runtime.GOOS != "windows" {
		t.Fatalf("the files %v hold %q: %v", names, written, err)
	}
	if _, err := s.file.WriteAt([]byte{^written[0]}, 0); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Cursor(); !errors.Is(err, ErrLost) {
		t.Errorf("damage gives %v", err)
	}
}
