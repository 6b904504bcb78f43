package reporting

import (
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
)

// This file says in words how the poll's end stands.

// troubleWaits says who cannot vote and what that does to the close, or is empty.
func (r *Reporter) troubleWaits(casting bool) (string, []election.Owed) {
	waits, moves := " The poll will not close until they have had a grace period.", " The closing time moves for them only by a limited time, so the officer may have to extend it."
	if !r.Election.HasTests() {
		waits = " The poll does not wait for them."
		moves = waits
	}
	outage, trouble := r.Outage(), r.Trouble()
	switch failure := r.TestFailure(); {
	case !r.Election.Rules().TakesVotes && r.Works():
		return fmt.Sprintf("No member can vote, since %v. The poll closes at its closing time or the officer's stop, and is counted as it stands.", r.Election.CheckTakesVotes()), nil
	case outage.Parts != nil && casting:
		return "Ballots are still being saved, but some members cannot vote now." + waits, outage.Owed
	case outage.Parts != nil:
		return "No member can vote now." + waits, outage.Owed
	case trouble.Owed == nil && failure != nil:
		return fmt.Sprintf("Some or all members cannot vote now, since test votes fail: %.400s.", record.Printable(failure.Error())) + moves, nil
	case trouble.Parts != nil:
		return fmt.Sprintf("Some or all members cannot vote now, because these are down or overloaded: %s.", trouble) + moves, trouble.Owed
	}
	return "", nil
}

func (r *Reporter) votingWords(s election.Summary) string {
	if r.Election.IsMeeting() {
		return "The meeting is open until the chair adjourns it."
	}
	closing := r.Keeper.Schedule().Closing
	words := "Members may vote until " + utc(closing)
	if postponements := r.Keeper.Postponements(); closing > s.Deadline || len(postponements) > 0 && postponements[len(postponements)-1].Deadline == closing {
		words = "Voting was interrupted, so members may vote until " + utc(closing)
	}
	if r.Election.ClosesByHand {
		return words + ", or until the officer stops the poll."
	}
	return words + "."
}

func (r *Reporter) closingWords() string {
	switch ends := r.Keeper.Schedule().GraceEnds; {
	case !r.Election.HasTests():
		return "The poll is closing."
	case ends == 0:
		return "Members who came in time may still finish, for the grace period."
	case r.Now().Unix() < ends:
		return "Members who came in time may still finish, until " + utc(ends) + "."
	}
	return "The time for casting is over. The poll closes once it has worked for a grace period, and members who were waiting have stopped coming."
}

// heldFor says what is keeping the poll open past the log's closing time, if anything is.
func (r *Reporter) heldFor(s election.Summary) boardapi.Hold {
	now, schedule := r.Now().Unix(), r.Keeper.Schedule()
	switch {
	case now < s.Deadline:
		return ""
	case s.Phase == election.Closing && schedule.GraceEnds != 0 && now >= schedule.GraceEnds && r.Casting():
		return boardapi.HeldForBacklog
	case !r.Serving(), r.Election.HasTests() && !s.Ended && (r.Outage().Parts != nil || r.TestFailure() != nil):
		return boardapi.HeldForOutage
	case s.Phase == election.Voting && s.Deadline != 0 && now < schedule.Closing:
		return boardapi.HeldForGrace
	}
	return ""
}
