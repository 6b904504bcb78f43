package registrar

import (
	"context"
	"slices"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// A club's lost machine may have given out return codes after the copy, and their papers may be in the post.
// This file makes a club's codes, and finds whose one is, whoever has its slot now. migratecodes.go says whether it counts.

// newReturnCode returns the one that goes with a voting code. An older club's stay as its release made them, until it has a salt.
func (b *Book) newReturnCode(c election.Code, to members.Row) paper.Code {
	e, code := b.id.Election, paper.NewCode(b.id, c.Slot, c.Version, c.Class)
	if !paper.MayLabel(e) || !e.Has(election.KindRestore) && b.salt(c.Slot, c.Version) == (election.Salt{}) {
		return code
	}
	code.Era = b.era(c.Slot, c.Version)
	return paper.NewLabeller(b.id).Tag(code, b.label(to), b.holderName(to))
}

func (b *Book) era(slot, version int) paper.Era {
	return paper.EraOf(b.id.Election, b.votingSalt(slot, version, b.view().drawAt(slot)))
}

func (b *Book) label(row members.Row) paper.Label {
	return paper.NewLabeller(b.id).Label(row.Member().Describe())
}

// holderName stands for what never changes in a slot: its member's id and class.
func (b *Book) holderName(row members.Row) string {
	key := members.KeyOf(row.ID())
	return string(b.id.Election.AppendClass(key[:], b.classOf(row)))
}

// mayBeRedealt reports whether another history of a club may have given a slot to another member.
func (b *Book) mayBeRedealt(slot int) bool {
	return paper.MayLabel(b.id.Election) && (b.isLate(slot) || b.salt(slot, 0) != election.Salt{})
}

// holders has the members in some slots of a club.
type holders map[int]members.Row

func (b *Book) holdersOf(envelopes []paper.Envelope) (holders, error) {
	if !paper.MayLabel(b.id.Election) {
		return holders{}, nil
	}
	var slots []int
	for _, envelope := range envelopes {
		if codes, mistake := paper.ParseCodes(b.id.Election, envelope.Codes); mistake == nil {
			slots = append(slots, codes[0].Slot)
		}
	}
	return b.db.InSlots(slots)
}

func (b *Book) holderOf(known holders, slot int) paper.Holder {
	holder := paper.Holder{MayHaveChanged: b.mayBeRedealt(slot)}
	if row, isHeld := known[slot]; isHeld {
		holder.Name = b.holderName(row)
	}
	return holder
}

// checkGenuine returns an envelope's codes, unless this registrar's is not that of its slot's member.
func (b *Book) checkGenuine(typed []string) ([]paper.Code, error) {
	known, err := b.holdersOf([]paper.Envelope{{Codes: typed}})
	if err != nil {
		return nil, err
	}
	codes, refusal := paper.CheckGenuine(b.id, func(slot int) paper.Slot { return paper.Slot{Holder: b.holderOf(known, slot)} }, typed)
	if refusal != nil {
		return nil, &RefusedEnvelope{refusal}
	}
	return codes, nil
}

// withPresentCodes is inPresentSlots by a fresh reading of the board.
func (b *Book) withPresentCodes(ctx context.Context, filed []paper.Envelope) ([]paper.Envelope, error) {
	if len(filed) == 0 || b.db == nil || !paper.MayLabel(b.id.Election) {
		return filed, nil
	}
	if err := b.sync(ctx); err != nil {
		return nil, err
	}
	return b.inPresentSlots(filed)
}

// presentCodes is inPresentSlots for one envelope's codes.
func (b *Book) presentCodes(typed []string) ([]string, error) {
	moved, err := b.inPresentSlots([]paper.Envelope{{Codes: typed}})
	if err != nil {
		return nil, err
	}
	return moved[0].Codes, nil
}

// inPresentSlots moves each code whose slot is not its member's to the one that they have now. Nothing else in it changes.
func (b *Book) inPresentSlots(envelopes []paper.Envelope) ([]paper.Envelope, error) {
	known, err := b.holdersOf(envelopes)
	if err != nil {
		return nil, err
	}
	labeller, moved := paper.NewLabeller(b.id), slices.Clone(envelopes)
	astray := map[int]paper.Code{}
	for i, envelope := range envelopes {
		codes, mistake := paper.ParseCodes(b.id.Election, envelope.Codes)
		if mistake != nil {
			continue // The check of the envelope gives the error.
		}
		if holder := b.holderOf(known, codes[0].Slot); holder.MayHaveChanged && !labeller.Gave(codes[0], holder.Name) {
			astray[i] = codes[0]
		}
	}
	if len(astray) == 0 {
		return moved, nil
	}
	return moved, b.db.Members(func(e store.Entry) {
		name := b.holderName(e.Row)
		for i, code := range astray {
			if labeller.Gave(code, name) {
				code.Slot = e.Slot
				moved[i].Codes = []string{labeller.Tag(code, code.Label(), name).Format(b.id.Election)}
			}
		}
	})
}
