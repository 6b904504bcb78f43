package shuffle

import (
	"context"
	"errors"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
	"hustings/internal/util/parallel"
)

// SliceStatement says that some slices hold the plaintexts of a list. The chunks
// of the plaintexts are dealt out like cards: with three slices, the first holds
// chunks 0, 3, 6 and so on.
type SliceStatement struct {
	// Count is the number of ciphertexts.
	Count int
	// List is the digest of the ciphertexts, and Slices holds each slice's digest.
	List   [32]byte
	Slices [][32]byte
}

// SliceRows returns how many of count plaintexts, of rowSize bytes each, lie in
// slice i of n.
func SliceRows(count, rowSize, i, n int) (rows int) {
	per := chunkRows(rowSize)
	for lo := i * per; lo < count; lo += n * per {
		rows += min(per, count-lo)
	}
	return rows
}

// Plaintexts returns one chunk of the plaintexts of a list of count ciphertexts,
// given that chunk of every mixer's shares. It proves nothing, and gives a
// *CheckError only if some shares are malformed.
func (p *Params) Plaintexts(ctx context.Context, list List, count, chunk int, shares [][]byte) ([]byte, error) {
	in, err := p.ciphertexts(list, count, "D2", "list of ciphertexts")
	if err != nil {
		return nil, err
	}
	size := p.ShareSize()
	first := chunk * chunkRows(size)
	rows, err := in.span(ctx, first, min(first+chunkRows(size), count))
	if err != nil {
		return nil, err
	}
	n := min(chunkRows(size), count-first)
	if i := slices.IndexFunc(shares, func(s []byte) bool { return len(s) != n*size }); i >= 0 {
		return nil, &CheckError{Index: i, Check: "D3", Reason: "a chunk of the shares has the wrong length"}
	}
	plaintexts := make([]byte, n*size)
	return plaintexts, parallel.Ranges(n, ceilDiv(pointBlock, p.width()), func(lo, hi int) error {
		messages, share := p.g.NewPoints((hi-lo)*p.width()), p.g.NewPoints((hi-lo)*p.width())
		if err := rows.part(lo, hi).decode(p.g, messages, 1, 1, p.width()); err != nil {
			return err
		}
		for i, s := range shares {
			if p.g.Decode(share, s[lo*size:hi*size]) != nil {
				return &CheckError{Index: i, Check: "D3", Reason: "a share is no valid element"}
			}
			p.g.Sub(messages, messages, share)
		}
		p.g.Encode(plaintexts[lo*size:hi*size], messages)
		return nil
	})
}

// sliceWeights hashes the list and every plaintext, so wrong plaintexts cannot be
// chosen to cancel.
func (p *Params) sliceWeights(s SliceStatement) *[64]byte {
	t := transcript.New("hustings/slices/1", p.election)
	t.AppendUint64("count", uint64(s.Count))
	t.Append("list", s.List[:])
	for _, digest := range s.Slices {
		t.Append("slice", digest[:])
	}
	return new(t.Digest("weights"))
}

// FoldBases returns R, the weighted sum of the ciphertexts' first elements. A mixer
// that vouches for slices publishes its shares of R. It must work R out itself,
// since it would otherwise decrypt whatever it was handed.
func (p *Params) FoldBases(ctx context.Context, s SliceStatement, list List, work Work) (group.Element, error) {
	sums, err := p.fold(work.start(ctx), s, list, nil)
	if err != nil {
		return group.Element{}, err
	}
	return sums[0], nil
}

// FoldSlices returns R as FoldBases does, and the plaintext that the ciphertext
// (R, O, …, O) has exactly when the slices are right. A *CheckError names the
// first slice that is malformed.
func (p *Params) FoldSlices(ctx context.Context, s SliceStatement, list List, parts []List, work Work) (base group.Element, plaintext []byte, err error) {
	readers := make([]*reader, len(parts))
	for i, part := range parts {
		if readers[i], err = newReader(part, SliceRows(s.Count, p.ShareSize(), i, len(parts)), p.ShareSize(), "D7", "slice"); err != nil {
			return base, nil, &CheckError{Index: i, Check: "D7", Reason: "the slice has the wrong length"}
		}
	}
	plaintexts := &reader{list: dealt(parts), count: s.Count, rowSize: p.ShareSize(), check: "D7", name: "plaintexts"}
	sums, err := p.fold(work.start(ctx), s, list, plaintexts)
	if err != nil {
		return base, nil, firstWrong(err, len(parts), func(i int) error { return p.decodeAll(ctx, readers[i]) })
	}
	return sums[0], group.Join(sums[1:]), nil
}

// dealt is the list whose chunks were dealt out to slices.
type dealt []List

func (d dealt) Size() (size int64) {
	for _, part := range d {
		size += part.Size()
	}
	return size
}

func (d dealt) Chunk(ctx context.Context, i int) ([]byte, error) {
	return d[i%len(d)].Chunk(ctx, i/len(d))
}

func (d dealt) Roots(ctx context.Context, i int) []byte {
	if part, ok := d[i%len(d)].(Rooted); ok {
		return part.Roots(ctx, i/len(d))
	}
	return nil
}

// fold returns the weighted sum of the list's first elements and then, unless
// plaintexts is nil, that of M − Q for each other element Q and its plaintext M.
func (p *Params) fold(j *job, s SliceStatement, list List, plaintexts *reader) ([]group.Element, error) {
	in, err := p.ciphertexts(list, s.Count, "D2", "list of ciphertexts")
	if err != nil {
		return nil, errors.New(err.Error()) // The list comes from a verified shuffle, so this is no verdict.
	}
	seed, per, sums := p.sliceWeights(s), in.blockRows(), make([]group.Element, 1)
	if plaintexts != nil {
		sums = make([]group.Element, 1+p.width())
	}
	blocks := ceilDiv(s.Count, per)
	parts := make([]group.Element, len(sums)*blocks)
	err = j.each(1, blocks, func(block int) error {
		lo, hi := block*per, min((block+1)*per, s.Count)
		rows, err := in.span(j.ctx, lo, hi)
		var claimed span
		if err == nil && plaintexts != nil {
			claimed, err = plaintexts.span(j.ctx, lo, hi)
		}
		if err != nil {
			return err
		}
		weights, points, messages := shortWeights(seed, lo, hi), p.g.NewPoints(hi-lo), p.g.NewPoints(min(len(sums)-1, 1)*(hi-lo))
		for c := range sums {
			if err := rows.component(p.g, points, c); err != nil {
				return errors.New(err.Error())
			}
			if c > 0 {
				if err := claimed.component(p.g, messages, c-1); err != nil {
					return err
				}
				p.g.Sub(points, messages, points)
			}
			parts[c*blocks+block] = multiMul(p.g, weights, points)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for c := range sums {
		sums[c] = sum(p.g, parts[c*blocks:(c+1)*blocks]...)
	}
	j.finish()
	return sums, nil
}

// decodeAll fails unless every element of a list of plaintexts is valid.
func (p *Params) decodeAll(ctx context.Context, r *reader) error {
	return parallel.Ranges(r.count, chunkRows(r.rowSize), func(lo, hi int) error {
		rows, err := r.span(ctx, lo, hi)
		if err != nil {
			return err
		}
		return rows.decode(p.g, p.g.NewPoints((hi-lo)*p.width()), 1, 0, p.width())
	})
}
