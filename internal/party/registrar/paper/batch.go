package paper

import (
	"encoding/binary"
	"maps"
	"slices"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// A Batch sorts opened papers into piles. It keeps neither their order, nor which marks in different contests were on one paper.
type Batch struct {
	Missing Missing
	// Ignored holds the headings of the columns that were not read.
	Ignored []string

	e     *election.Election
	piles map[pileKey]election.Pile
	// rows holds the content of each paper from a CSV file, by its number, and files the digest of each BLT file with its contest and box.
	rows  map[string]string
	files map[pileKey]bool
	// ofClass counts, for each class and contest, the papers that are known to be of that class.
	ofClass map[[2]int]int
}

type pileKey struct {
	box, contest int
	bytes        string
}

// NewBatch returns an empty batch.
func NewBatch(e *election.Election) *Batch {
	return &Batch{e: e, piles: map[pileKey]election.Pile{}, rows: map[string]string{}, files: map[pileKey]bool{}, ofClass: map[[2]int]int{}}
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

type sum struct{ papers, blank, spoiled int }

// sums counts the papers of each box and contest.
func (b *Batch) sums() map[[2]int]sum {
	sums := map[[2]int]sum{}
	for key, pile := range b.piles {
		at := [2]int{key.box, key.contest}
		s := sums[at]
		s.papers += pile.Copies
		if len(pile.Options) == 0 {
			s.blank += pile.Copies
		} else if count.IsSpoiled(pile.Options) {
			s.spoiled += pile.Copies
		}
		sums[at] = s
	}
	return sums
}

// Piles returns them in the record's order.
func (b *Batch) Piles() []election.Pile {
	return slices.SortedFunc(maps.Values(b.piles), election.ComparePiles)
}
