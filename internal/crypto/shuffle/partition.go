package shuffle

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/vec"
)

// A Part is the run of a list's rows that belongs to one box.
type Part struct{ Box, Count int }

// A Partition says which boxes lie end to end in a list. Boxes of one width share their key, so one proof can
// cover them all. A position's label is the number of its part, from 0, and its factor in the product argument
// gains y² times that label. The products are then equal only if no row leaves its box.
//
// A nil Partition is that of a version in which each list holds one box.
type Partition struct {
	starts []int // the first position of each part but the first
	digest [32]byte
}

// NewPartition returns the partition of a list that holds these parts in turn. The padding joins the last.
func NewPartition(parts []Part) *Partition {
	p, start := new(Partition), 0
	encoded := binary.BigEndian.AppendUint16([]byte("hustings/partition/7"), uint16(len(parts)))
	for i, part := range parts {
		if i > 0 {
			p.starts = append(p.starts, start)
		}
		start += part.Count
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(part.Box))
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(part.Count))
	}
	p.digest = sha256.Sum256(encoded)
	return p
}

// Digest hashes the number of parts, and each one's box and count. It is empty for a nil partition.
func (p *Partition) Digest() []byte {
	if p == nil {
		return nil
	}
	return p.digest[:]
}

// Divided reports whether there are several parts. If not, every label is 0.
func (p *Partition) Divided() bool { return p != nil && len(p.starts) > 0 }

// Label returns the label of a position in a divided list.
func (p *Partition) Label(position int) int {
	label, _ := slices.BinarySearch(p.starts, position+1)
	return label
}

// Confine turns a uniform permutation into one that moves no row out of its part, and is uniform within each.
func (p *Partition) Confine(order []uint32) []uint32 {
	if !p.Divided() {
		return order
	}
	next, confined := append([]int{0}, p.starts...), make([]uint32, len(order))
	for _, row := range order {
		label := p.Label(int(row))
		confined[row] = uint32(next[label])
		next[label]++
	}
	return confined
}

// addLabels adds to each sums[j] the labels of column j, each times the weight of its row.
func (p *Partition) addLabels(sums, rows vector) {
	m, all := len(rows), group.Scalar{}
	for _, weight := range rows {
		all = vec.Add(all, weight)
	}
	for j := range sums {
		if first := p.Label(j * m); first == p.Label(j*m+m-1) {
			sums[j] = vec.Add(sums[j], vec.Mul(all, vec.Signed(first)))
			continue
		}
		for i, weight := range rows {
			sums[j] = vec.Add(sums[j], vec.Mul(weight, vec.Signed(p.Label(j*m+i))))
		}
	}
}
