package count

import (
	"crypto/sha256"
	"slices"

	"hustings/internal/crypto/hashtree"
)

// FormInParts is the first version of a result whose digest is the root of a tree, so that one contest can be proved alone.
const FormInParts = 4

// Parts is a result of that form, cut up. Part 0 is the result without its contests, and each contest follows.
type Parts struct {
	texts [][]byte
	tree  *hashtree.Tree
}

// Parts cuts up the result.
func (r *Result) Parts() *Parts {
	p := &Parts{texts: make([][]byte, 1+len(r.Contests))}
	p.tree = hashtree.New(len(p.texts), func(i int) []byte {
		p.texts[i] = r.part(i)
		return p.texts[i]
	})
	return p
}

func (r *Result) part(index int) []byte {
	if index > 0 {
		text, _ := stringify(&r.Contests[index-1]) // Every field can be marshalled.
		return text
	}
	totals := *r
	totals.Contests = []ContestResult{}
	text, _ := totals.MarshalJSON()
	return text
}

func (r *Result) digestOfParts() [sha256.Size]byte {
	root := hashtree.New(1+len(r.Contests), r.part).Root
	return sha256.Sum256(slices.Concat([]byte("hustings/v7/result"), root[:]))
}

// Len is the number of parts.
func (p *Parts) Len() int { return len(p.texts) }

// Part returns the JSON of the part at an index, and the hashes that prove it, joined.
func (p *Parts) Part(index int) (text, path []byte) { return p.texts[index], p.tree.Path(index) }
