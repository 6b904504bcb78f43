package postal

import (
	"context"
	"slices"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// A club's lost machine may have given out return codes after the copy, and their papers may be in the post.
// This file finds whose one of a club's codes is, whoever has its slot now. doubtfulcodes.go says whether it counts.

// mayBeRedealt reports whether another history of a club may have given a slot to another member.
func (b *Office) mayBeRedealt(slot int) bool {
	return paper.MayLabel(b.Election()) && (b.IsLate(slot) || b.Salt(slot, 0) != election.Salt{})
}

// holders has the members in some slots of a club.
type holders map[int]members.Row

func (b *Office) holdersOf(envelopes []paper.Envelope) (holders, error) {
	if !paper.MayLabel(b.Election()) {
		return holders{}, nil
	}
	var slots []int
	for _, envelope := range envelopes {
		if codes, mistake := paper.ParseCodes(b.Election(), envelope.Codes); mistake == nil {
			slots = append(slots, codes[0].Slot)
		}
	}
	return b.DB.InSlots(slots)
}

func (b *Office) holderOf(known holders, slot int) paper.Holder {
	holder := paper.Holder{MayHaveChanged: b.mayBeRedealt(slot)}
	if row, isHeld := known[slot]; isHeld {
		holder.Name = b.HolderName(row)
	}
	return holder
}

// checkGenuine returns an envelope's codes, unless this registrar's is not that of its slot's member.
func (b *Office) checkGenuine(typed []string) ([]paper.Code, error) {
	known, err := b.holdersOf([]paper.Envelope{{Codes: typed}})
	if err != nil {
		return nil, err
	}
	codes, refusal := paper.CheckGenuine(b.Identity(), func(slot int) paper.Slot { return paper.Slot{Holder: b.holderOf(known, slot)} }, typed)
	if refusal != nil {
		return nil, &RefusedEnvelope{refusal}
	}
	return codes, nil
}

// withPresentCodes is inPresentSlots by a fresh reading of the board.
func (b *Office) withPresentCodes(ctx context.Context, filed []paper.Envelope) ([]paper.Envelope, error) {
	if len(filed) == 0 || b.DB == nil || !paper.MayLabel(b.Election()) {
		return filed, nil
	}
	if err := b.Sync(ctx); err != nil {
		return nil, err
	}
	return b.inPresentSlots(filed)
}

// presentCodes is inPresentSlots for one envelope's codes.
func (b *Office) presentCodes(typed []string) ([]string, error) {
	moved, err := b.inPresentSlots([]paper.Envelope{{Codes: typed}})
	if err != nil {
		return nil, err
	}
	return moved[0].Codes, nil
}

// inPresentSlots moves each code whose slot is not its member's to the one that they have now. Nothing else in it changes.
func (b *Office) inPresentSlots(envelopes []paper.Envelope) ([]paper.Envelope, error) {
	known, err := b.holdersOf(envelopes)
	if err != nil {
		return nil, err
	}
	labeller, moved := paper.NewLabeller(b.Identity()), slices.Clone(envelopes)
	astray := map[int]paper.Code{}
	for i, envelope := range envelopes {
		codes, mistake := paper.ParseCodes(b.Election(), envelope.Codes)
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
	return moved, b.DB.Members(func(e store.Entry) {
		name := b.HolderName(e.Row)
		for i, code := range astray {
			if labeller.Gave(code, name) {
				code.Slot = e.Slot
				moved[i].Codes = []string{labeller.Tag(code, code.Label(), name).Format(b.Election())}
			}
		}
	})
}
