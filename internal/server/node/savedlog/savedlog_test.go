package savedlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/replay"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
)

// fixture is a poll with a few votes, and a mixer that saves its log.
type fixture struct {
	*electiontest.Poll
	id *node.Identity
}

func newFixture(t testing.TB, config electiontest.Config) fixture {
	p := electiontest.New(t, config)
	p.Open()
	p.Vote(slices.Repeat([]count.Marks{{{1}, {2}, {count.For}}}, 4)...)
	return fixtureOf(p)
}

func fixtureOf(p *electiontest.Poll) fixture {
	return fixture{p, &node.Identity{Election: p.Election, Key: p.Key(election.Mixer, 0), Self: election.Party{Role: election.Mixer}}}
}

// open opens a saved log that holds file.
func (f fixture) open(t testing.TB, file []byte, limit int64) *Log {
	path := filepath.Join(t.TempDir(), "log")
	if err := os.WriteFile(path, file, 0o600); err != nil {
		t.Fatal(err)
	}
	l := Open(path, f.id, limit, func(err error) { t.Fatal(err) })
	t.Cleanup(l.Close)
	return l
}

// fill adds the rest of the poll, with a seal after every fifth entry and the last, and returns the file.
func (f fixture) fill(t testing.TB, l *Log) []byte {
	for size := l.Checkpoint.N + 1; size <= int64(len(f.Entries)); size++ {
		l.Add(f.Vouch(f.Entries[size-1]), byte(size))
		l.Attach([]byte{byte(size)})
		if size%5 == 0 || size == int64(len(f.Entries)) {
			l.sealedAt = time.Time{}
			l.Seal(f.Checkpoint(tlog.Tree{N: size}))
		}
	}
	file, err := os.ReadFile(l.file.Name())
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// replay fails the test unless the log gives back what fill saved, up to its checkpoint.
func (f fixture) replay(t testing.TB, l *Log) *election.State {
	state, given := election.NewState(f.Election), 0
	notices := func(index int64, c election.Checked) error {
		if index != int64(given) || !bytes.Equal(c.Raw, f.Entries[given]) {
			return fmt.Errorf("entry %d is %x, at %d", given, c.Raw, index)
		}
		given++
		return nil
	}
	voters := func(uses []election.Use, extras []byte) error {
		for i, use := range uses {
			want, _ := election.UseOf(f.Vouch(f.Entries[given]).Entry)
			given++
			if use != want || len(extras) != len(uses) || extras[i] != byte(given) {
				return fmt.Errorf("entry %d is %v, among %x", given-1, use, extras)
			}
		}
		return nil
	}
	err := l.Replay(t.Context(), replay.Applier{State: state, Chunks: f.Chunks, Applied: notices}, voters)
	if size := state.Summary().Size; err != nil || size != l.Checkpoint.N || given != int(size) || len(l.Attached) != given {
		t.Fatalf("it gave %d of %d entries, and %d attachments: %v", given, l.Checkpoint.N, len(l.Attached), err)
	}
	for i, attached := range l.Attached {
		if attached != byte(i+1) {
			t.Fatalf("the attachments are %x", l.Attached)
		}
	}
	return state
}

// check takes the poll's next entries through a state, with every check, until it has size of them.
func (f fixture) check(t testing.TB, state *election.State, size int64) {
	applier := replay.Applier{State: state, Chunks: f.Chunks}
	entries := f.Entries[state.Summary().Size:size]
	err := applier.Run(t.Context(), func(_ context.Context, add func([][]byte) error) error { return add(entries) })
	if err != nil {
		t.Fatal(err)
	}
}

// A walk has entries of every kind and version. The states are compared field by field, through
// reflection, so this fails for any new field that a notice and a use are not enough to restore.
func TestEverySealGivesTheCheckedState(t *testing.T) {
	for seed := range uint64(12) {
		f := fixtureOf(electiontest.NewWalk(t, seed).Poll)
		file := f.fill(t, f.open(t, nil, 0))
		cryptotest.SetGlobalRandom(t, seed) // Both states draw the same key for their spent credentials.
		checked := election.NewState(f.Election)
		for limit := int64(5); limit < int64(len(f.Entries))+5; limit += 5 {
			l := f.open(t, file, limit)
			f.check(t, checked, min(limit, int64(len(f.Entries))))
			cryptotest.SetGlobalRandom(t, seed)
			if !reflect.DeepEqual(f.replay(t, l), checked) {
				t.Fatalf("walk %d: the states differ after %d entries", seed, l.Checkpoint.N)
			}
			l.Close()
		}
	}
}

// A poll whose blocks are full, and which fills more than one window.
func TestALongSavedLog(t *testing.T) {
	f := newFixture(t, electiontest.Config{})
	l := f.open(t, f.fill(t, f.open(t, nil, 0)), math.MaxInt64)
	extra := make([]byte, 1000)
	const ballots = window/1000 + 1000
	for i := range ballots {
		l.Add(election.Checked{Entry: &election.Ballot{Credential: [32]byte{byte(i), byte(i >> 8)}}}, extra...)
	}
	l.Attach(make([]byte, 2*fullBlock+1))
	l.Seal(f.Checkpoint(tlog.Tree{N: l.Checkpoint.N + ballots}))

	again, state, extras := Open(l.file.Name(), f.id, math.MaxInt64, l.warn), election.NewState(f.Election), 0
	defer again.Close()
	err := again.Replay(t.Context(), replay.Applier{State: state, Chunks: f.Chunks}, func(_ []election.Use, more []byte) error {
		extras += len(more)
		return nil
	})
	if err != nil || state.Summary().Ballots != 4+ballots || extras != 8+ballots*len(extra) || len(again.Attached) != len(f.Entries)+2*fullBlock+1 {
		t.Errorf("it gave %+v, %d extra bytes and %d attached: %v", state.Summary(), extras, len(again.Attached), err)
	}
}

// FuzzSealedBlock seals any block under the party's own key. If the state refuses it, the next start must not meet it again.
func FuzzSealedBlock(f *testing.F) {
	poll := newFixture(f, electiontest.Config{})
	whole := poll.fill(f, poll.open(f, nil, 0))
	spent, _ := election.UseOf(poll.Vouch(poll.Entries[len(poll.Entries)-1]).Entry)
	for _, use := range []election.Use{
		{Kind: election.KindClaim, Slot: 9}, {Kind: election.KindClaim}, {Kind: election.KindClaim, Slot: math.MaxUint32},
		{Kind: election.KindBallot}, {Kind: election.KindBallot, Class: 1}, spent, {Kind: election.KindClose},
	} {
		var body votersBlock
		body.add(use, nil)
		f.Add(votersKind, body.take())
	}
	f.Add(votersKind, []byte{255, 255, 255, 255})
	f.Add(noticeKind, poll.Entries[0])
	f.Add(sealKind, []byte{0})
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		l := poll.open(t, whole, math.MaxInt64)
		l.writeBlock(kind, body)
		l.Seal(poll.Checkpoint(tlog.Tree{N: l.Checkpoint.N + 1}))
		start := func() error {
			l := Open(l.file.Name(), poll.id, math.MaxInt64, l.warn)
			defer l.Close()
			return l.Replay(t.Context(), replay.Applier{State: election.NewState(poll.Election), Chunks: poll.Chunks}, nil)
		}
		if errors.Is(start(), errUnfit) && start() != nil {
			t.Error("the second start failed too")
		}
	})
}

