package checker

import (
	"fmt"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
)

// This file holds the checks that are made once the whole record has been read.

// checkExcess fails a log that holds proof of forged credentials.
func checkExcess(state *election.State) error {
	if excess := state.Excess(); len(excess) > 0 {
		return verifier.Failf(verifier.CheckExcess, verifier.TheIssuers, "the log has more valid ballots than claims, so credentials were forged").At(excess[0])
	}
	return nil
}

// checkOutcome compares the end of the log with what a settled verifier has found.
func checkOutcome(state *election.State, s verifier.Status) error {
	summary := state.Summary()
	if !s.Closed {
		return verifier.Failf(verifier.CheckFinished, verifier.TheBoard, "the record has no result: the election is in the phase %q", summary.Phase)
	}
	for _, stack := range s.Stacks {
		if !stack.Complete {
			next := stack.Order[len(stack.Chain)]
			return verifier.Failf(verifier.CheckChain, next.String(), "the chain of shuffles%s stops after %d of %d: it has no valid shuffle of %s%s",
				stack.Mix.Suffix(), len(stack.Chain), len(stack.Order), nameOfLast(stack), lastRejection(stack, next))
		}
	}
	for _, stack := range s.Stacks {
		if !stack.Opened && summary.Sealed {
			return stillSealed(state)
		}
		if !stack.Opened {
			return verifier.Failf(verifier.CheckDecrypted, verifier.JoinParties(stack.Undecrypted), "there is no valid decryption of the last list%s%s",
				stack.Mix.Suffix(), lastRejection(stack, stack.Undecrypted...))
		}
	}
	if summary.Phase != election.Final {
		return verifier.Failf(verifier.CheckFinished, verifier.TheBoard, "the mix is complete, but the replicas have not signed a result")
	}
	last := state.Notices(summary.Size - 1)[0]
	switch result := last.Entry.(*election.Result); {
	case result.List != s.ChainEnds():
		return verifier.Failf(verifier.CheckResult, verifier.TheBoard, "the result is for another list than the chain's last").At(last.Index)
	case result.Count != s.Count.Result.Digest():
		return verifier.Failf(verifier.CheckResult, verifier.TheBoard, "the result is not the count of the decrypted ballots").At(last.Index)
	}
	return nil
}

// stillSealed says what a record with all its shuffles waits for. No check has failed, and nobody is at fault.
func stillSealed(state *election.State) error {
	why := ""
	if until := state.Election().HeldUntil; until != 0 {
		why += "; the result is held until " + time.Unix(until, 0).UTC().Format("2006-01-02 15:04 UTC")
	}
	if state.PapersOwed() != nil {
		why += "; the paper ballots are not on the record"
	}
	return fmt.Errorf("there is no result yet, since the ballots are still sealed%s", why)
}

func nameOfLast(s *verifier.StackStatus) string {
	if len(s.Chain) == 0 {
		return "the ballots on the board"
	}
	return "the output of " + s.Chain[len(s.Chain)-1].Party.String()
}

func lastRejection(s *verifier.StackStatus, parties ...election.Party) string {
	for _, f := range slices.Backward(s.Rejected) {
		if slices.ContainsFunc(parties, func(p election.Party) bool { return p.String() == f.Party }) {
			return fmt.Sprintf(" (%v)", f)
		}
	}
	return ""
}
