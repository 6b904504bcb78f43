package chunk

import (
	"context"
	"errors"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/util/hedge"
)

// UploadToAny gives a blob to any one replica, from which the others fetch it.
// It tries them in turn, from the one at index first, until ctx ends.
func UploadToAny(ctx context.Context, replicas []Peer, first int, src Source, b election.Blob) error {
	for try := 0; ; try++ {
		err := Upload(ctx, replicas[(first+try)%len(replicas)], src, b)
		if err == nil {
			return nil
		}
		if stopped := hedge.Pause(ctx, try); stopped != nil {
			return fmt.Errorf("no replica took the upload: %w", errors.Join(stopped, err))
		}
	}
}

// GetFromAny asks each peer once for a chunk of at most limit bytes, until one has it.
func GetFromAny(ctx context.Context, peers []Peer, h election.Hash, limit int64) ([]byte, error) {
	var errs []error
	for _, p := range peers {
		data, err := p.get(ctx, h, limit, false)
		if err == nil {
			return data, nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}
