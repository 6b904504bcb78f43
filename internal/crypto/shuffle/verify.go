package shuffle

import (
	"context"
	"errors"
	"fmt"

	"hustings/internal/crypto/group"
)

// Link is a shuffle as a mixer published it. The rows of Proof are single bytes.
type Link struct {
	Statement     Statement
	Output, Proof List
}

// Verify checks that link is a shuffle of input. It streams the lists.
func (p *Params) Verify(ctx context.Context, input List, link Link, work Work) error {
	return p.VerifyChain(ctx, input, []Link{link}, work)
}

// VerifyChain checks successive shuffles, the first of input. It decodes and
// multiplies each list once, so a long chain costs about two thirds as much as its
// links would singly. A *CheckError names the first wrong link.
func (p *Params) VerifyChain(ctx context.Context, input List, links []Link, work Work) error {
	if len(links) == 0 {
		return errors.New("a chain needs at least one link")
	}
	for i := 1; i < len(links); i++ {
		if links[i].Statement.Input != links[i-1].Statement.Output {
			return fmt.Errorf("link %d does not start from the output of link %d", i+1, i)
		}
	}
	j := work.start(ctx)
	var err error
	if p.version == 1 && len(links) > 1 {
		err = p.verifyAsOne(j, input, links)
	} else {
		err = p.walk(j, input, links, p.weigh)
	}
	if err == nil {
		j.finish()
	}
	return err
}

// verifyAsOne checks a chain of version 1, whose lists have no verdict of their
// own. Only if their residues do not cancel does it weigh each side apart.
func (p *Params) verifyAsOne(j *job, input List, links []Link) error {
	var residues []group.Element
	err := p.walk(j, input, links, func(j *job, share float64, list List, made, used *Claim) error {
		if made == nil && used == nil {
			return nil
		}
		residue, err := p.residue(j, share, list, made.pending(outputSide), used.pending(inputSide))
		residues = append(residues, residue)
		return err
	})
	if !isVerdict(err) && (err != nil || sum(p.g, residues...) == group.Element{}) {
		return err
	}
	if err := p.walk(Work{}.start(j.ctx), input, links, p.weigh); err != nil {
		return err
	}
	return errUnrepeatable
}

// walk reads the proofs in turn, and gives weigh each list with the claims on both
// sides of it. It stops at the first wrong link.
func (p *Params) walk(j *job, list List, links []Link, weigh func(j *job, share float64, list List, made, used *Claim) error) error {
	share := 1 / float64(len(links)+1)
	var made *Claim
	for i, link := range links {
		used, wrong := p.readClaim(j, link.Statement, link.Proof)
		if wrong != nil && !isVerdict(wrong) {
			return wrong
		}
		if err := weigh(j, share, list, made, used); err != nil {
			return moved(err, i-1)
		}
		if wrong != nil {
			return moved(wrong, i)
		}
		list, made = link.Output, used
	}
	return moved(weigh(j, share, list, made, nil), len(links)-1)
}
