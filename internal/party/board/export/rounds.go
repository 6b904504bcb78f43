package export

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

// copyRounds adds the record of each round to that of a meeting which has adjourned.
func (x *exporter) copyRounds(ctx context.Context) error {
	sizes := map[int]int64{}
	for _, n := range x.notices {
		if filed, ok := n.Entry.(*election.Filed); ok { // A round's last completes the majority.
			sizes[filed.Number] = filed.Size
		}
	}
	for _, n := range x.notices {
		if notice, ok := n.Entry.(*election.RoundNotice); ok && x.final {
			if err := x.copyRound(ctx, notice, sizes[notice.Number]); err != nil && !errors.Is(err, ErrCopied) {
				return fmt.Errorf("round %d: %w", notice.Number, err)
			}
		}
	}
	return nil
}

func (x *exporter) copyRound(ctx context.Context, notice *election.RoundNotice, size int64) error {
	round, err := x.e.RoundOf(notice)
	if err != nil {
		return err
	} else if len(x.from.Servers) == 0 {
		return errors.New("a meeting is exported from its replicas' URLs, and not from a data folder")
	}
	path := election.RoundPath(notice.Number)
	from := Source{Folders: []string{x.dir}} // That has the roll.
	for _, server := range x.from.Servers {
		server.URL += path
		from.Servers = append(from.Servers, server)
	}
	asking, cancel := context.WithTimeout(ctx, standstill)
	defer cancel()
	log := remote.NewLog(round, from.Servers)
	for err == nil && log.Seen().N < size { // One server may have only the start of the log.
		_, err = log.Next(asking)
	}
	if err != nil {
		return err
	}
	from.Reach = new(log.Seen())
	_, err = Write(ctx, round, from, filepath.Join(x.dir, path))
	return err
}
