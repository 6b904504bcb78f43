package export

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// copyRounds adds the record of each round to that of a meeting which has adjourned.
func (x *exporter) copyRounds(ctx context.Context) error {
	for _, n := range x.notices {
		notice, isNotice := n.Entry.(*election.RoundNotice)
		if !isNotice || !x.final {
			continue
		}
		if err := x.copyRound(ctx, notice); err != nil && !errors.Is(err, ErrCopied) {
			return fmt.Errorf("round %d: %w", notice.Number, err)
		}
	}
	return nil
}

func (x *exporter) copyRound(ctx context.Context, notice *election.RoundNotice) error {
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
	// One server may have only the start of the round's log.
	last, err := boardapi.NewClient(round, from.Servers).AwaitEnd(ctx)
	if err != nil {
		return err
	}
	from.Reach = &last.Checkpoint
	_, err = Write(ctx, round, from, filepath.Join(x.dir, path))
	return err
}
