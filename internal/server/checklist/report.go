package checklist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
)

// A Report is how an election stands at one time. It has three views: the text of its Status, the table of
// its List, and the alerts that a Watch makes of it.
type Report struct {
	At time.Time
	// Status and List are each nil if no replica gave one, and Err then says why.
	Status *boardapi.Status
	List   *List
	Err    error
	// CodePages is empty unless the poll is open.
	CodePages []CodePage
}

// A Source is the replicas that a report comes from.
type Source struct {
	Replicas []remote.Peer
	// Election, unless it is zero, is the one that they must hold.
	Election election.Hash
	// CodePages are those of the reader's own manifest. No server chooses what a watch connects to.
	CodePages []election.CodePage
}

// Report asks for every part of one.
func (s Source) Report(ctx context.Context) (r Report) {
	var noStatus, noList error
	var asking sync.WaitGroup
	asking.Go(func() { r.Status, noStatus = s.Status(ctx) })
	asking.Go(func() { r.List, noList = s.List(ctx) })
	asking.Wait()
	r.Err = cmp.Or(noStatus, noList)
	if r.Err == nil && r.Status.Phase == election.Voting {
		r.CodePages = AskCodePages(ctx, remote.Direct, s.CodePages)
	}
	r.At = time.Now()
	return r
}

// Status returns that part of a report alone, for which no silent replica is waited for.
func (s Source) Status(ctx context.Context) (*boardapi.Status, error) {
	status, err := boardapi.BestStatus(ctx, s.Replicas)
	if err != nil {
		return nil, err
	}
	if err := s.checkElection(status.Replica.String(), status.Election); err != nil {
		return nil, err
	}
	return status, nil
}

func (s Source) checkElection(replica string, held election.Hash) error {
	if s.Election != (election.Hash{}) && held != s.Election {
		return fmt.Errorf("%s: %w", replica, identity.ErrOtherElection)
	}
	return nil
}

// List returns the list of the replica that has come furthest, with any trouble that two others see and it does not.
func (s Source) List(ctx context.Context) (*List, error) {
	lists, errs := parallel.Map(s.Replicas, func(replica remote.Peer) (list List, err error) {
		if err := remote.CallJSON(ctx, replica, Path, maxListSize, patience, &list); err != nil {
			return list, err
		}
		return list, s.checkElection(replica.URL, list.Election)
	})
	var best *List
	var hosts []Host
	for i := range lists {
		if errs[i] == nil {
			hosts = addHosts(hosts, s.Replicas[i].URL, lists[i].Hosts)
		}
		if errs[i] == nil && (best == nil || lists[i].Size > best.Size) {
			best = &lists[i]
		}
	}
	if best == nil {
		return nil, fmt.Errorf("no replica answers: %w", errors.Join(errs...))
	}
	for _, troubled := range []func(Row) bool{Row.lacksAFront, Row.cannotWork, Row.IsDown, Row.needsCertificate} {
		seen := map[election.Party]int{}
		for i, list := range lists {
			for _, row := range list.Rows {
				if errs[i] != nil || !troubled(row) {
					continue
				}
				if by, again := seen[row.Party]; again && by != i {
					best.Rows = withTrouble(best.Rows, row, troubled)
				}
				seen[row.Party] = i
			}
		}
	}
	best.Hosts = hosts
	return best, nil
}

// withTrouble puts a row in its party's place, unless the row there shows that trouble too.
func withTrouble(rows []Row, row Row, troubled func(Row) bool) []Row {
	at := slices.IndexFunc(rows, func(r Row) bool { return r.Party == row.Party })
	if at < 0 {
		return append(rows, row)
	} else if !troubled(rows[at]) {
		rows[at] = row
	}
	return rows
}
