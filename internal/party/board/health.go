package board

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
)

// lacks says why the other replicas could not yet lose their data without harm.
func (r *replica) lacks() error {
	unseen := r.state.Notices(r.blobs.seen.Load())
	if r.blobs.unheld.Load() > 0 || slices.ContainsFunc(unseen, func(n election.Notice) bool { return election.Blobs(n.Entry) != nil }) {
		return record.Problemf(record.Busy, "this replica is still fetching some of the record's bulk data")
	}
	return nil
}

// outage returns the roles of which too few nodes work for a member to finish voting, and the nodes
// of those roles that are down. It needs no voter to have tried.
func (r *replica) outage() (roles []string, down []election.Owed) {
	unheard := r.unheard()
	needsMixers := len(r.peers)-len(unheard) < r.quorum.Alone
	if !r.serving() || r.stalled.Load() || needsMixers && r.witnesses.lacking() != nil {
		roles, down = []string{"board"}, owedByReplicas("start, or be reachable", unheard)
	}
	note := func(role string, s *service) {
		if lacking := s.lacking(); lacking != nil {
			roles, down = append(roles, role), append(down, lacking...)
		}
	}
	if needsMixers {
		note("mixers", r.witnesses)
	}
	note("issuers", r.issuers)
	note("intakes", r.intakes)
	return roles, down
}

func polling(s election.Summary) bool {
	return s.Phase == election.Voting || s.Phase == election.Closing
}

// cannotVote says why no member could finish voting now, or is nil.
func (r *replica) cannotVote() error {
	if s := r.state.Summary(); !polling(s) {
		return fmt.Errorf("the poll is not open: the phase is %s", s.Phase)
	}
	if roles, _ := r.outage(); roles != nil {
		return fmt.Errorf("no member can vote now, because too few of these work: %s", strings.Join(roles, ", "))
	}
	return nil
}

func (r *replica) serveCanVote(w http.ResponseWriter, _ *http.Request) error {
	if err := r.cannotVote(); err != nil {
		return record.Problemf(record.Busy, "%v", err)
	}
	return node.Reply(w, node.TextType, []byte("ok\n"))
}

// heldFor says what is keeping the poll open past its closing time, if anything is.
func (r *replica) heldFor(s election.Summary, outage []string) record.Hold {
	switch {
	case !polling(s) || r.now().Unix() < s.Deadline:
		return ""
	case outage != nil && !s.Ended || !r.serving():
		return record.HeldForOutage
	}
	return r.held.Load()
}
