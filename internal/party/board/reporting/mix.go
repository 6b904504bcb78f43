package reporting

import (
	"fmt"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record/boardapi"
	"hustings/internal/protocol/verifier"
)

// mixerStage is how far a mixer has come in the box where it is furthest behind.
func (r *Reporter) mixerStage(party election.Party, phase election.Phase, mix verifier.Status) boardapi.MixerStage {
	stages := []boardapi.MixerStage{boardapi.StageWaiting, boardapi.StageShuffling, boardapi.StageChecking, boardapi.StageShuffled, boardapi.StageDecrypting, boardapi.StageDecrypted}
	own := func(link verifier.Link) bool { return link.Party == party }
	least := len(stages) - 1
	for i, box := range mix.Boxes {
		stage := boardapi.StageWaiting
		switch {
		case phase == election.Final || box.Complete && !slices.Contains(box.Awaited(), party):
			stage = boardapi.StageDecrypted
		case box.Complete:
			stage = boardapi.StageDecrypting
		case slices.ContainsFunc(box.Chain, own):
			stage = boardapi.StageShuffled
		case slices.ContainsFunc(box.Pending, own):
			stage = boardapi.StageChecking
		case r.State.Attempting(party.Index, i):
			stage = boardapi.StageShuffling
		}
		least = min(least, slices.Index(stages, stage))
	}
	return stages[least]
}

// mixWaits says what the first box that is furthest behind waits for.
func (r *Reporter) mixWaits(mix verifier.Status) (string, []election.Owed) {
	for i, box := range mix.Boxes {
		if next := len(box.Chain) + len(box.Pending); next < len(box.Order) {
			return fmt.Sprintf("%d of %d shuffles%s are on the board.", next, len(box.Order), r.Counter.Verifier.Boxes[i].Suffix()),
				[]election.Owed{box.Owed()}
		}
	}
	if !mix.Complete {
		return "The shuffles are being checked.", r.unendorsed("check the shuffles")
	}
	for i, box := range mix.Boxes {
		var owed []election.Owed
		for _, party := range box.Awaited() {
			owed = append(owed, election.Owed{Party: party, What: "publish a valid decryption"})
		}
		if owed != nil && !box.Opened {
			return fmt.Sprintf("The shuffles are verified, and the last list%s is being decrypted.", r.Counter.Verifier.Boxes[i].Suffix()), owed
		}
	}
	return "The votes are being counted.", r.unendorsed("sign the result")
}
