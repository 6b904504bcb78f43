package votertest

import "hustings/internal/protocol/election"

// Amend gives the officer's consent to the changes that all the registrars have asked for.
func (p *Poll) Amend() {
	proposal, err := p.cluster.Officer.Board.Proposal(p.cluster.Ctx)
	p.cluster.Check(err)
	p.cluster.Submit(p.cluster.Sign(proposal.Amend()))
}

// Reword has the officer and the registrars reverse the text of the motion. Nobody may have claimed.
func (p *Poll) Reword() { p.correctTitle(2, "Do NOT merge") }

// Retitle has them correct the title of the first contest, which they may also do after a claim.
func (p *Poll) Retitle() { p.correctTitle(0, "Who must leave") }

func (p *Poll) correctTitle(contest int, text string) {
	for _, entry := range p.cluster.Agreed(&election.Correct{Number: 1, Place: election.Place{Contest: contest}, Text: text}) {
		p.cluster.Submit(p.cluster.Sign(entry))
	}
}
