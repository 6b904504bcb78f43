package history

import (
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/mixerapi"
)

var (
	board1 = election.Party{Role: election.Board}
	mixer1 = election.Party{Role: election.Mixer}
)

// world is a whole election, and a history of it.
type world struct {
	*electiontest.Poll
	members      []electiontest.Voter
	voters       []Voter
	observations []Observation
	outcome      Outcome
	// prepare, if set, tells the check more about the run.
	prepare func(*Check)
}

// checkpoint is that of the log so far.
func (w *world) checkpoint() Checkpoint {
	c := NewCheck(w.Election, workload.Roll{0}, 0)
	for _, entry := range w.Entries {
		c.AddEntry(entry)
	}
	root, _ := tlog.TreeHash(c.log.size, &c.log)
	return Checkpoint{c.log.size, root}
}

// post appends an entry without asking the state machine, as a faulty board might.
func (w *world) post(entry election.Entry) Exchange {
	raw := w.Sign(entry)
	w.Entries = append(w.Entries, raw)
	return Exchange{Sent: tlog.RecordHash(raw), Answer: Accepted, Receipt: Receipt{int64(len(w.Entries) - 1), w.checkpoint()}}
}

// find returns the index of the first entry of a kind.
func (w *world) find(kind election.Kind) int {
	return slices.IndexFunc(w.Entries, func(raw []byte) bool { return election.Kind(raw[0]) == kind })
}

func marksOf(voter int) count.Marks { return count.Marks{{voter + 1}, {1}, {count.For}} }

// newWorld holds an honest election of three voters.
func newWorld(t testing.TB) *world {
	w := &world{Poll: electiontest.New(t, electiontest.Config{})}
	w.Open()
	w.members = w.NewVoters(3)
	for i, member := range w.members {
		w.PostBallot(member, w.Pack(marksOf(i)), group.RandomScalar())
		size := len(w.Entries)
		w.voters = append(w.voters, Voter{
			Number: i, Intent: workload.Vote, Slot: member.Claim.Slot, Wait: 1,
			Claims: []Claim{{Exchange{Sent: tlog.RecordHash(w.Entries[size-2]), Answer: Accepted}, tlog.Hash{}, member.Signature[:]}},
			Ballots: []Ballot{{Exchange{
				Sent: tlog.RecordHash(w.Entries[size-1]), Answer: Accepted, Receipt: Receipt{int64(size - 1), w.checkpoint()},
			}, marksOf(i)}},
		})
		w.observations = append(w.observations, Observation{Node: board1, Checkpoint: w.checkpoint()})
	}
	w.Close()
	w.Finish()
	w.outcome = Outcome{true, 3, w.Expected().Digest(), w.Seed()}
	first, _ := w.Parse(w.Entries[w.find(election.KindCompletion)])
	output := first.(*election.Completion).Output.Index
	w.observations = append(w.observations,
		Observation{Node: mixer1, Released: mixerapi.Release{Attempt: 1, Seed: []byte("sealed seed"), Output: output}},
		Observation{Node: board1, At: 7, Checkpoint: w.checkpoint()},
		Observation{Node: board1, Checkpoint: w.checkpoint(), Result: w.Expected().Digest()})
	return w
}

func (w *world) judge() (*Check, Verdict) {
	c := NewCheck(w.Election, workload.Roll{0}, int64(len(w.Entries)))
	if w.prepare != nil {
		w.prepare(c)
	}
	for _, entry := range w.Entries {
		c.AddEntry(entry)
	}
	for i := range w.voters {
		c.AddVoter(&w.voters[i])
	}
	for i := range w.observations {
		c.AddObservation(&w.observations[i])
	}
	return c, c.Verdict(&w.outcome)
}

func TestAnHonestHistoryPasses(t *testing.T) {
	c, verdict := newWorld(t).judge()
	if !reflect.DeepEqual(verdict, Verdict{Voters: 3, Saved: 3}) {
		t.Errorf("got %+v", verdict)
	}
	if seen := c.SinceClose(); seen[0].Entry.Kind() != election.KindClose || seen[len(seen)-1].At != 7 {
		t.Errorf("the entries since the close are %v", seen)
	}
}

