package audit

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"hustings/internal/protocol/checker"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/remote"
)

// Options says how to check a record. The zero value checks it as it stands.
type Options struct {
	// Election, if set, is the identity or the fingerprint that the record must have.
	Election string
	// Follow stays with the election at a URL until it has a result.
	Follow bool
	// EveryLink also checks each partner's proof alone, against the list between the two partners.
	// Only version 3 has partners. The commands always set it.
	EveryLink bool
	// Mirrors are further URLs of the same record, for whatever the first does not supply.
	Mirrors []string
	// AllowInsecure accepts the test-small suite.
	AllowInsecure bool
	// Seen holds checkpoints and receipts, each of which the record must agree with.
	Seen [][]byte
	// Fork, if set, is a proof of two conflicting checkpoints, to check in place of the log.
	Fork []byte
	// Scratch is an empty folder for the lists, which the caller removes. By
	// default Verify makes and removes a temporary one.
	Scratch string
	// Client makes the requests to a URL.
	Client *http.Client
	// Progress, if set, hears how far a step is, from 0 to 1, from several goroutines.
	Progress func(step string, fraction float64)
	// Observe, if set, sees the log's state whenever its entries have been checked as far as a checkpoint. It must not change or keep it.
	Observe func(*election.State)
}

// ErrUnavailable marks a run that ended because no server supplied a part of the record.
var ErrUnavailable = record.ErrUnavailable

// Verify checks the record in a folder or at a URL. The report is never nil, and
// is OK exactly when the error is nil. A failed check is a *Finding. A failed
// download is not, and matches ErrUnavailable. A meeting's report has Rounds in place of a Result, and a void round's has Void.
func Verify(ctx context.Context, location string, o Options) (*Report, error) {
	open := func(scratch *chunk.Store) (checker.Copy, error) {
		switch {
		case isURL(location):
			client := cmp.Or(o.Client, newClient(remote.Guard{}))
			urls := append([]string{location}, o.Mirrors...)
			return &online{servers: remote.Servers(client, urls...), client: o.Client, follow: o.Follow, scratch: scratch}, nil
		case len(o.Mirrors) > 0:
			return nil, errors.New("a folder is checked by itself: give one folder, or one or more URLs")
		}
		return checker.OpenFolder(location, scratch)
	}
	return checker.Verify(ctx, open, checker.Options{
		Election: o.Election, EveryLink: o.EveryLink, AllowInsecure: o.AllowInsecure,
		Seen: o.Seen, Fork: o.Fork, Scratch: o.Scratch, Progress: o.Progress, Observe: o.Observe,
	})
}
