// Package recent is a cache of the latest values, in bounded memory.
package recent

// A Map keeps at least the last Size values that were put, and at most twice as
// many. It is not safe for concurrent use.
type Map[K comparable, V any] struct {
	Size int
	// newer becomes older when it is full.
	newer, older map[K]V
}

// Get returns the value for key, or the zero V.
func (m *Map[K, V]) Get(key K) V {
	if value, ok := m.newer[key]; ok {
		return value
	}
	return m.older[key]
}

// Put sets the value for key.
func (m *Map[K, V]) Put(key K, value V) {
	if m.newer == nil || len(m.newer) == m.Size {
		m.newer, m.older = make(map[K]V, len(m.newer)), m.newer
	}
	m.newer[key] = value
}
