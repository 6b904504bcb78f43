package relay

import (
	"container/heap"
	"math/bits"
)

const (
	// A chunk is rare while at most rareSuppliers peers have it. Those are usually the
	// mixer that made it and the next mixer in the chain.
	rareSuppliers = 2
	// maxPassed is how many chunks a search leaves to better peers before it gives up. Those
	// peers soon fetch them, and a later search then gets further.
	maxPassed = 64
)

// A queue is a heap of the wants that one peer may be asked for. The scheduler looks only at
// its top, so a pass costs the same however long the lists are.
type queue struct {
	// number is where in a want's places this queue notes that want's position.
	number int
	wants  []*want
}

func (q *queue) Len() int { return len(q.wants) }

func (q *queue) Less(i, j int) bool { return q.wants[i].rank < q.wants[j].rank }

func (q *queue) Swap(i, j int) {
	q.wants[i], q.wants[j] = q.wants[j], q.wants[i]
	q.wants[i].places[q.number] = i + 1
	q.wants[j].places[q.number] = j + 1
}

func (q *queue) Push(item any) {
	w := item.(*want)
	q.wants = append(q.wants, w)
	w.places[q.number] = len(q.wants)
}

func (q *queue) Pop() any {
	last := len(q.wants) - 1
	w := q.wants[last]
	q.wants[last] = nil
	q.wants = q.wants[:last]
	w.places[q.number] = 0
	return w
}

// update puts a want at the place that its rank gives it, or takes it out.
func (q *queue) update(w *want, belongs bool) {
	switch place := w.places[q.number]; {
	case belongs && place == 0:
		heap.Push(q, w)
	case belongs:
		heap.Fix(q, place-1)
	case place != 0:
		heap.Remove(q, place-1)
	}
}

// A fit says whether a peer should now be asked for a chunk.
type fit int

const (
	unfit fit = iota
	leftToOthers
	suited
)

// first returns the suited want of the lowest rank, if that is below best's. Otherwise it returns best, which may be nil.
func (q *queue) first(best *want, judge func(*want) fit) *want {
	passed := 0
	for pending := []int{0}; len(pending) > 0 && passed < maxPassed; pending = pending[1:] {
		i := pending[0]
		if i >= len(q.wants) || best != nil && best.rank <= q.wants[i].rank {
			continue
		}
		switch judge(q.wants[i]) {
		case suited:
			best = q.wants[i]
		case leftToOthers:
			passed++
			fallthrough
		case unfit:
			pending = append(pending, 2*i+1, 2*i+2)
		}
	}
	return best
}

// requeue must follow each change to a want's callers, suppliers or received bytes. The caller holds s.mu.
func (s *Swarm) requeue(w *want) {
	open := s.wants[w.hash] == w
	w.rank = w.rankNow()
	for _, p := range s.peers {
		p.queue.update(w, open && (w.suppliers|w.named)&p.bit != 0)
	}
	s.anywhere.update(w, open && w.needed > 0 && w.named == 0)
}

// rankNow gives the order that schedule describes. The lowest rank is fetched first.
func (w *want) rankNow() uint64 {
	const unbegun, common, hinted, class = 1 << 40, 1 << 41, 1 << 42, 1 << 43
	rank := class * uint64(w.priority())
	if w.needed == 0 {
		rank |= hinted
	}
	if w.from == 0 && w.apart == nil {
		rank |= unbegun
	}
	if w.callers[First] == 0 && w.suppliers != 0 && bits.OnesCount64(uint64(w.suppliers)) <= rareSuppliers {
		return rank | uint64(w.lot)
	}
	return rank | common | uint64(w.order)
}
