package rehearsal

import (
	"fmt"

	"hustings/internal/server/sizing"
)

// historyBytes is about the length of one voter's line in the history.
const historyBytes = 600

// Needs says how much memory and disk the plan's machines must have.
func (p *Plan) Needs() string {
	poll := sizing.Poll{
		Members: int64(p.workload.Members), Ballots: int64(p.workload.Voters()), Ciphertext: int64(p.election.MaxCiphertextSize()),
		Registrars: int64(p.Registrars), Mixers: int64(len(p.election.Mixers)), Classes: int64(len(p.election.ClassList)),
	}
	return fmt.Sprintf("For %d members and %d voters, allow:\n%s%s gathers the history, which takes %d GiB of disk.\n",
		poll.Members, poll.Ballots, poll.Table(), p.Machines.Generators()[0], 1+poll.Ballots*historyBytes>>30)
}
