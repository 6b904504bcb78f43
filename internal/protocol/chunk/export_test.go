package chunk

import "testing"

const SyncWidth = syncWidth

// ReadThrough has the store read its chunks through a source.
func (s *Store) ReadThrough(source Source) { s.read = source.Get }

// KeepNoneOpen makes tables open their files for each read until the test ends, as on Windows.
func KeepNoneOpen(t testing.TB) {
	usual := maxKeptOpen
	maxKeptOpen = func() int64 { return 0 }
	t.Cleanup(func() { maxKeptOpen = usual })
}

// InMemory reports whether a table has given up its file.
func (t *Table) InMemory() bool { return t.held.Load() != nil }
