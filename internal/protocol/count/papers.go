package count

import (
	"iter"
)

// bundleSize is the number of marks at which a bundle is full. A bundle is the
// unit of parallel work in an STV count.
const bundleSize = 1 << 18

// Papers holds the non-blank rankings of one contest, in two bytes a mark.
// The zero value is empty.
type Papers struct {
	bundles []bundle
	total   int
}

type bundle struct {
	marks   []uint16 // rankings, each ended by 0
	weights []uint32 // how many papers carry each ranking
}

// Len is the number of papers.
func (p *Papers) Len() int { return p.total }

// All yields each ranking with the number of papers that carry it. A ranking
// may come more than once, and its slice is reused.
func (p *Papers) All() iter.Seq2[[]int, int] {
	return func(yield func([]int, int) bool) {
		var ranking []int
		for _, b := range p.bundles {
			weights := b.weights
			for _, mark := range b.marks {
				if mark != 0 {
					ranking = append(ranking, int(mark))
					continue
				}
				if !yield(ranking, int(weights[0])) {
					return
				}
				ranking, weights = ranking[:0], weights[1:]
			}
		}
	}
}

// open returns the bundle that new papers go to.
func (p *Papers) open() *bundle {
	if n := len(p.bundles); n == 0 || len(p.bundles[n-1].marks) >= bundleSize {
		p.bundles = append(p.bundles, bundle{})
	}
	return &p.bundles[len(p.bundles)-1]
}

// add stores weight papers with a ranking that is valid and not blank.
func (p *Papers) add(ranking []int, weight int) {
	b := p.open()
	for _, candidate := range ranking {
		b.marks = append(b.marks, uint16(candidate))
	}
	b.marks = append(b.marks, 0)
	b.weights = append(b.weights, uint32(weight))
	p.total += weight
}

// merge copies the papers of other.
func (p *Papers) merge(other *Papers) {
	for _, from := range other.bundles {
		b := p.open()
		b.marks = append(b.marks, from.marks...)
		b.weights = append(b.weights, from.weights...)
	}
	p.total += other.total
}
