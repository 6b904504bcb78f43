package audit_test

import (
	"slices"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// The cases below start from a closed poll of four mixers and three custodians,
// in which two of the other mixers and two custodians can replace the mixer lost.
const lost = 1

var withCustodians = electiontest.Config{Version: 1, Suite: election.Production, Mixers: 4, Custodians: 3}

func holder(role election.Role, index int) election.Party {
	return election.Party{Role: role, Index: index}
}

var enoughHolders = []election.Party{
	holder(election.Mixer, 3), holder(election.Custodian, 2), holder(election.Mixer, 0), holder(election.Custodian, 0),
}

// withoutLost posts the three other mixers' shuffles, around the stand-in.
func withoutLost(p *poll) election.Blob {
	first := p.Shuffle(p.FirstList(), 0, 0)
	p.StandIn(lost, 0, 2)
	return p.Shuffle(first, 1, 2, 3)
}

func standInChain(p *poll) election.Blob {
	return p.StandInShuffle(0, 1, 4, p.StandInShuffle(1, 1, 3, withoutLost(p), nil), nil)
}

func concludeWith(p *poll, list election.Blob, holders ...election.Party) files {
	p.Decrypt(list, 0, 2, 3)
	for _, h := range holders {
		p.HolderDecrypt(h, 1, lost, list, nil)
	}
	p.PostResult(list)
	return p.Files()
}

func stoodIn(p *poll) files { return concludeWith(p, standInChain(p), enoughHolders...) }

// editStoodIn has the replicas sign a log that the state machine would refuse.
func editStoodIn(edit func(p *poll, log [][]byte) [][]byte) func(*poll) files {
	return func(p *poll) files {
		stoodIn(p)
		return p.FilesOf(edit(p, slices.Clone(p.Entries)))
	}
}

func without(kind election.Kind) func(*poll) files {
	return editStoodIn(func(_ *poll, log [][]byte) [][]byte {
		return slices.Delete(log, lastOf(log, kind), lastOf(log, kind)+1)
	})
}

func editEscrow(edit func(p *poll, x *election.Escrow) *election.Escrow) func(*poll) files {
	return editStoodIn(func(p *poll, log [][]byte) [][]byte {
		at := lastOf(log, election.KindEscrow)
		log[at] = p.Sign(edit(p, must(p.Parse(slices.Clone(log[at]))).(*election.Escrow)))
		return log
	})
}

var custodianRecords = []recordCase{
	{name: "two custodians stand in", build: stoodIn},
	{name: "no mixer is lost", build: honest},
	{name: "one vote changes nothing", build: func(p *poll) files {
		p.StandIn(lost, 0)
		return honest(p)
	}},
	{name: "a mixer is lost after its shuffle", build: func(p *poll) files {
		list := mixAll(p)
		p.StandIn(lost, 1, 2)
		return concludeWith(p, list, enoughHolders...)
	}},
	{name: "a lost mixer returns to decrypt", build: func(p *poll) files {
		list := mixAll(p)
		p.StandIn(lost, 1, 2)
		p.HolderDecrypt(enoughHolders[0], 1, lost, list, nil)
		return conclude(p, list)
	}},
	{name: "a moved mixer comes before the custodians", build: func(p *poll) files {
		p.StandIn(lost, 0, 1)
		move(p, 0, 1, 2, 3)
		list := p.Shuffle(p.FirstList(), 0, 2, 3, 0)
		return concludeWith(p, p.StandInShuffle(1, 1, 4, p.StandInShuffle(2, 1, 3, list, nil), nil), enoughHolders...)
	}},
	{name: "a custodian's wrong shuffle is passed by", rejected: []string{"custodian:1 S14"}, build: func(p *poll) files {
		list := withoutLost(p)
		p.StandInShuffle(0, 1, 3, list, duplicateRow(list.RowSize))
		return concludeWith(p, p.StandInShuffle(0, 2, 4, p.StandInShuffle(2, 1, 3, list, nil), nil), enoughHolders...)
	}},
	{name: "a holder's wrong shares are passed by", rejected: []string{"custodian:2 D5"}, build: func(p *poll) files {
		list := standInChain(p)
		p.HolderDecrypt(holder(election.Custodian, 1), 1, lost, list, duplicateRow(group.ElementSize))
		return concludeWith(p, list, enoughHolders...)
	}},

	{name: "one custodian's shuffle is too few", check: "A12", party: "custodian:3", build: func(p *poll) files {
		return concludeWith(p, p.StandInShuffle(0, 1, 3, withoutLost(p), nil), enoughHolders...)
	}},
	{name: "one custodian shuffles twice", check: "A12", party: "custodian:3", build: func(p *poll) files {
		return concludeWith(p, p.StandInShuffle(0, 2, 4, p.StandInShuffle(0, 1, 3, withoutLost(p), nil), nil), enoughHolders...)
	}},
	{name: "a custodian shuffles for a mixer that is not lost", check: "A12", party: "mixer:4", build: func(p *poll) files {
		p.StandIn(lost, 0, 2)
		list := p.Shuffle(p.FirstList(), 0, 0, 2)
		return concludeWith(p, p.StandInShuffle(0, 1, 3, p.StandInShuffle(2, 1, 2, list, nil), nil), enoughHolders...)
	}},
	{name: "too few custodians decrypt", check: "A13", party: "custodian:1, custodian:2", build: func(p *poll) files {
		return concludeWith(p, standInChain(p), enoughHolders[:3]...)
	}},
	{name: "too few mixers decrypt", check: "A13", party: "mixer:3, mixer:4", build: func(p *poll) files {
		return concludeWith(p, standInChain(p), enoughHolders[1:]...)
	}},
	{name: "E3: the deals are swapped", check: "A6", party: "board", build: editEscrow(func(_ *poll, x *election.Escrow) *election.Escrow {
		x.Deals[0], x.Deals[1] = x.Deals[1], x.Deals[0]
		return x
	})},
	{name: "E5: another key is put in escrow", check: "A6", party: "board", build: editEscrow(func(p *poll, x *election.Escrow) *election.Escrow {
		return must(p.NewEscrow(x.Mixer, x.Element, group.RandomScalar(), group.RandomScalar()))
	})},
	{name: "E6: an escrow is missing", check: "A6", party: "board", build: without(election.KindEscrow)},
	{name: "E7: a custodian has not confirmed", check: "A6", party: "board", build: without(election.KindCustodianHold)},
	{name: "E9: a custodian shuffles after one vote", check: "A6", party: "board", build: without(election.KindStandIn)},
}

func TestCustodians(t *testing.T) { runCasesOn(t, withCustodians, custodianRecords) }

func TestCustodianVectors(t *testing.T) {
	for name, version := range map[string]int{"custodians.json": 1, "v2/custodians.json": 2} {
		t.Run(name, func(t *testing.T) {
			checkVectors(t, name, func() vectors {
				config := withCustodians
				config.Version = version
				base := openPoll(t, config, len(markings))
				base.Close()
				return makeVectors(t, base, stoodIn, custodianRecords)
			})
		})
	}
}
