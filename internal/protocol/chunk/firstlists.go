package chunk

import "hustings/internal/protocol/election"

// FirstLists makes each stack's first list from the ballots, as they come. A box that is large enough to be mixed
// by itself is stored as it fills. The others wait in memory for the close, which fixes their places.
type FirstLists struct {
	e       *election.Election
	writers []*Writer // by box
}

// NewFirstLists returns the lists of a poll without ballots.
func NewFirstLists(sink Sink, e *election.Election) *FirstLists {
	f := &FirstLists{e: e, writers: make([]*Writer, len(e.Boxes))}
	for i, box := range e.Boxes {
		f.writers[i] = NewWriterLike(sink, e.List(box, 0, election.Hash{}))
	}
	return f
}

// Add takes a ballot's ciphertexts.
func (f *FirstLists) Add(class *election.Class, ciphertext []byte) error {
	for box, row := range class.Rows(ciphertext) {
		if _, err := f.writers[box.Index].Write(row); err != nil {
			return err
		}
	}
	return nil
}

// Stored names the chunks of a stack's list that are stored so far.
func (f *FirstLists) Stored(stack *election.Stack) []election.Hash {
	return f.writers[stack.Index].Hashes()
}

// Finish stores the rest of a stack's list, and returns its name.
func (f *FirstLists) Finish(stack *election.Stack) (election.Blob, error) {
	list := f.writers[stack.Index]
	for _, part := range stack.Parts[1:] {
		box := f.writers[part.Box]
		if len(box.hashes) > 0 {
			panic("chunk: a box with a whole block of rows shares a stack") // A block has election.LeastApart rows.
		}
		if _, err := list.Write(box.pending); err != nil {
			return election.Blob{}, err
		}
		box.pending = nil
	}
	return list.Finish()
}
