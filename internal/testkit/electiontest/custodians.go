package electiontest

import "hustings/internal/protocol/election"

// PostEscrows posts every mixer's escrow and every holder's confirmation.
func (p *Poll) PostEscrows() {
	p.t.Helper()
	for i := range p.Mixers {
		escrows, err := p.Key(election.Mixer, i).Escrows(p.Election, i)
		p.check(err)
		for _, escrow := range escrows {
			p.Post(escrow)
		}
	}
	for _, role := range election.HolderRoles {
		for i := range p.Cards(role) {
			confirm, err := p.NewEscrowConfirm(p.State.Notices(0), election.Party{Role: role, Index: i}, p.Key(role, i).Box())
			p.check(err)
			p.Post(confirm)
		}
	}
}

// StandIn posts the custodians' votes to stand in for a mixer.
func (p *Poll) StandIn(lost int, custodians ...int) {
	p.t.Helper()
	for _, custodian := range custodians {
		p.Post(&election.StandIn{Custodian: custodian, Target: lost})
	}
}

// StandInShuffle posts a custodian's shuffle, and returns its output.
func (p *Poll) StandInShuffle(custodian, number, position int, input election.Blob, spoil Spoil) election.Blob {
	p.t.Helper()
	c := p.shuffleBy(election.Party{Role: election.Custodian, Index: custodian}, number, position, input, p.mix().Params.DefaultRows(input.Rows), spoil)
	p.Post(&election.StandInShuffle{Custodian: custodian, Number: number, Shuffling: c.Shuffling, Output: c.Output, Proof: c.Proof})
	return c.Output
}

// HolderDecrypt posts a holder's decryption of a list for a lost mixer.
func (p *Poll) HolderDecrypt(holder election.Party, number, lost int, list election.Blob, spoil Spoil) {
	p.t.Helper()
	secrets, err := p.HolderSecrets(election.Escrows(p.State.Notices(0), lost), holder, p.keys[holder].Box())
	p.check(err)
	entry := &election.HolderDecryption{Holder: holder, Decryption: election.Decryption{Mixer: lost, Number: number}}
	p.decryptInto(entry, secrets, list, spoil)
	p.Post(entry)
}
