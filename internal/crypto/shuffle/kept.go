package shuffle

import (
	"bytes"
	"crypto/sha256"
	"runtime"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/util/parallel"
)

// maxKept bounds the decoded points that all of an election's boxes keep: 2 GiB.
const maxKept = 1 << 25

// A keptList is a list of ciphertexts that is kept in memory in decoded form. A reader
// uses it in place of a chunk only if the chunk has the same position and hash, so it
// can never be mistaken for another list.
type keptList struct {
	chunks     []fingerprint
	components []group.Points
	// source says where in components each row is. Nil means in order.
	source []uint32
}

// computed reports whether the chunks were made from the points, and not the other way
// round. A check must decode such a list, since a fault may have come between the two.
func (k *keptList) computed() bool { return k.source != nil }

// fingerprint names a chunk. Comparing its first element is enough to rule out most
// chunks of other lists without hashing them.
type fingerprint struct {
	first, hash [32]byte
}

func fingerprintOf(chunk []byte) fingerprint {
	return fingerprint{[32]byte(chunk), sha256.Sum256(chunk)}
}

func (k *keptList) holds(i int, chunk []byte) bool {
	return i < len(k.chunks) && bytes.HasPrefix(chunk, k.chunks[i].first[:]) &&
		k.chunks[i] == fingerprintOf(chunk)
}

// gather sets dst to element c of every step-th row, from row first on.
func (k *keptList) gather(g group.Group, dst group.Points, first, step, c int) {
	index := make([]uint32, dst.Len())
	for i := range index {
		index[i] = uint32(first + i*step)
		if k.source != nil {
			index[i] = k.source[index[i]]
		}
	}
	g.Gather(dst, k.components[c], index)
}

// reserve reports whether the budget has room for one more list of count
// ciphertexts, and takes that room until Release.
func (p *Params) reserve(count int) bool {
	points := count * (p.width() + 1)
	p.shared.keptMu.Lock()
	defer p.shared.keptMu.Unlock()
	if p.shared.keptPoints+points > maxKept {
		return false
	}
	p.shared.keptPoints += points
	p.keptPoints += points
	return true
}

func (p *Params) newKept(count int) *keptList {
	return &keptList{chunks: make([]fingerprint, ceilDiv(count, chunkRows(p.RowSize()))), components: p.newComponents(count)}
}

func (p *Params) newComponents(count int) []group.Points {
	components := make([]group.Points, p.width()+1)
	parallel.Do(len(components), 1, func(c, _ int) { components[c] = p.g.NewPoints(count) })
	return components
}

// keep lets readers use a finished list, which may be nil.
func (p *Params) keep(list *keptList) {
	p.shared.keptMu.Lock()
	defer p.shared.keptMu.Unlock()
	if list != nil {
		p.kept = append(p.kept, list)
	}
}

// Release frees the decoded input and output that Shuffle and Prove have kept for
// later proofs, checks and decryptions.
func (p *Params) Release() {
	p.shared.keptMu.Lock()
	freed := p.keptPoints
	p.shared.keptPoints -= freed
	p.kept, p.keptPoints = nil, 0
	p.shared.keptMu.Unlock()
	// A second shuffle would otherwise allocate its lists beside these, and double the peak.
	if freed > maxKept/8 {
		runtime.GC()
	}
}

// Kept reports whether the chunk with this SHA-256 is held in decoded form.
func (p *Params) Kept(chunkHash [32]byte) bool {
	p.shared.keptMu.Lock()
	defer p.shared.keptMu.Unlock()
	return slices.ContainsFunc(p.kept, func(list *keptList) bool {
		return slices.ContainsFunc(list.chunks, func(f fingerprint) bool { return f.hash == chunkHash })
	})
}

// ciphertexts returns a reader that takes what it can from the kept lists.
func (p *Params) ciphertexts(list List, count int, check, name string) (*reader, error) {
	r, err := newReader(list, count, p.RowSize(), check, name)
	if err != nil {
		return nil, err
	}
	p.shared.keptMu.Lock()
	defer p.shared.keptMu.Unlock()
	r.kept = p.kept
	return r, nil
}

// decodeAndKeep makes r read from a kept copy of its list, if there is room for one.
// A shuffle that went on from stored or anticipated rows has left none.
func (p *Params) decodeAndKeep(j *job, r *reader) error {
	per := chunkRows(r.rowSize)
	head, err := r.span(j.ctx, 0, min(per, r.count))
	if err != nil || r.count == 0 || head.pieces[0].kept != nil {
		return err
	}
	if !p.reserve(r.count) {
		return nil
	}
	list := p.newKept(r.count)
	err = j.each(0, len(list.chunks), func(i int) error {
		lo, hi := i*per, min((i+1)*per, r.count)
		rows, err := r.span(j.ctx, lo, hi)
		if err != nil {
			return err
		}
		for c, points := range list.components {
			if err := rows.component(p.g, points.Slice(lo, hi), c); err != nil {
				return err
			}
		}
		list.chunks[i] = fingerprintOf(rows.pieces[0].rows)
		return nil
	})
	if err == nil {
		p.keep(list)
		r.kept = []*keptList{list}
	}
	return err
}
