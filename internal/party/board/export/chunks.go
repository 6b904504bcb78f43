package export

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/relay"
	"hustings/internal/util/parallel"
)

// middleStandstill is how long the export waits for replicas that are not copying a middle list.
const middleStandstill = 15 * time.Second

// copyChunks leaves in the export exactly the chunks that the log names.
func (x *exporter) copyChunks(ctx context.Context) error {
	store, err := chunk.OpenStore(x.dir)
	if err != nil {
		return err
	}
	c := copier{from: x.from, dir: chunk.Folder(x.dir), store: store, swarm: relay.NewSwarm(store, x.from.Servers), standstill: standstill}
	g, running := errgroup.WithContext(ctx)
	running, stop := context.WithCancel(running)
	g.Go(func() error { return c.swarm.Run(running) })
	g.Go(func() error {
		defer stop()
		named, err := c.copy(running, x.named...)
		if err != nil {
			return err
		}
		if x.final {
			if named, err = c.copyMiddleLists(running, named, election.MiddleLists(x.notices)); err != nil {
				return err
			}
		}
		return store.Prune(named)
	})
	return g.Wait()
}

// A copier is the chunk.Source that puts each chunk that it returns into the export.
type copier struct {
	from       Source
	dir        chunk.Folder
	store      *chunk.Store
	swarm      *relay.Swarm
	standstill time.Duration
}

// copy returns the hashes of the blobs' chunks, once the export has them all.
func (c copier) copy(ctx context.Context, blobs ...election.Blob) ([]election.Hash, error) {
	hashes, err := chunk.Named(ctx, c, blobs)
	if err != nil {
		return nil, err
	}
	if len(c.from.Folders) == 0 {
		c.swarm.Want(ctx, hashes...)
	}
	return hashes, parallel.Ranges(len(hashes), 1, func(i, _ int) error {
		_, err := c.Get(ctx, hashes[i])
		return err
	})
}

// copyMiddleLists adds to named the chunks of each list that can be had whole.
func (c copier) copyMiddleLists(ctx context.Context, named []election.Hash, middle []election.Blob) ([]election.Hash, error) {
	c.standstill = middleStandstill
	copied, errs := parallel.Map(middle, func(list election.Blob) ([]election.Hash, error) { return c.copy(ctx, list) })
	for i, err := range errs {
		if err == nil {
			named = append(named, copied[i]...)
		} else if !errors.Is(err, chunk.ErrMissing) && !errors.Is(err, relay.ErrUnsupplied) {
			return nil, err
		}
	}
	return named, nil
}

func (c copier) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	data, err := c.store.Get(ctx, h)
	for _, folder := range c.from.Folders {
		if err == nil {
			break
		}
		if data, err = chunk.Folder(folder).Get(ctx, h); err == nil && !linkPublic(chunk.Folder(folder).Path(h), c.dir.Path(h)) {
			_, err = c.store.Put(data)
		}
	}
	if err != nil && len(c.from.Servers) > 0 {
		return c.swarm.Limit(c.standstill).Get(ctx, h)
	}
	return data, err
}

// linkPublic reports whether it has made a hard link. It makes none to a file that a web server could not read, since a link keeps the mode.
func linkPublic(file, link string) bool {
	const othersRead = 0o004
	info, err := os.Stat(file)
	return err == nil && info.Mode()&othersRead != 0 && os.Link(file, link) == nil
}
