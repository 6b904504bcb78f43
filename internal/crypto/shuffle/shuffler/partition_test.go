package shuffler

import (
	"slices"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/vectortest"
)

func partitionOf(counts ...int) *shuffle.Partition {
	parts := make([]shuffle.Part, len(counts))
	for box, count := range counts {
		parts[box] = shuffle.Part{Box: box, Count: count}
	}
	return shuffle.NewPartition(parts)
}

// mixBoxes shuffles several boxes as one list, and then exchanges the places of rows i and j.
// A liar gives each output the label of its source.
func (p *poll) mixBoxes(partition *shuffle.Partition, i, j int, liar bool) mixed {
	s := p.shuffler(0).Within(partition)
	order := s.places(p.count)
	order[i], order[j] = order[j], order[i]
	output := must(s.Shuffle(p.t.Context(), p.list(p.ballots), p.count, lists.Work{}))
	m := p.statement(0, p.DefaultRows(p.count), p.ballots, output)
	m.Partition = partition
	pr := must(s.newProver(lists.Work{}.Start(p.t.Context()), m.Statement, p.list(output)))
	if liar {
		pr.label = func(at int) int { return partition.Label(int(pr.source[at])) }
	}
	for round := range pr.proof.Rounds {
		must(0, pr.play(round))
	}
	pr.respond()
	m.proof = pr.proof.Encode()
	return m
}

func TestNoRowLeavesItsBox(t *testing.T) {
	counts := []int{3, 0, 1, 8, 2}
	p, partition := newColumnPoll(t, group.Ristretto255(), 14, 2), partitionOf(counts...)
	opened, size, start := must(p.open(p.mixBoxes(partition, 0, 0, false).output)), p.ShareSize(), 0
	for box, count := range counts {
		end := start + count*size
		if !slices.Equal(sortedRows(opened[start:end], size), sortedRows(p.plaintexts[start:end], size)) {
			t.Errorf("box %d has other votes", box)
		}
		start = end
	}
	for i := range p.count {
		for j := range i + 1 {
			truthful, lying := []string{"ok"}, []string{"ok"}
			if partition.Label(i) != partition.Label(j) {
				truthful, lying = []string{"S13"}, []string{"S5", "S6"}
			}
			for liar, want := range map[bool][]string{false: truthful, true: lying} {
				if got := verdict(p.verify(p.mixBoxes(partition, i, j, liar))); !slices.Contains(want, got) {
					t.Errorf("exchanging rows %d and %d, with lying labels %v, gave %s, not %s", i, j, liar, got, want)
				}
			}
		}
	}
}

func TestAProofHoldsForOnePartition(t *testing.T) {
	p := newColumnPoll(t, group.Ristretto255(), 12, 1)
	m := p.mixBoxes(partitionOf(5, 7), 0, 0, false)
	renamed := shuffle.NewPartition([]shuffle.Part{{Box: 0, Count: 5}, {Box: 2, Count: 7}})
	for _, m.Partition = range []*shuffle.Partition{nil, partitionOf(12), partitionOf(6, 6), partitionOf(5, 7, 0), renamed} {
		if p.verify(m) == nil {
			t.Errorf("the proof passed for the partition %x", m.Partition.Digest())
		}
		if _, err := p.shuffler(0).Within(partitionOf(5, 7)).Prove(t.Context(), m.Statement, p.list(m.output), lists.Work{}); err == nil {
			t.Errorf("the seed made a proof for the partition %x", m.Partition.Digest())
		}
	}
}

// A fork could show a mixer the same rows in other boxes. Rows that two outputs shared would trace the permutation.
func TestTwoPartitionsOfOneInputShareNoRow(t *testing.T) {
	p := newColumnPoll(t, group.Ristretto255(), 20, 1)
	one := sortedRows(p.mixBoxes(partitionOf(20), 0, 0, false).output, p.RowSize())
	for _, row := range sortedRows(p.mixBoxes(partitionOf(1, 19), 0, 0, false).output, p.RowSize()) {
		if slices.Contains(one, row) {
			t.Fatal("both outputs hold one row")
		}
	}
}

func TestPartitionVectors(t *testing.T) {
	counts := []int{3, 0, 1, 5}
	p, partition := newBandedPoll(t, group.Ristretto255(), 9, 1), partitionOf(counts...)
	var cases []object
	for _, c := range []struct {
		name, want string
		j          int
		liar       bool
	}{{"rows stay in their boxes", "ok", 0, false}, {"two rows change boxes", "S13", 8, false}, {"two rows take their labels along", "S5", 8, true}} {
		m := p.mixBoxes(partition, 0, c.j, c.liar)
		if got := verdict(p.verify(m)); got != c.want {
			t.Errorf("%s: %s", c.name, got)
		}
		vector, parts := p.vectorOf(m), []object{}
		for box, count := range counts {
			parts = append(parts, object{"box": box, "count": count})
		}
		vector["name"], vector["verdict"], vector["parts"] = c.name, c.want, parts
		cases = append(cases, vector)
	}
	vectortest.Pin(t, vectorFolder+"v7/shuffle.json", object{"election": hex(p.Election[:]), "cases": cases})
}
