package reporting

import (
	"fmt"
	"slices"

	"hustings/internal/party/board/health"
	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/server/hotstuff/upgrade"
)

const comeBack = "start, or be reachable"

// boardWaits says what keeps the board itself from working, if anything does.
func (r *Reporter) boardWaits() (string, []election.Owed) {
	self := []int{r.Node.Self.Index}
	if !r.Replayed() {
		return "This replica is reading its log.", r.owedBy(self, "read its log")
	}
	if r.Serving() {
		return "", nil
	}
	awaited := r.Member.Awaited()
	absent := r.owedBy(awaited.Members, comeBack)
	switch loss, words := r.Loss(); {
	case r.Member.Hung():
		return "This replica's disk takes no writes.", r.owedBy(self, "mend its disk")
	case loss == health.Forked:
		return words, nil
	case loss != health.NoLoss:
		return words, absent
	case !r.Quorum.Enough(core.First, r.Heard(awaited)):
		return fmt.Sprintf("The board is waiting for more of its members. It needs %s.", r.Quorum), absent
	case awaited.Differing != nil && !r.Commits():
		return "The board is choosing the log that it goes on from, and some members hold one that this replica's does not include.",
			append(r.owedBy(awaited.Differing, "hold a log that the others can take on"), absent...)
	case !r.Joined() && !r.Commits() && (absent != nil || awaited.Issuers), awaited.Issuers && awaited.Unvouched:
		return "Replicas have restarted, and may have lost data. They wait for the others to show that they have not.", append(absent, r.owedByIssuers(awaited)...)
	case !r.Joined() && r.Commits() || r.CatchingUp():
		return "This replica is catching up with the others.", r.owedBy(self, "catch up")
	case r.Joined() && len(r.Mesh.OutOfTouch()) > len(r.Mesh.Unheard()):
		return "This replica cannot call some of the others, although it hears them.", r.owedBy(r.Mesh.OutOfTouch(), comeBack)
	}
	unjoined := slices.DeleteFunc(r.Mesh.Unheard(), func(replica int) bool { return slices.Contains(awaited.Members, replica) })
	return fmt.Sprintf("The board is giving no receipts. It needs %s to have joined, and to keep up.", r.Quorum), append(r.owedBy(unjoined, "join the others"), absent...)
}

func (r *Reporter) owedBy(members []int, what string) (owed []election.Owed) {
	for _, member := range members {
		owed = append(owed, election.Owed{Party: upgrade.PartyOf(r.Election, member), What: what})
	}
	return owed
}

// owedByIssuers lists the issuers for whom a restart is waiting.
func (r *Reporter) owedByIssuers(awaited core.Awaited) (owed []election.Owed) {
	if !awaited.Issuers {
		return nil
	}
	for _, i := range r.SilentIssuers() {
		owed = append(owed, election.Owed{Party: election.Party{Role: election.Issuer, Index: i}, What: comeBack})
	}
	return owed
}
