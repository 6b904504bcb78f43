package votertest

import "hustings/internal/protocol/election"

// Amend gives the officer's consent to the changes that all the registrars have asked for.
func (p *Poll) Amend() {
	proposal, err := p.cluster.Officer.Board.Proposal(p.cluster.Ctx)
	p.cluster.Check(err)
	p.cluster.Submit(p.cluster.Sign(proposal.Amend()))
}

// Reword has the officer and the registrars reverse the text of the motion.
func (p *Poll) Reword() {
	for _, entry := range p.cluster.Agreed(&election.Correct{Number: 1, Place: election.Place{Contest: 2}, Text: "Do NOT merge"}) {
		p.cluster.Submit(p.cluster.Sign(entry))
	}
}
