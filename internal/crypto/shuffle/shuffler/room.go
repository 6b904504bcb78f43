package shuffler

import (
	"hustings/internal/crypto/group"
	"hustings/internal/util/pages"
	"hustings/internal/util/parallel"
)

// leastRoom is the shortest list for which room is worth making ahead.
const leastRoom = 1 << 17

// room is the memory that a shuffle will fill. The first touch of each page costs more than
// the arithmetic on it, above all on a virtual machine, so that is done before the input comes.
type room struct {
	// rows is how many rows it has space for, and touched how many of those are in memory.
	rows, touched int
	output        []byte
	// The points may be nil. Until the shuffle, those of the output hold the factors.
	inputPoints, outputPoints []group.Points
}

// MakeRoom gets ready the memory for a list of count rows, which may grow to most. Call it
// before Precompute, and never beside it or a shuffle. A Shuffler that will Anticipate its
// input needs no room for points.
func (s *Shuffler) MakeRoom(count, most int, points bool) {
	const block = 1 << 15
	r := &s.room
	if r.rows == 0 {
		// The collector counts even untouched memory, so room that is mostly empty has a cost.
		if count < leastRoom || 4*count < most || most*(s.Width()+1) > maxPrecomputed {
			return
		}
		r.rows, r.output = most, pages.Make[byte](most*s.RowSize())
		for _, list := range []*[]group.Points{&r.outputPoints, &r.inputPoints} {
			if points && s.Reserve(most) {
				*list = s.NewComponents(most)
			}
		}
	}
	first := r.touched
	r.touched = max(first, min(count, r.rows))
	parallel.Do(r.touched-first, block, func(lo, hi int) {
		lo, hi = first+lo, first+hi
		clear(r.output[lo*s.RowSize() : hi*s.RowSize()])
		for _, points := range append(within(r.inputPoints, lo, hi), within(r.outputPoints, lo, hi)...) {
			points.Clear()
		}
	})
}

// within returns rows lo to hi-1 of some components, or nil if they end sooner.
func within(components []group.Points, lo, hi int) (part []group.Points) {
	for _, points := range components {
		if points.Len() < hi {
			return nil
		}
		part = append(part, points.Slice(lo, hi))
	}
	return part
}
