package count

import (
	"iter"
	"slices"

	"hustings/internal/util/parallel"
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
	marks  []uint16 // rankings, each ended by 0
	copies []uint32 // how many papers carry each ranking
	weight int      // the votes that each of those papers carries
}

// rankings yields where each ranking starts, and the votes that carry it.
func (b bundle) rankings() iter.Seq2[uint32, uint32] {
	return func(yield func(uint32, uint32) bool) {
		start := 0
		for _, copies := range b.copies {
			if !yield(uint32(start), copies*uint32(b.weight)) {
				return
			}
			start += slices.Index(b.marks[start:], 0) + 1
		}
	}
}

// Len is the number of papers.
func (p *Papers) Len() int { return p.total }

// All yields each ranking with the number of votes that carry it. A ranking
// may come more than once, and its slice is reused.
func (p *Papers) All() iter.Seq2[[]int, int] {
	return func(yield func([]int, int) bool) {
		var ranking []int
		for _, b := range p.bundles {
			copies := b.copies
			for _, mark := range b.marks {
				if mark != 0 {
					ranking = append(ranking, int(mark))
					continue
				}
				if !yield(ranking, int(copies[0])*b.weight) {
					return
				}
				ranking = ranking[:0]
				copies = copies[1:]
			}
		}
	}
}

// open returns the bundle that new papers go to.
func (p *Papers) open() *bundle {
	if n := len(p.bundles); n == 0 || len(p.bundles[n-1].marks) >= bundleSize {
		p.bundles = append(p.bundles, bundle{weight: 1})
	}
	return &p.bundles[len(p.bundles)-1]
}

// Add stores up to MaxBallots papers with a ranking that is valid and not blank.
func (p *Papers) Add(ranking []int, copies int) {
	b := p.open()
	for _, candidate := range ranking {
		b.marks = append(b.marks, uint16(candidate))
	}
	b.marks = append(b.marks, 0)
	b.copies = append(b.copies, uint32(copies))
	p.total += copies
}

// merge copies the papers of other.
func (p *Papers) merge(other *Papers) {
	for _, from := range other.bundles {
		b := p.open()
		b.marks = append(b.marks, from.marks...)
		b.copies = append(b.copies, from.copies...)
	}
	p.total += other.total
}

// share takes in the papers of other at a weight, without copying them. Nothing may be
// added to either afterwards.
func (p *Papers) share(other *Papers, weight int) {
	for _, b := range other.bundles {
		b.weight = weight
		p.bundles = append(p.bundles, b)
	}
	p.total += other.total
}

// ranking returns the number of papers that rank at least one of the candidates for
// whom standing is true.
func (p *Papers) ranking(standing []bool) (papers int) {
	if !slices.Contains(standing[1:], false) {
		return p.total
	}
	for _, b := range p.bundles {
		copies, found := b.copies, false
		for _, mark := range b.marks {
			found = found || standing[mark]
			if mark == 0 {
				if found {
					papers += int(copies[0])
				}
				copies = copies[1:]
				found = false
			}
		}
	}
	return papers
}

// preferredTo marks the options that some paper ranks without having ranked the last option before them.
func (p *Papers) preferredTo(last int) []bool {
	preferred := make([]bool, last)
	for ranking := range p.All() {
		for _, option := range ranking {
			if option == last {
				break
			}
			preferred[option] = true
		}
	}
	return preferred
}

// rewrite returns new papers, with each ranking as edit leaves it. A ranking that it empties is dropped.
// It is called from all cores, and may change its argument.
func (p *Papers) rewrite(edit func(ranking []int) []int) *Papers {
	parts := make([]Papers, len(p.bundles))
	parallel.Do(len(parts), 1, func(i, _ int) {
		b := p.bundles[i]
		b.weight = 1
		for ranking, copies := range (&Papers{bundles: []bundle{b}}).All() {
			edited := edit(ranking)
			if len(edited) > 0 {
				parts[i].Add(edited, copies)
			}
		}
	})
	all := new(Papers)
	for i := range parts {
		all.share(&parts[i], p.bundles[i].weight)
	}
	return all
}

// withCopies returns papers on which the last option stands for a run of n options, from its own number up.
func (p *Papers) withCopies(option, n int) *Papers {
	if n == 1 {
		return p
	}
	var run []int
	for i := range n {
		run = append(run, option+i)
	}
	return p.rewrite(func(ranking []int) []int {
		at := slices.Index(ranking, option)
		if at < 0 {
			return ranking
		}
		return slices.Replace(ranking, at, at+1, run...)
	})
}
