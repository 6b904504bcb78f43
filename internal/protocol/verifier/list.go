package verifier

import (
	"context"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// OpenList presents a blob as the list that package shuffle reads. A source that
// fetches starts on the whole blob, and goes on until ctx ends.
func (m *Mix) OpenList(ctx context.Context, src chunk.Source, b election.Blob) (lists.List, error) {
	r, err := chunk.Open(ctx, src, b)
	if err != nil {
		return nil, err
	}
	return blobList{r, m}, nil
}

// KeepRoots takes the roots that decode a chunk of a list, from whoever made it. They may be nil.
func (m *Mix) KeepRoots(h election.Hash, roots []byte) {
	if m.roots != nil && roots != nil {
		m.roots.store(h, roots, rootsInMemory)
	}
}

type blobList struct {
	*chunk.Reader
	mix *Mix
}

// Roots implements lists.Rooted. A list of ciphertexts has several readers, so the first leaves its roots for the others.
func (l blobList) Roots(i int, chunk []byte) []byte {
	switch {
	case l.mix.roots == nil:
		return nil
	case l.Blob.RowSize == l.mix.Params.RowSize():
		return l.mix.roots.share(l.Hashes[i], chunk)
	}
	return l.mix.roots.of(l.Hashes[i])
}

func (l blobList) Size() int64 { return l.Blob.Size() }

// Chunk reports a chunk of the wrong size as a verdict, so that a check of
// several lists at once can say whose it is.
func (l blobList) Chunk(ctx context.Context, i int) ([]byte, error) {
	data, err := l.Reader.Chunk(ctx, i)
	if verdict := verdictOf(err); verdict != nil {
		return nil, verdict
	}
	return data, err
}

// pausedSource calls pause before each read, so that its owner can hold the reading
// back.
type pausedSource struct {
	chunk.Source
	pause func(context.Context) error
}

func (s pausedSource) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	if err := s.pause(ctx); err != nil {
		return nil, err
	}
	return s.Source.Get(ctx, h)
}