func TestEachPlantedBugIsCaught(t *testing.T) {
	secondBallot := func(w *world) Ballot {
		return Ballot{w.post(w.NewBallot(w.members[0], w.Pack(marksOf(1)), group.RandomScalar())), marksOf(1)}
	}
	for _, bug := range []struct {
		name    string
		plant   func(*world)
		promise Promise
		says    string
	}{
		{name: "the board loses a ballot after its receipt", promise: SavedOnce, says: "not their ballot", plant: func(w *world) {
			w.Entries = slices.Delete(w.Entries, w.find(election.KindBallot), w.find(election.KindBallot)+1)
		}},
		{name: "an honest replica serves what does not stand", promise: OneLog, says: "does not stand", plant: func(w *world) {
			w.observations = append(w.observations, Observation{Node: board1, Refused: w.checkpoint()})
		}},
		{name: "the mix input lacks a ballot", promise: SavedOnce, says: "mixes a list", plant: func(w *world) {
			secondBallot(w)
			last := len(w.Entries) - 1
			w.Entries = slices.Insert(w.Entries[:last:last], w.find(election.KindClose), w.Entries[last])
		}},
		{name: "a ballot gets a receipt after the close", promise: SavedOnce, says: "after the close", plant: func(w *world) {
			secondBallot(w)
		}},
		{name: "the board keeps a ballot that it refused", promise: SavedOnce, says: "no voter holds a receipt", plant: func(w *world) {
			w.voters[1].Ballots[0].Answer = Answer(election.Forged)
		}},
		{name: "a slot is claimed twice", promise: OneCredential, says: "both claim slot", plant: func(w *world) {
			w.post(w.members[0].Claim)
		}},
		{name: "issuers sign a claim that is not on the board", promise: OneCredential, says: "not the claim of slot", plant: func(w *world) {
			w.voters[0].Claims[0].Sent[0]++
		}},
		{name: "issuers sign a second claim", promise: OneCredential, says: "two credentials", plant: func(w *world) {
			w.voters[0].Claims = append(w.voters[0].Claims, w.voters[1].Claims[0])
		}},
		{name: "a retry gets another signature", promise: OneCredential, says: "different signature", plant: func(w *world) {
			w.voters[0].AddClaim(Claim{w.voters[0].Claims[0].Exchange, tlog.Hash{}, []byte("other")})
		}},
		{name: "two intake nodes each accept a credential", promise: OneBallot, says: "under one credential", plant: func(w *world) {
			w.voters[0].AddBallot(secondBallot(w))
		}},
		{name: "a second ballot is refused without proof", promise: OneBallot, says: "instead of taken", plant: func(w *world) {
			w.voters[0].AddBallot(Ballot{Exchange: Exchange{Answer: Answer(election.Forged)}})
		}},
		{name: "a retry is saved again", promise: OneBallot, says: "was shown entry", plant: func(w *world) {
			again := w.voters[0].Ballots[0]
			again.Receipt.Index++
			w.voters[0].AddBallot(again)
		}},
		{name: "a wrong code gets a credential", promise: Eligibility, says: "not refused", plant: func(w *world) {
			w.voters[2].Intent = workload.Ineligible
			w.voters[2].Ballots = nil
		}},
		{name: "a forged credential is accepted", promise: Eligibility, says: "not refused", plant: func(w *world) {
			w.voters[2].Intent = workload.ForgedCredential
		}},
		{name: "a forged credential is refused for a false reason", promise: Eligibility, says: "instead of forged", plant: func(w *world) {
			w.voters = append(w.voters, Voter{Intent: workload.ForgedCredential, Ballots: []Ballot{{Exchange: Exchange{Answer: Answer(election.TooEarly)}}}})
		}},
		{name: "a wrong code is refused for a false reason", promise: Eligibility, says: "instead of forged", plant: func(w *world) {
			w.voters = append(w.voters, Voter{Intent: workload.Ineligible, Claims: []Claim{{Exchange: Exchange{Answer: Answer(election.NotOnRoll)}}}})
		}},
		{name: "a voter with a credential gets no grace", promise: Served, says: "no receipt: too-late", plant: func(w *world) {
			w.prepare = func(c *Check) { c.CloseBy(clock) }
			w.voters[2].At, w.voters[2].Ballots[0].Exchange = clock.Closes, lateAt(clock.Closes+clock.Grace)
		}},
		{name: "a rival claim is refused as late in an open poll", promise: OneCredential, says: "too-late instead of taken", plant: func(w *world) {
			w.prepare = func(c *Check) { c.CloseBy(clock) }
			w.voters[0].AddClaim(Claim{Exchange: lateAt(clock.Closes - 1)})
		}},
		{name: "a rival ballot is refused as late in the grace period", promise: OneBallot, says: "too-late instead of taken", plant: func(w *world) {
			w.prepare = func(c *Check) { c.CloseBy(clock) }
			w.voters[0].AddBallot(Ballot{Exchange: lateAt(clock.Closes + clock.Grace - 1)})
		}},
		{name: "a replica serves what does not stand after its lie", promise: OneLog, says: "does not stand", plant: func(w *world) {
			w.prepare = func(c *Check) { c.ExpectLies(board1, 1000, 2000) }
			w.observations = append(w.observations, Observation{Node: board1, At: 2001, Refused: w.checkpoint()})
		}},
		{name: "voting stalls", promise: Served, says: "from 1.0 s on, voters waited and none got a receipt for 30.1 s", plant: func(w *world) {
			w.prepare = func(c *Check) { c.LimitStalls(30000) }
			w.voters[1].At, w.voters[1].Wait, w.voters[2].At, w.voters[2].Wait = 1000, 40000, 31000, 100
		}},
		{name: "a voter is never answered", promise: Served, says: "no receipt", plant: func(w *world) {
			w.voters[2].Ballots[0].Exchange = Exchange{Answer: Unanswered}
		}},
		{name: "a reader is shown a fork", promise: OneLog, says: "served a checkpoint", plant: func(w *world) {
			w.observations[1].Checkpoint.Root[0]++
		}},
		{name: "a receipt is under a fork", promise: OneLog, says: "holds a checkpoint", plant: func(w *world) {
			w.voters[1].Ballots[0].Receipt.Root[0]++
		}},
		{name: "a replica serves an older log after a rollback", promise: OneLog, says: "went back", plant: func(w *world) {
			w.observations = append(w.observations, w.observations[0])
		}},
		{name: "a replica publishes its count early", promise: ProvenResult, says: "did not hold", plant: func(w *world) {
			w.observations[len(w.observations)-1].Checkpoint = w.observations[0].Checkpoint
		}},
		{name: "the result skips a decryption", promise: ProvenResult, says: "comes before", plant: func(w *world) {
			w.Entries = slices.Delete(w.Entries, w.find(election.KindSliceProof), w.find(election.KindSliceProof)+1)
		}},
		{name: "the result skips a shuffle", promise: ProvenResult, says: "comes before", plant: func(w *world) {
			w.Entries = slices.Delete(w.Entries, w.find(election.KindCompletion), w.find(election.KindCompletion)+1)
		}},
		{name: "the result stands on a wrong proof", promise: ProvenResult, says: "did not accept", plant: func(w *world) {
			w.outcome.Accepted = false
		}},
		{name: "a restarted mixer shuffles afresh", promise: OneVersion, says: "two versions", plant: func(w *world) {
			w.observations[3].Released.Output[0]++
		}},
		{name: "a restarted mixer proves afresh", promise: OneVersion, says: "two versions", plant: func(w *world) {
			w.observations[3].Released.Proof[0]++
		}},
		{name: "a mixer uses a seed twice", promise: OneVersion, says: "seed of an earlier", plant: func(w *world) {
			w.Entries = append(w.Entries, w.Entries[w.find(election.KindAttempt)])
		}},
		{name: "the mix changes a vote", promise: TrueCount, says: "not the count", plant: func(w *world) {
			w.voters[0].Ballots[0].Marks = marksOf(3)
		}},
	} {
		t.Run(bug.name, func(t *testing.T) {
			w := newWorld(t)
			bug.plant(w)
			_, verdict := w.judge()
			if !slices.ContainsFunc(verdict.Violations, func(v string) bool {
				return strings.HasPrefix(v, string(bug.promise)) && strings.Contains(v, bug.says)
			}) {
				t.Errorf("want a violation of %s that says %q, got %q", bug.promise, bug.says, verdict.Violations)
			}
		})
	}
}