func TestAUseCannotComeTwice(t *testing.T) {
	f := newFixture(t, electiontest.Config{})
	for _, raw := range f.Entries {
		if use, ok := election.UseOf(f.Vouch(raw).Entry); ok && f.State.ApplyUses([]election.Use{use}) == nil {
			t.Errorf("a %s was applied again", use.Kind)
		}
	}
}

func TestASavedLogGivesTheSameState(t *testing.T) {
	for _, config := range []electiontest.Config{{Version: 1}, {Version: 2, Registrars: 1}, {Suite: election.Production}, {
		Classes:        []election.ClassSpec{{ID: "north", Title: "North", Weight: 1, OpenVotes: true}, {ID: "south", Title: "South", Weight: 3, OpenVotes: true}},
		ContestClasses: map[string][]string{"audit": {"south"}},
	}} {
		f := newFixture(t, config)
		file := f.fill(t, f.open(t, nil, 0))
		if got := f.replay(t, f.open(t, file, math.MaxInt64)).Summary(); got != f.State.Summary() {
			t.Errorf("version %d: the state is %+v, not %+v", f.Version, got, f.State.Summary())
		}
		if l := f.open(t, file, 14); f.replay(t, l).Summary().Size != 10 {
			t.Errorf("a limit of 14 entries left %d", l.Checkpoint.N)
		}
	}
}

