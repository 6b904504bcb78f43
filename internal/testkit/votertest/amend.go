package votertest

import (
	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/election"
)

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

// WithdrawAll has the officer withdraw every candidate of a contest, in a poll that has yet to open.
func (p *Poll) WithdrawAll(contest int) {
	var posts errgroup.Group
	posts.SetLimit(100)
	for i := range p.Contests[contest].Candidates {
		posts.Go(func() error {
			_, err := p.cluster.Officer.Board.Post(p.cluster.Ctx, p.cluster.Sign(&election.Withdraw{Contest: contest, Candidate: i + 1}))
			return err
		})
	}
	p.cluster.Check(posts.Wait())
}
