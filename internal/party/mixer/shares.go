package mixer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/hedge"
)

// sharesWait is how long a request waits for a chunk of shares that is not made yet.
const sharesWait = 10 * time.Second

// addShares is the chunk.Sink for shares that go only to the other mixers.
func (b *box) addShares(data []byte) (election.Hash, error) {
	b.shares.Update(func(chunks [][]byte) [][]byte { return append(slices.Clip(chunks), bytes.Clone(data)) })
	return sha256.Sum256(data), nil
}

func (b *box) ownShares(ctx context.Context, chunk int) ([]byte, error) {
	chunks, ok := b.shares.Until(ctx, func(chunks [][]byte) bool { return chunk < len(chunks) })
	if !ok {
		return nil, context.Cause(ctx)
	}
	return chunks[chunk], nil
}

// serveShares answers GET /shares/BOX/CHUNK, where both count from 0, and the chunk
// after the last is the index. Shares exist only once the mixer has verified the chain.
func (m *mixer) serveShares(w http.ResponseWriter, r *http.Request) {
	box, boxErr := strconv.ParseUint(r.PathValue("box"), 10, 16)
	chunk, chunkErr := strconv.ParseUint(r.PathValue("chunk"), 10, 24)
	if boxErr != nil || chunkErr != nil || int(box) >= len(m.boxes) {
		record.WriteProblem(w, record.Problemf(election.Malformed, "there is no such box or chunk"))
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), sharesWait)
	defer cancel()
	data, err := m.boxes[box].ownShares(ctx, int(chunk))
	if err != nil {
		record.WriteProblem(w, record.Problemf(record.Busy, "those shares are not made yet"))
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	_, _ = w.Write(data) // The other mixer asks again.
}

// gatherShares waits for one chunk of every mixer's shares, and returns them with their hashes.
func (b *box) gatherShares(ctx context.Context, chunk int) ([][]byte, []election.Hash, error) {
	peers := b.Peers(election.Mixer)
	shares, hashes := make([][]byte, len(peers)), make([]election.Hash, len(peers))
	g, ctx := errgroup.WithContext(ctx)
	for i, peer := range peers {
		g.Go(func() (err error) {
			if i == b.Self.Index {
				shares[i], err = b.ownShares(ctx, chunk)
			} else {
				shares[i], err = b.fetchShares(ctx, peer.Client, fmt.Sprintf("%s/shares/%d/%d", peer.URL, b.index, chunk))
			}
			hashes[i] = sha256.Sum256(shares[i])
			return err
		})
	}
	return shares, hashes, g.Wait()
}

// fetchShares asks until it is answered, since the other mixer may be restarting.
func (b *box) fetchShares(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	for try := 0; ; try++ {
		data, err := record.Call(ctx, client, url, nil, election.MaxIndexSize, 2*sharesWait)
		if err == nil {
			return data, nil
		}
		if try == 3 {
			b.node.Log.Warn("still waiting for a mixer's shares", "box", b.index+1, "error", err)
		}
		if err := hedge.Pause(ctx, min(try, 3)); err != nil {
			return nil, err
		}
	}
}