func TestASavedLogKeepsAClaimAfterAnExtension(t *testing.T) {
	f := newFixture(t, electiontest.Config{})
	f.Post(f.AwaitLastCall(), &election.Extend{Deadline: f.Closes + 60})
	f.Vote(count.Marks{{1}, {2}, {count.For}})
	f.replay(t, f.open(t, f.fill(t, f.open(t, nil, 0)), math.MaxInt64))
}

func TestASavedLogKeepsWhoStampedEachClaim(t *testing.T) {
	f := newFixture(t, electiontest.Config{})
	f.LastCall()
	for i, v := range f.NewVoters(4) {
		f.Post(f.Stamped(v, f.Stamp(v.Claim.Slot, i%3, f.Closes)))
	}
	state := f.replay(t, f.open(t, f.fill(t, f.open(t, nil, 0)), math.MaxInt64))
	if got := state.StampedClaims(); !slices.Equal(got, []int{2, 1, 1}) {
		t.Errorf("the issuers stamped %v", got)
	}
}

func TestAnotherPartysLogGivesNothing(t *testing.T) {
	f := newFixture(t, electiontest.Config{})
	file := f.fill(t, f.open(t, nil, 0))
	for _, f.id = range []*node.Identity{
		{Election: f.Election, Key: f.Key(election.Mixer, 1), Self: f.id.Self},
		{Election: f.Election, Key: f.id.Key, Self: election.Party{Role: election.Issuer}},
		{Election: newFixture(t, electiontest.Config{}).Election, Key: f.id.Key, Self: f.id.Self},
	} {
		if l := f.open(t, file, math.MaxInt64); l.Checkpoint.N != 0 {
			t.Errorf("%s took %d entries", f.id.Self, l.Checkpoint.N)
		}
	}
}

func TestAChangeAfterOpeningIsNoticed(t *testing.T) {
	f := newFixture(t, electiontest.Config{})
	file := f.fill(t, f.open(t, nil, 0))
	l := f.open(t, file, math.MaxInt64)
	last := f.Vouch(f.Entries[len(f.Entries)-1]).Entry.(*election.Ballot)
	file[bytes.Index(file, last.Credential[:])] ^= 1
	if err := os.WriteFile(l.file.Name(), file, 0o600); err != nil {
		t.Fatal(err)
	}
	if l.Replay(t.Context(), replay.Applier{State: election.NewState(f.Election), Chunks: f.Chunks}, nil) == nil {
		t.Error("a changed ballot was taken")
	}
}

// FuzzSavedLog puts any bytes in place of a part of a saved log. What is kept must be a sealed
// start of the true log, from which the party can go on.
func FuzzSavedLog(f *testing.F) {
	poll := newFixture(f, electiontest.Config{})
	whole := poll.fill(f, poll.open(f, nil, 0))
	for at := 0; at < len(whole); at += 397 {
		f.Add(uint16(at), uint16(at%3), []byte{byte(at), 0}[:at%2+1])
	}
	f.Add(uint16(len(whole)-1), uint16(1), []byte(nil))
	f.Add(uint16(len(whole)), uint16(0), []byte{sealKind, 0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, at, drop uint16, put []byte) {
		from := min(int(at), len(whole))
		file := slices.Concat(whole[:from], put, whole[min(from+int(drop), len(whole)):])
		l := poll.open(t, file, math.MaxInt64)
		poll.replay(t, l)
		if bytes.HasPrefix(file, whole) && l.Checkpoint.N != int64(len(poll.Entries)) {
			t.Errorf("it kept %d entries of a whole log", l.Checkpoint.N)
		}
		if !bytes.Equal(poll.fill(t, l), whole) {
			t.Error("it went on to another log")
		}
	})
}

// Only Windows shows the fault itself. On every system, Go refuses WriteAt on a file that was opened to append.
func TestTheFileIsOpenedSoThatWindowsCanTruncateIt(t *testing.T) {
	l := newFixture(t, electiontest.Config{}).open(t, nil, 0)
	if _, err := l.file.WriteAt(nil, 0); err != nil {
		t.Error(err)
	}
}
