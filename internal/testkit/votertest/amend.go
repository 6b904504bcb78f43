package votertest

// Amend gives the officer's consent to the changes that all the registrars have asked for.
func (p *Poll) Amend() {
	proposal, err := p.cluster.Officer.Board.Proposal(p.cluster.Ctx)
	p.cluster.Check(err)
	p.cluster.Submit(p.cluster.Sign(proposal.Amend()))
}
