package paper

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// A Batch sorts opened papers into piles. It keeps neither their order, nor which marks in different contests were on one paper.
type Batch struct {
	// Missing is the number of marked envelopes that are known to have no paper in it.
	Missing int

	e     *election.Election
	piles map[pileKey]election.Pile
	// numbers holds those of the papers that came from CSV files, and files the digest of each BLT file with its contest and box.
	numbers map[string]bool
	files   map[pileKey]bool
	// hasBLT holds each box and contest that has papers from a BLT file.
	hasBLT map[[2]int]bool
}

type pileKey struct {
	box, contest int
	bytes        string
}

// NewBatch returns an empty batch.
func NewBatch(e *election.Election) *Batch {
	return &Batch{e: e, piles: map[pileKey]election.Pile{}, numbers: map[string]bool{}, files: map[pileKey]bool{}, hasBLT: map[[2]int]bool{}}
}

// boxOf returns the index of the box in which a class votes in a contest, or -1.
func boxOf(class *election.Class, contest int) int {
	for _, box := range class.Boxes {
		if slices.Contains(box.Contests, contest) {
			return box.Index
		}
	}
	return -1
}

// add takes papers whose options have passed CheckPile.
func (b *Batch) add(box, contest int, options []int, copies int) {
	var encoded []byte
	for _, option := range options {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(option))
	}
	key := pileKey{box, contest, string(encoded)}
	pile, found := b.piles[key]
	if !found {
		pile = election.Pile{Box: box, Pile: count.Pile{Question: contest, Options: slices.Clone(options)}}
	}
	// The record refuses so many, and the limit keeps the number within its field.
	pile.Copies = min(pile.Copies+copies, count.MaxBallots+1)
	if pile.Copies > 0 {
		b.piles[key] = pile
	}
}

// checkBLT refuses papers that a CSV file has too. A BLT file numbers none, but no contest can have more than the rows for the box's others.
func (b *Batch) checkBLT() error {
	papers := map[[2]int]int{}
	rows := make([]int, len(b.e.Boxes))
	for key, pile := range b.piles {
		at := [2]int{key.box, key.contest}
		papers[at] += pile.Copies
		if !b.hasBLT[at] {
			rows[key.box] = max(rows[key.box], papers[at])
		}
	}
	for _, box := range b.e.Boxes {
		for _, contest := range box.Contests {
			if n, most := papers[[2]int{box.Index, contest}], rows[box.Index]; most > 0 && n > most {
				return fmt.Errorf("box %d has %d numbered papers, but the files have %d for %s: see that none is given twice, as in a BLT file and a CSV column",
					box.Index+1, most, n, b.e.Contests[contest].ID)
			}
		}
	}
	return nil
}

// Piles returns them in the record's order.
func (b *Batch) Piles() []election.Pile {
	return slices.SortedFunc(maps.Values(b.piles), election.ComparePiles)
}
