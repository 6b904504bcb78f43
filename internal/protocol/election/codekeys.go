package election

import (
	"fmt"
	"sort"

	"hustings/internal/crypto/group"
)

// This file finds the code keys under which a claim is checked. They are most of a roll's bytes, so a state leaves them with its caller.

// StoredRows gives again some rows of a roll that a state has loaded. It must be safe for concurrent use.
type StoredRows interface {
	// ReadRow fills start with the first bytes of row i, exactly as they were loaded, or else fails. It may take long.
	ReadRow(i int, start []byte) error
}

// rowsInMemory implements StoredRows.
type rowsInMemory struct {
	rows    []byte
	rowSize int
}

func (m rowsInMemory) ReadRow(i int, start []byte) error {
	copy(start, m.rows[i*m.rowSize:])
	return nil
}

// A keyRun is one registrar's rows from a slot on.
type keyRun struct {
	first int
	rows  StoredRows
}

// A keyPlace is a row of a run, or else a reissued key.
type keyPlace struct {
	rows     StoredRows
	row      int
	reissued group.Element
}

// keyPlaces says where the keys that a claim names are, or returns nil if they are not all known. A known key never changes.
func (r *roll) keyPlaces(c *Claim) []keyPlace {
	if r.keys == nil || c.Slot >= r.size {
		return nil
	}
	places := make([]keyPlace, len(c.Versions))
	for registrar, version := range c.Versions {
		switch later := r.reissued[part{c.Slot, registrar}]; {
		case version == 0:
			runs := r.keys[registrar]
			run := runs[sort.Search(len(runs), func(i int) bool { return runs[i].first > c.Slot })-1]
			places[registrar] = keyPlace{rows: run.rows, row: c.Slot - run.first}
		case int(version) <= len(later):
			places[registrar].reissued = later[version-1]
		default:
			return nil
		}
	}
	return places
}

// readKeys returns the keys of some claims. It needs no lock.
func readKeys(claims [][]keyPlace) ([][]group.Element, error) {
	keys := make([][]group.Element, len(claims))
	for i, places := range claims {
		keys[i] = make([]group.Element, len(places))
		for registrar, place := range places {
			if place.rows == nil {
				keys[i][registrar] = place.reissued
				continue
			}
			err := place.rows.ReadRow(place.row, keys[i][registrar][:])
			if err != nil {
				return nil, fmt.Errorf("read the roll of %s: %w", Party{Registrar, registrar}, err)
			}
		}
	}
	return keys, nil
}

// judgeClaims begins to verify claims under the keys at their places. If a key cannot be read, it returns nil, and Err says why.
func (s *State) judgeClaims(keys *Keys, claims []*Claim, places [][]keyPlace) *begun {
	codeKeys, err := readKeys(places)
	if err != nil {
		s.unreadable.Store(&err)
		return nil
	}
	return keys.beginClaims(claims, codeKeys)
}

// Err says why a code key could once not be read. Check then left its claim unproved, or Apply refused it, through
// no fault of that claim. So whoever holds such a verdict against an entry must first see that Err is nil.
func (s *State) Err() error {
	err := s.unreadable.Load()
	if err == nil {
		return nil
	}
	return *err
}
