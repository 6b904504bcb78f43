package store

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A group holds those of 64 neighbouring members who have a term, a bit for each. A search takes them in one step,
// so however common its words are, it takes no more steps than a segment has groups.
type group struct {
	// In the index, number is a posting divided by groupSize. A seeker leaves out the term.
	number  uint64
	members uint64
}

const (
	groupSize      = 64
	everyone       = 1<<groupSize - 1
	groupsPerBlock = 1024
)

// groupBlocks encodes some sorted postings. Each group is the step from the last one's number, and then a byte.
// That is the place of its one member, or else groupSize, after which come the bits of them all.
func groupBlocks(postings []posting) (blocks []block) {
	for groups := range slices.Chunk(grouped(postings), groupsPerBlock) {
		data := make([]byte, 0, 4*len(groups))
		var last uint64
		for _, g := range groups {
			data = binary.AppendUvarint(data, g.number-last)
			last = g.number
			if bits.OnesCount64(g.members) == 1 {
				data = append(data, byte(bits.TrailingZeros64(g.members)))
			} else {
				data = binary.LittleEndian.AppendUint64(append(data, groupSize), g.members)
			}
		}
		blocks = append(blocks, block{int64(last), data})
	}
	return blocks
}

func grouped(postings []posting) []group {
	groups := make([]group, 0, len(postings))
	for _, p := range postings {
		number := uint64(p) / groupSize
		if len(groups) == 0 || groups[len(groups)-1].number != number {
			groups = append(groups, group{number: number})
		}
		groups[len(groups)-1].members |= 1 << (p % groupSize)
	}
	return groups
}

// nextGroup reads the group after the one with the number last. It has no members if the data is damaged.
func nextGroup(last uint64, data []byte) (g group, rest []byte) {
	step, size := binary.Uvarint(data)
	if size <= 0 || size == len(data) {
		return group{}, nil
	}
	place := data[size]
	rest = data[size+1:]
	if place < groupSize {
		return group{last + step, 1 << place}, rest
	}
	if len(rest) < 8 {
		return group{}, nil
	}
	return group{last + step, binary.LittleEndian.Uint64(rest)}, rest[8:]
}
