package registrar

import (
	"context"

	"hustings/internal/util/wait"
)

// Index reads the board, and prepares the book for Search. The first time, it calls begin
// and takes a while.
func (b *Book) Index(ctx context.Context, begin func()) error {
	if err := b.Sync(ctx); err != nil {
		return err
	}
	return b.DB.Index(begin)
}

// keepIndex adds to any index the members whom other commands change, until ctx ends, so that no clerk waits for that.
func (b *Book) keepIndex(ctx context.Context) {
	for wait.Sleep(ctx, followEvery) {
		if err := b.DB.UpdateIndex(); err != nil {
			b.WarnOf(err) // The next search tries again.
			return
		}
	}
}
