package wait

import (
	"cmp"
	"container/heap"
	"time"
)

// A Line holds goroutines in the order in which they began to wait, which may have been elsewhere. It has no
// lock of its own: the one that guards what they wait for guards it too. The zero value is ready.
type Line struct {
	places places
	joined int
}

// A Place is one in a Line.
type Place struct {
	Since time.Time
	// Called is closed when its turn has come.
	Called chan struct{}

	// number settles ties. index is in the heap, or -1.
	number, index int
}

// Join adds one who has waited since some time.
func (l *Line) Join(since time.Time) *Place {
	l.joined++
	p := &Place{Since: since, Called: make(chan struct{}), number: l.joined}
	heap.Push(&l.places, p)
	return p
}

// Leave gives a place up. It reports false if that has already been called.
func (l *Line) Leave(p *Place) bool {
	if p.index < 0 {
		return false
	}
	heap.Remove(&l.places, p.index)
	return true
}

// Call calls the first in a line that is not empty.
func (l *Line) Call() {
	close(heap.Pop(&l.places).(*Place).Called)
}

// First returns the place that is called next, or nil.
func (l *Line) First() *Place {
	if len(l.places) == 0 {
		return nil
	}
	return l.places[0]
}

// Len returns how many wait.
func (l *Line) Len() int { return len(l.places) }

// places implements heap.Interface.
type places []*Place

func (h *places) Len() int { return len(*h) }

func (h *places) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return cmp.Or(a.Since.Compare(b.Since), a.number-b.number) < 0
}

func (h *places) Swap(i, j int) {
	s := *h
	s[i], s[j] = s[j], s[i]
	s[i].index = i
	s[j].index = j
}

func (h *places) Push(x any) {
	p := x.(*Place)
	p.index = len(*h)
	*h = append(*h, p)
}

func (h *places) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	p.index = -1
	(*h)[last] = nil
	*h = (*h)[:last]
	return p
}