func TestAHistoryComesBackFromItsFile(t *testing.T) {
	want, path := newWorld(t).voters, filepath.Join(t.TempDir(), "history")
	want[0].AddBallot(want[0].Ballots[0])
	want[1].Ballots[0].Marks = make(count.Marks, 3) // A blank ballot must not come back as a spoiled one.
	out, err := Append[Voter](path)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range want {
		out.Add(v)
	}
	var got []Voter
	if err := out.Close(); err != nil {
		t.Fatal(err)
	}
	if err := Read(path, func(v *Voter) { got = append(got, *v) }); err != nil || !reflect.DeepEqual(got, want) || got[0].Ballots[0].Again != 1 {
		t.Errorf("got %+v (%v), want %+v", got, err, want)
	}
}

var clock = Clock{InTime: 8000, Closes: 10000, Grace: 10000}

func lateAt(moment Millis) Exchange {
	return Exchange{Answer: Answer(election.TooLate), LateAt: moment}
}

func TestOnlyAVoterWhoCameAtTheEndMayBeRefusedAsLate(t *testing.T) {
	w := newWorld(t)
	for _, c := range []struct {
		at      Millis
		answer  Exchange
		excused bool
	}{{8001, lateAt(10000), true}, {8000, lateAt(10000), false}, {8001, lateAt(9999), false}, {8001, Exchange{Answer: Answer(election.Forged)}, false}} {
		check := NewCheck(w.Election, workload.Roll{0}, 0)
		check.CloseBy(clock)
		check.AddVoter(&Voter{Intent: workload.Vote, At: c.at, Claims: []Claim{{Exchange: c.answer}}})
		if v := check.verdict; (v.TooLate == 1) != c.excused || (v.WithoutReceipt == 0) != c.excused || (v.Violations == nil) != c.excused {
			t.Errorf("%+v: got %+v", c, v)
		}
	}
}

