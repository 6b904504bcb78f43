package reporting

import (
	"fmt"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/transport/boardapi"
)

// mixerStage is how far a mixer has come in the stack where it is furthest behind.
func (r *Reporter) mixerStage(party election.Party, phase election.Phase, mix verifier.Status) boardapi.MixerStage {
	if !mix.Closed && phase != election.Final {
		return boardapi.StageWaiting
	}
	stages := []boardapi.MixerStage{boardapi.StageWaiting, boardapi.StageShuffling, boardapi.StageChecking, boardapi.StageShuffled, boardapi.StageDecrypting, boardapi.StageDecrypted}
	own := func(link verifier.Link) bool { return link.Party == party }
	sealed := r.State.Summary().Sealed
	least := len(stages) - 1
	for _, stack := range mix.Stacks {
		stage := boardapi.StageWaiting
		switch {
		case phase == election.Final || stack.Complete && !sealed && !slices.Contains(stack.Undecrypted, party):
			stage = boardapi.StageDecrypted
		case stack.Complete && !sealed:
			stage = boardapi.StageDecrypting
		case slices.ContainsFunc(stack.Chain, own):
			stage = boardapi.StageShuffled
		case slices.ContainsFunc(stack.Pending, own):
			stage = boardapi.StageChecking
		case r.State.Attempting(party.Index, stack.Mix.Stack.Index):
			stage = boardapi.StageShuffling
		}
		least = min(least, slices.Index(stages, stage))
	}
	return stages[least]
}

// mixWaits says what the first stack that is furthest behind waits for.
func (r *Reporter) mixWaits(mix verifier.Status) (string, []election.Owed) {
	for _, stack := range mix.Stacks {
		if next := len(stack.Chain) + len(stack.Pending); next < len(stack.Order) {
			return fmt.Sprintf("%d of %d shuffles%s are on the board.", next, len(stack.Order), stack.Mix.Suffix()),
				[]election.Owed{stack.Owed()}
		}
	}
	if !mix.Complete {
		return "The shuffles are being checked.", r.unendorsed("check the shuffles")
	}
	if r.State.Summary().Sealed {
		return r.sealWaits()
	}
	for _, stack := range mix.Stacks {
		var owed []election.Owed
		for _, party := range r.holdingUp(stack) {
			owed = append(owed, election.Owed{Party: party, What: "publish a valid decryption" + r.lostMixersOwed(stack, party)})
		}
		if owed != nil && !stack.Opened {
			return fmt.Sprintf("The shuffles are verified, and the last list%s is being decrypted.", stack.Mix.Suffix()), owed
		}
	}
	return "The votes are being counted.", r.unendorsed("sign the result")
}

// lostMixersOwed names the lost mixers for which a custodian has logged no decryption of a stack.
func (r *Reporter) lostMixersOwed(stack *verifier.StackStatus, party election.Party) string {
	var lost []election.Party
	for mixer := range r.Election.Mixers {
		isLogged := slices.ContainsFunc(stack.Entries, func(n election.Notice) bool {
			held, ok := n.Entry.(*election.HolderDecryption)
			return ok && held.Holder == party && held.Mixer == mixer
		})
		if party.Role == election.Custodian && r.State.Lost(mixer) && !isLogged {
			lost = append(lost, election.Party{Role: election.Mixer, Index: mixer})
		}
	}
	if lost == nil {
		return ""
	}
	return " for " + verifier.JoinParties(lost)
}

// sealWaits says what keeps shuffled ballots from being decrypted.
func (r *Reporter) sealWaits() (string, []election.Owed) {
	isHeld := r.Now().Unix() < r.Election.HeldUntil
	if owed := r.State.PapersOwed(); owed != nil {
		text := "The online ballots are shuffled. They stay sealed until the paper ballots are on the record."
		if isHeld {
			text += " The result is also held until " + utc(r.Election.HeldUntil) + "."
		}
		return text, owed
	}
	if isHeld {
		return "The ballots are shuffled. The result is held until " + utc(r.Election.HeldUntil) + ", and nothing is decrypted before then.", nil
	}
	return "The ballots are due to be unsealed.", r.unendorsed("sign the unsealing")
}

// holdingUp lists the parties that a stack's decryption waits for. A slice needs the shares of every mixer,
// so while some are down, the others are not to blame for the slices that they have not written.
func (r *Reporter) holdingUp(stack *verifier.StackStatus) []election.Party {
	var down []election.Party
	if reports := r.Services.Mixers.Load(); reports != nil && stack.Slices.Digests != nil && stack.Slices.Slices == nil && !stack.Slices.Failed {
		for i, report := range reports {
			if report.Stage == boardapi.Unreachable {
				down = append(down, election.Party{Role: election.Mixer, Index: i})
			}
		}
	}
	if down != nil {
		return down
	}
	return stack.Awaited()
}
