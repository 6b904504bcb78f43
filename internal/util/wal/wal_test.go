package wal

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func open(t *testing.T, dir string) (*Log, Contents) {
	t.Helper()
	l, contents, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	return l, contents
}

func add(t *testing.T, l *Log, compact uint64, records ...Record) {
	t.Helper()
	if err := l.Append(records, compact); err != nil {
		t.Fatal(err)
	}
}

func indexes(records []Record) (list []uint64) {
	for _, r := range records {
		list = append(list, r.Index)
	}
	return list
}

// sample returns a segment, its records, and where each ends.
func sample() (data []byte, records []Record, ends []int) {
	data = appendFrame(nil, Record{Data: []byte(version)})
	for i := range uint64(3) {
		records = append(records, Record{Index: i + 1, Data: fmt.Appendf(nil, "record %d", i)})
		data = appendFrame(data, records[i])
		ends = append(ends, len(data))
	}
	return data, records, ends
}

func TestRecordsSurviveReopening(t *testing.T) {
	dir := t.TempDir()
	_, want, _ := sample()
	l, _ := open(t, dir)
	add(t, l, 0, want[:2]...)
	l, _ = open(t, dir)
	add(t, l, 0, want[2])
	if _, got := open(t, dir); !reflect.DeepEqual(got, Contents{Records: want}) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// The zeros that are written ahead are no damage, though a torn frame among them is. A closed segment has none.
func TestPadding(t *testing.T) {
	data, records, _ := sample()
	l, _ := open(t, t.TempDir())
	add(t, l, 0, records...)
	padded, err := os.ReadFile(l.path(1))
	if err != nil || len(padded) <= len(data) || l.Close() != nil {
		t.Fatalf("the open segment has %d bytes: %v", len(padded), err)
	}
	closed, err := os.ReadFile(l.path(1))
	if err != nil || !bytes.Equal(closed, data) {
		t.Errorf("the closed segment has %d bytes: %v", len(closed), err)
	}
	for cuts := range 2 {
		padded[len(data)+100] = byte(cuts)
		err = os.WriteFile(l.path(1), padded, 0o600)
		_, got := open(t, l.dir)
		if err != nil || len(got.Records) != len(records) || len(got.Cuts) != cuts {
			t.Errorf("got %v, %v; want %d cuts", got, err, cuts)
		}
	}
}

func TestEveryFlippedBitAndTornTailIsCutOff(t *testing.T) {
	data, records, ends := sample()
	for bit := range 8 * len(data) {
		flipped := slices.Clone(data)
		flipped[bit/8] ^= 1 << (bit % 8)
		whole, _ := slices.BinarySearch(ends, bit/8+1)
		for _, damaged := range [][]byte{flipped, data[:bit/8]} {
			got, _, err := parseSegment(damaged)
			if err != nil || !slices.Equal(indexes(got), indexes(records[:whole])) {
				t.Fatalf("bit %d: got %v, %v; want %d records", bit, got, err, whole)
			}
		}
	}
}

func TestDamageCostsOnlyTheRestOfItsSegment(t *testing.T) {
	dir := t.TempDir()
	data, _, ends := sample()
	l, _ := open(t, dir)
	if err := os.WriteFile(l.path(1), data, 0o600); err != nil {
		t.Fatal(err)
	}
	l, _ = open(t, dir)
	add(t, l, 0, Record{Index: 4})
	data[ends[0]+frameHeader] ^= 1
	if err := os.WriteFile(l.path(1), data, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, cuts := range [][]Cut{{{l.path(1), ends[0], len(data) - ends[0]}}, nil} {
		_, got := open(t, dir)
		if !slices.Equal(indexes(got.Records), []uint64{1, 4}) || !slices.Equal(got.Cuts, cuts) {
			t.Errorf("got %v, want records 1 and 4 and cuts %v", got, cuts)
		}
	}
}

func TestCompactionDeletesWholeOldSegments(t *testing.T) {
	dir := t.TempDir()
	l, _ := open(t, dir)
	for index := range uint64(5) {
		add(t, l, 0, Record{Index: index + 1, Data: make([]byte, segmentSize/2)})
	}
	add(t, l, 3, Record{Index: 6})
	l, got := open(t, dir)
	if !slices.Equal(indexes(got.Records), []uint64{3, 4, 5, 6}) {
		t.Errorf("kept %v", indexes(got.Records))
	}
	add(t, l, 6, Record{Index: 6})
	if _, got := open(t, dir); !slices.Equal(indexes(got.Records), []uint64{6}) {
		t.Errorf("kept %v, want the last record", indexes(got.Records))
	}
}

func TestFailureIsFinal(t *testing.T) {
	l, _ := open(t, t.TempDir())
	if err := os.Mkdir(l.path(1), 0o700); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if l.Append([]Record{{Index: 1}}, 0) == nil {
			t.Error("the append succeeded")
		}
		_ = os.Remove(l.path(1))
	}
}

func TestOtherVersionIsRefusedAndKept(t *testing.T) {
	dir := t.TempDir()
	l, _ := open(t, dir)
	data := appendFrame(nil, Record{Data: []byte("hustings write-ahead log 2")})
	if err := os.WriteFile(l.path(1), data, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "log 2") {
		t.Errorf("error = %v", err)
	}
	if kept, _ := os.ReadFile(l.path(1)); !bytes.Equal(kept, data) {
		t.Error("the segment was changed")
	}
}

func FuzzSegmentHasOneEncoding(f *testing.F) {
	data, _, _ := sample()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		records, good, _ := parseSegment(data)
		again := appendFrame(nil, Record{Data: []byte(version)})
		for _, r := range records {
			again = appendFrame(again, r)
		}
		if good > 0 && !bytes.Equal(again, data[:good]) {
			t.Errorf("%x encodes again as %x", data[:good], again)
		}
	})
}