func TestAStampedVoterIsNeverTooLate(t *testing.T) {
	check := NewCheck(newWorld(t).Election, workload.Roll{0}, 0)
	check.CloseBy(clock)
	check.AddVoter(&Voter{Intent: workload.Vote, At: clock.Closes, Stamped: true, Claims: []Claim{{Exchange: lateAt(clock.Closes + clock.Grace)}}})
	if v := check.verdict; v.TooLate != 0 || v.WithoutReceipt != 1 || v.Violations == nil {
		t.Errorf("got %+v", v)
	}
}

func TestWhatALieOrTheClockOrAQuietPollExplainsIsNoViolation(t *testing.T) {
	w := newWorld(t)
	w.prepare = func(c *Check) { c.CloseBy(clock); c.ExpectLies(board1, 1000, 2000); c.LimitStalls(3000) }
	w.observations = append(w.observations, Observation{Node: board1, At: 2000, Refused: w.checkpoint()})
	w.voters[0].AddClaim(Claim{Exchange: lateAt(clock.Closes)})
	w.voters[0].AddBallot(Ballot{Exchange: lateAt(clock.Closes + clock.Grace)})
	w.voters[1].At, w.voters[1].Wait, w.voters[2].At = 4000, 5000, 6500
	if _, verdict := w.judge(); verdict.Violations != nil {
		t.Errorf("got %q", verdict.Violations)
	}
}

// A rehearsal that has failed reads the log while its voters and readers are still at work.
func TestALogThatWasReadEarlyShowsNoFork(t *testing.T) {
	for _, cut := range []int{0, 1, 2} { // after, within and before the second voter's entries
		w := newWorld(t)
		w.Entries, w.prepare = w.Entries[:w.voters[1].Ballots[0].Receipt.Size-int64(cut)], (*Check).CutShort
		w.outcome = Outcome{}
		if _, verdict := w.judge(); verdict.Saved != 3 || len(verdict.Violations) != 1 || !strings.Contains(verdict.Violations[0], "holds no result") {
			t.Errorf("%d entries short: got %+v", cut, verdict)
		}
		w.observations[0].Checkpoint.Root[0]++
		if _, verdict := w.judge(); !strings.Contains(strings.Join(verdict.Violations, "\n"), "served a checkpoint") {
			t.Errorf("%d entries short, a true fork gave %q", cut, verdict.Violations)
		}
	}
}

func TestAClaimInAnotherClassIsCaught(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Members: 40, Classes: []election.ClassSpec{
		{ID: "north", Title: "North", Weight: 1}, {ID: "south", Title: "South", Weight: 1},
	}})
	p.Open()
	p.Vote(marksOf(0), marksOf(1)) // The board has the second slot in the south.
	c := NewCheck(p.Election, workload.Roll{20, 40}, 0)
	for _, entry := range p.Entries {
		c.AddEntry(entry)
	}
	if got := c.verdict.Violations; len(got) != 1 || !strings.Contains(got[0], "claims slot 1 for a class that is not its own") {
		t.Errorf("got %q", got)
	}
}
