package export

import (
	"context"
	"os"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/relay"
	"hustings/internal/util/parallel"
)

// copyChunks leaves in the export exactly the chunks that the log names.
func (x *exporter) copyChunks(ctx context.Context) error {
	store, err := chunk.OpenStore(x.dir)
	if err != nil {
		return err
	}
	c := copier{from: x.from, dir: chunk.Folder(x.dir), store: store, swarm: relay.NewSwarm(store, x.from.Servers)}
	g, running := errgroup.WithContext(ctx)
	running, stop := context.WithCancel(running)
	g.Go(func() error { return c.swarm.Run(running) })
	g.Go(func() error {
		defer stop()
		return c.copy(running, x.named)
	})
	return g.Wait()
}

// A copier is the chunk.Source that puts each chunk that it returns into the export.
type copier struct {
	from  Source
	dir   chunk.Folder
	store *chunk.Store
	swarm *relay.Swarm
}

func (c copier) copy(ctx context.Context, blobs []election.Blob) error {
	hashes, err := chunk.Named(ctx, c, blobs)
	if err != nil {
		return err
	}
	named := map[election.Hash]bool{}
	for _, h := range hashes {
		named[h] = true
	}
	if len(c.from.Folders) == 0 {
		c.swarm.Want(ctx, hashes...)
	}
	err = parallel.Ranges(len(hashes), 1, func(i, _ int) error {
		_, err := c.Get(ctx, hashes[i])
		return err
	})
	if err != nil {
		return err
	}
	return c.store.Prune(func(h election.Hash) bool { return named[h] })
}

func (c copier) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	data, err := c.store.Get(ctx, h)
	for _, folder := range c.from.Folders {
		if err == nil {
			break
		}
		if data, err = chunk.Folder(folder).Get(ctx, h); err == nil && os.Link(chunk.Folder(folder).Path(h), c.dir.Path(h)) != nil {
			_, err = c.store.Put(data)
		}
	}
	if err != nil && len(c.from.Servers) > 0 {
		return c.swarm.Limit(standstill).Get(ctx, h)
	}
	return data, err
}
