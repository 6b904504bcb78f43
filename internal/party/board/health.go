package board

import (
	"fmt"
	"net/http"
	"strings"

	"hustings/internal/party/board/services"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
)

// outage returns the roles of which too few nodes work for a member to finish voting, and the nodes
// of those roles that are down. It needs no voter to have tried.
func (r *replica) outage() (roles []string, down []election.Owed) {
	unheard := r.mesh.Unheard()
	needsMixers := len(r.e.Replicas)-len(unheard) < r.quorum.Alone
	note := func(role string, s *services.Service) {
		if lacking := s.Lacking(); lacking != nil {
			roles, down = append(roles, role), append(down, lacking...)
		}
	}
	if !r.serving() || r.stalled.Load() || needsMixers && r.services.Witnesses.Lacking() != nil {
		roles, down = []string{"board"}, owedByReplicas("start, or be reachable", unheard)
	} else {
		note("board", r.services.Replicas)
	}
	if needsMixers {
		note("mixers", r.services.Witnesses)
	}
	note("issuers", r.services.Issuers)
	note("intakes", r.services.Intakes)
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
