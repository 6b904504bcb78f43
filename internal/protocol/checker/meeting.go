package checker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
)

// The checks of docs/specification/meetings.md on a whole record.
const (
	checkAdjourned = "V12"
	checkRound     = "V13"
	checkFiled     = "V14"
)

// Void says why a round has no result.
type Void struct {
	// Reason is the chair's.
	Reason string `json:"reason"`
	// SharesMayHaveLeft says that the mix had come so far that a mixer may know the outcome.
	SharesMayHaveLeft bool `json:"shares_may_have_left"`
	// Forged says that the round has more ballots than claims.
	Forged bool `json:"forged,omitempty"`
}

// VoidOf describes a round that is void, and is nil for any other log.
func VoidOf(state *election.State) *Void {
	if !state.Summary().Void {
		return nil
	}
	void := &Void{Forged: len(state.Excess()) > 0}
	shuffled := map[int]map[int]bool{} // by box, then by mixer
	for _, n := range state.Notices(0) {
		switch x := n.Entry.(type) {
		case *election.Void:
			void.Reason = x.Reason
		case *election.VoidRequest:
			void.Reason = x.Reason
		case *election.Completion:
			if shuffled[x.Box] == nil {
				shuffled[x.Box] = map[int]bool{}
			}
			shuffled[x.Box][x.Mixer] = true
			void.SharesMayHaveLeft = void.SharesMayHaveLeft || len(shuffled[x.Box]) == len(state.Election().Mixers)
		}
	}
	return void
}

// Describe says so in sentences.
func (v *Void) Describe() string {
	text := fmt.Sprintf("This round is VOID, and none of its ballots counts. The chair's reason: %q.", v.Reason)
	if v.SharesMayHaveLeft {
		text += " Decryption shares may have left the mixers, so one of them may know what the outcome would have been."
	}
	if v.Forged {
		text += " It has more ballots than claims, so credentials were FORGED."
	}
	return text
}

// checkRounds checks each round of a meeting whose own log has passed.
func (c *checker) checkRounds(ctx context.Context, state *election.State) error {
	if state.Summary().Phase != election.Final {
		return verifier.Failf(checkAdjourned, verifier.TheBoard, "the meeting has not adjourned, so further rounds may follow")
	}
	reports := []*Report{}
	for _, round := range state.Rounds() {
		report, err := c.checkRound(ctx, state.Election(), round)
		if finding, found := errors.AsType[*Finding](err); found {
			c.report.Fork = report.Fork
			finding.Message = fmt.Sprintf("round %d: %s", round.Notice.Number, finding.Message)
			return finding
		} else if err != nil {
			return fmt.Errorf("round %d: %w", round.Notice.Number, err)
		}
		reports = append(reports, report)
	}
	if len(c.ofRounds) > 0 {
		return errors.New("a file that was given as seen is no checkpoint or receipt of this meeting, or of any of its rounds")
	}
	c.report.Rounds = reports
	for _, report := range reports {
		if report.Void == nil {
			c.report.Claims += report.Claims
			c.report.Ballots += report.Ballots
			c.report.UnusedCredentials += report.UnusedCredentials
		}
	}
	return nil
}

func (c *checker) checkRound(ctx context.Context, meeting *election.Election, logged election.RoundState) (*Report, error) {
	round, err := meeting.RoundOf(logged.Notice)
	if err != nil {
		return new(Report), err
	}
	o := Options{Election: round.ID.String(), EveryLink: c.EveryLink, AllowInsecure: c.AllowInsecure, Progress: c.Progress, Scratch: filepath.Join(c.Scratch, "round")}
	defer os.RemoveAll(o.Scratch)
	c.ofRounds = slices.DeleteFunc(c.ofRounds, func(file []byte) bool {
		_, err := openSeen(round, file)
		if err == nil {
			o.Seen = append(o.Seen, file)
		}
		return err == nil
	})
	report, err := Verify(ctx, func(scratch *chunk.Store) (Copy, error) { return c.copy.Round(round.Round.Number, scratch) }, o)
	if finding, found := errors.AsType[*Finding](err); found && (finding.Check == verifier.CheckManifest || finding.Check == verifier.CheckIdentity) {
		finding.Check = checkRound
	}
	report.DropBallots()
	read, unread := record.OpenCheckpoint(round, []byte(report.Checkpoint))
	switch filed := logged.Ending; {
	case unread != nil:
		return report, cmp.Or(err, unread)
	case read.N < filed.Size:
		return report, verifier.Failf(checkFiled, verifier.ThePublisher, "its log has %d entries, and was filed with %d", read.N, filed.Size)
	case read.N != filed.Size || election.Hash(read.Hash) != filed.Root || err == nil && filed.Void != (report.Void != nil):
		return report, verifier.Failf(checkFiled, verifier.TheBoard, "its log is not the one that the replicas have filed")
	}
	return report, err
}

// openSeen returns the checkpoint in a file that holds one, or a receipt.
func openSeen(e *election.Election, file []byte) (record.Checkpoint, error) {
	text := record.FindReceipt(file)
	if !bytes.HasPrefix(text, []byte("c2sp.org/tlog-proof")) {
		return record.OpenCheckpoint(e, file)
	}
	receipt, err := record.NewVerifier(e).Receipt(text)
	if err != nil {
		return record.Checkpoint{}, err
	}
	return receipt.Checkpoint, nil
}

func (r *Report) writeRounds(out io.Writer, stages bool) {
	fmt.Fprintf(out, "\nThe meeting had %d members and %d rounds, and has adjourned.\n", r.Members, len(r.Rounds))
	for _, round := range r.Rounds {
		fmt.Fprintf(out, "\n======== Round %d\n", round.Round)
		round.writeOutcome(out, stages)
		for _, f := range round.Rejected {
			fmt.Fprintf(out, "Set aside: %v\n", f)
		}
		if len(round.RepeatedRandomness) > 0 {
			fmt.Fprintln(out, "Warning: some ballots share their randomness, so a faulty device may have exposed those votes.")
		}
	}
}

// writeOutcome writes what a record that has passed shows, whatever it is of.
func (r *Report) writeOutcome(out io.Writer, stages bool) {
	if len(r.Omitted) > 0 {
		fmt.Fprintf(out, "Held without the issuer and mixer of: %s\n", strings.Join(r.Omitted, ", "))
	}
	switch {
	case r.Manifest.IsMeeting():
		r.writeRounds(out, stages)
	case r.Void != nil:
		for _, contest := range r.Manifest.Contests {
			fmt.Fprintf(out, "\n== %s\n", contest.Title)
		}
		fmt.Fprintln(out, r.Void.Describe())
	default:
		r.writeCount(out, stages)
	}
}
