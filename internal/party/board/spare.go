package board

import (
	"errors"
	"fmt"
	"os"

	"hustings/internal/party/board/logstore"
)

// SpareLogFile is a lone replica's second copy of its log, since it has no peer from which to mend the first.
// The spare holds each entry before that has a receipt.
const SpareLogFile = "log.spare"

// openSpare opens the spare, and gives the log whatever it lacks of it. A spare that is damaged, or of another log, is begun again.
func (r *replica) openSpare() error {
	if len(r.e.Replicas) > 1 {
		return nil
	}
	path := r.path(SpareLogFile)
	spare, err := r.openSameLog(path)
	if err != nil {
		r.log.Warn("the spare copy of the log is of no use, and will be written again", "error", err)
		err = os.Rename(path, path+".damaged")
		if err == nil {
			spare, err = logstore.Open(path, r.e.ID)
		}
	}
	if err != nil {
		return err
	}
	r.spare = spare
	if spare.Size() > r.store.Size() {
		r.log.Warn("mending the log from its spare copy", "have", r.store.Size(), "want", spare.Size())
	}
	return copyCommit(r.store, spare)
}

// openSameLog opens a log that extends the replica's, or that the replica's extends.
func (r *replica) openSameLog(path string) (*logstore.Store, error) {
	other, err := logstore.Open(path, r.e.ID)
	if err != nil {
		return nil, err
	}
	shorter := min(other.Size(), r.store.Size())
	shared, err := sharedSize(other, r.store, shorter)
	if err == nil && shared < shorter {
		err = fmt.Errorf("its entry %d is not the log's", shared)
	}
	if err != nil {
		return nil, errors.Join(err, other.Close())
	}
	return other, nil
}

// copyCommit brings a log to the last commit of another that extends it, if that has more entries.
func copyCommit(to, from *logstore.Store) error {
	const step = 1 << 15
	last := from.Committed()
	if last.N <= to.Size() {
		return nil
	}
	for to.Size() < last.N {
		entries, err := from.Entries(to.Size(), min(to.Size()+step, last.N))
		if err != nil {
			return err
		}
		to.Append(entries)
		err = to.Flush()
		if err != nil {
			return err
		}
	}
	return to.Commit(last)
}

func (r *replica) closeStores() error {
	r.saved.Close()
	if r.spare == nil {
		return r.store.Close()
	}
	return errors.Join(r.spare.Close(), r.store.Close())
}
