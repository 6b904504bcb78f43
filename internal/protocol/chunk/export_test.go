package chunk

const SyncWidth = syncWidth

// ReadThrough has the store read its chunks through a source.
func (s *Store) ReadThrough(source Source) { s.read = source.Get }

// InMemory reports whether a table has given up its file.
func (t *Table) InMemory() bool { return t.held.Load() != nil }
