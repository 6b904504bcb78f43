package keyholder

import (
	"errors"
	"os"
	"strings"
	"sync"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/keyholder/cores"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/relay"
	"hustings/internal/transport/remote"
	"hustings/internal/util/spill"
)

type poll = electiontest.Poll

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func openPoll(t *testing.T) *poll {
	p := electiontest.New(t, electiontest.Config{Mixers: 3, Custodians: 1})
	p.Open()
	p.Vote(count.Marks{{1}, {1}, {count.For}}, count.Marks{{2}, {2}, {count.Against}}, count.Marks{{3}, {}, {}})
	return p
}

// bareView is the first mixer's view, before it has read anything. No other party runs.
func bareView(t testing.TB, p *poll, keyDir string) *View {
	store := must(chunk.OpenStore(t.TempDir()))
	v := &View{
		Identity: &node.Identity{Election: p.Election, Key: p.Key(election.Mixer, 0), Self: election.Party{Role: election.Mixer}},
		State:    p.State, Store: store, Swarm: relay.NewSwarm(store, nil), keyDir: keyDir, Cores: cores.New(),
		Shares: must(spill.Open(store.Beside(SharesFolder), sharesInMemory)),
	}
	v.Verifier = verifier.New(verifier.Config{State: p.State, Put: store.Put, Chunks: v.Swarm, Store: store, Pause: v.Cores.Pause})
	return v
}

// settledView is that view once it has checked all that a board shows it.
func settledView(t *testing.T, p *poll, keyDir string) *View {
	v := bareView(t, p, keyDir)
	for i, raw := range p.Entries {
		entry := must(p.Parse(raw))
		for _, b := range election.Blobs(entry) {
			must(chunktest.WriteLike(v.Store.Put, b, p.Read(b)))
		}
		if err := v.Verifier.Add(int64(i), entry); err != nil {
			t.Fatal(err)
		}
	}
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	wg.Go(func() { _ = v.Verifier.Run(t.Context()) }) // The wait below fails if it does.
	must(v.Verifier.Wait(t.Context(), func(s verifier.Status) bool { return s.Settled }))
	return v
}

// The tests of package shuffling's pins need these too.
var OpenPoll, BareView, SettledView = openPoll, bareView, settledView

// decrypt fails the test if a refusal lets any share out.
func decrypt(t *testing.T, v *View, mixer int) error {
	chunks := 0
	_, err := v.Decrypt(t.Context(), DecryptionTask{Mixer: mixer, ForSlices: true}, func(data []byte) (election.Hash, error) {
		chunks++
		return chunk.Discard(data)
	}, lists.Work{})
	if _, proving := v.ProveSlices(t.Context(), 0); mixer == 0 && (proving == nil) != (err == nil) {
		t.Errorf("decrypting gave %v, and proving slices %v", err, proving)
	}
	if (err == nil) != (chunks > 0) {
		t.Errorf("%d chunks left, with the error %v", chunks, err)
	}
	return err
}

func TestRefusesToDecrypt(t *testing.T) {
	base := openPoll(t)
	for _, c := range []struct {
		name  string
		want  error
		mixer int
		play  func(p *poll)
	}{
		{"before the close", ErrPollOpen, 0, func(*poll) {}},
		{"the unmixed ballots", ErrIncomplete, 0, func(p *poll) { p.Close() }},
		{"a short chain", ErrIncomplete, 0, func(p *poll) { p.Shuffle(p.Close(), 0, 0, 1) }},
		{"a chain that repeats a mixer", ErrIncomplete, 0, func(p *poll) { p.Shuffle(p.Close(), 0, 0, 1, 1) }},
		{"one mixer's chain", ErrIncomplete, 0, func(p *poll) { p.Shuffle(p.Close(), 0, 1, 1, 1) }},
		{"a chain with a wrong link", ErrIncomplete, 0, func(p *poll) {
			first := p.Shuffle(p.Close(), 0, 0)
			wrong := p.NewShuffle(1, 1, first, func(rows []byte) { copy(rows, rows[first.RowSize:]) })
			p.Shuffle(p.PostShuffle(wrong), 2, 2)
		}},
		{"on the others' word", ErrIncomplete, 0, func(p *poll) { p.Decrypt(p.Shuffle(p.Close(), 0, 0), 1, 2) }},
		{"a complete chain without its own shuffle", ErrNotInChain, 0, func(p *poll) {
			list := p.Close()
			p.StandIn(0, 0)
			p.StandInShuffle(0, 1, 2, p.Shuffle(list, 0, 1, 2), nil)
		}},
		{"for a mixer that is not lost", ErrNotLost, 1, func(p *poll) { p.Shuffle(p.Close(), 0, 0, 1, 2) }},
		{"but not a good chain", nil, 0, func(p *poll) { p.Shuffle(p.Close(), 0, 0, 1, 2) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			p := base.Branch(t)
			c.play(p)
			if err := decrypt(t, settledView(t, p, t.TempDir()), c.mixer); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

// A board that forks can show a mixer two chains, each valid by itself.
func TestDecryptsOneListOnly(t *testing.T) {
	one, keyDir := openPoll(t), t.TempDir()
	other := one.Branch(t)
	other.Vote(count.Marks{{4}, {}, {}})
	for _, p := range []*poll{one, other} {
		p.Shuffle(p.Close(), 0, 0, 1, 2)
	}
	for i, want := range []error{nil, ErrOtherList, nil} {
		if err := decrypt(t, settledView(t, []*poll{one, other}[i%2], keyDir), 0); !errors.Is(err, want) {
			t.Errorf("run %d gave %v, want %v", i+1, err, want)
		}
	}
}

func TestEachStackPinsItsOwnList(t *testing.T) {
	v := settledView(t, openPoll(t), t.TempDir())
	for box := range 3 {
		stack, own, other := &election.Stack{Box: &election.Box{Index: box}}, election.Hash{byte(box)}, election.Hash{byte(box + 1)}
		if first, second := v.pinList(stack, own), v.pinList(stack, other); first != nil || !errors.Is(second, ErrOtherList) {
			t.Errorf("box %d: its first list gave %v, and a second %v", box, first, second)
		}
	}
}

func TestOnlyThePartyCanNoteAShuffleAsVerified(t *testing.T) {
	p, dir := openPoll(t), t.TempDir()
	own, other := validShuffles{settledView(t, p, t.TempDir()), dir}, validShuffles{settledView(t, p, t.TempDir()), dir}
	other.Key = p.Key(election.Mixer, 1)
	own.Remember("one")
	other.Remember("two")
	if !own.Knows("one") || own.Knows("two") {
		t.Error("the notes are lost or mixed up")
	}
}

func TestSavedPollIsTrustedOnlyUnchanged(t *testing.T) {
	p := openPoll(t)
	list := p.Close()
	v, dir := settledView(t, p, t.TempDir()), t.TempDir()
	if err := p.Files().Save(dir); err != nil {
		t.Fatal(err)
	}
	v.log = &remote.Log{Log: record.OpenFolder(p.Election, dir)}
	must(v.log.Latest(t.Context()))
	if err := v.savePoll(t.Context()); err != nil {
		t.Fatal(err)
	}
	if saved, ok := v.loadPoll(); !ok || saved.Inputs[0] != list || saved.checkpoint.N != int64(len(p.Entries)) {
		t.Fatalf("loaded %v", saved.Inputs)
	}
	good := must(os.ReadFile(v.file(".poll")))
	for at := 0; at < len(good); at += 41 {
		good[at] ^= 1
		if err := os.WriteFile(v.file(".poll"), good, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, ok := v.loadPoll(); ok {
			t.Fatalf("a change to byte %d went unseen", at)
		}
		good[at] ^= 1
	}
}

func TestLaterPinIsNotTakenForAFork(t *testing.T) {
	v := settledView(t, openPoll(t), t.TempDir())
	if err := os.WriteFile(v.file(".pin"), []byte(`{"version": 2}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := v.pinList(&election.Stack{Box: v.Election.Boxes[0]}, election.Hash{}); err == nil || !strings.Contains(err.Error(), "has version 2") {
		t.Errorf("got %v", err)
	}
}

// Two branches of a fork may have different joint keys, and a proof holds under one only.
func TestAShuffleIsNotedAsVerifiedUnderOneJointKey(t *testing.T) {
	p, dir := electiontest.New(t, electiontest.Config{Mixers: 2}), t.TempDir()
	p.Post(&election.Start{})
	p.PostIssuerKeys()
	notes := func(second []group.Scalar) validShuffles {
		fork := p.Branch(t)
		fork.Post(fork.NewMixerKey(0, fork.MixerSecrets(0)), fork.NewMixerKey(1, second))
		return validShuffles{settledView(t, fork, t.TempDir()), dir}
	}
	doubled := p.MixerSecrets(1)
	doubled[0].Add(&doubled[0], &doubled[0])
	notes(p.MixerSecrets(1)).Remember("a shuffle")
	if !notes(p.MixerSecrets(1)).Knows("a shuffle") || notes(doubled).Knows("a shuffle") {
		t.Error("the note does not depend on the joint key alone")
	}
}

// The last mixer shows one valid list ahead of its attempt, and logs another. To pin the first would leave no result.
func TestAPreviewedListIsNeverDecrypted(t *testing.T) {
	p := openPoll(t)
	input := p.Shuffle(p.Close(), 0, 0, 1)
	shown := p.NewShuffle(2, 2, input, nil)
	v := settledView(t, p, t.TempDir())
	checked := make(notes, 1)
	v.Verifier = verifier.New(verifier.Config{State: p.State, Put: chunk.Discard, Chunks: p.Chunks, Memory: checked})
	add := func(from int) {
		for i, raw := range p.Entries[from:] {
			must(0, v.Verifier.Add(int64(from+i), must(p.Parse(raw))))
		}
	}
	p.FirstList()
	add(0)
	v.Verifier.Preview(p.Sign(shown))
	go func() { _ = v.Verifier.Run(t.Context()) }() // The test waits in vain if it fails.
	for range 3 {
		<-checked
	}
	if err := decrypt(t, v, 0); !errors.Is(err, ErrIncomplete) {
		t.Fatalf("with a preview of the last link, decrypting gave %v", err)
	}
	logged := len(p.Entries)
	p.Post(&election.Attempt{Mixer: 2, Number: 1, Shuffling: shown.Shuffling}, &election.Abandon{Mixer: 2, Number: 1})
	last := p.Shuffle(input, 2, 2)
	must(chunktest.WriteLike(v.Store.Put, last, p.Read(last)))
	add(logged)
	must(v.Verifier.Wait(t.Context(), func(s verifier.Status) bool { return s.Complete }))
	if err := decrypt(t, v, 0); err != nil || v.StackStatus(0).Last != last || last == shown.Output {
		t.Errorf("decrypting the logged list gave %v", err)
	}
}

// notes is a verifier.Memory that only tells of each check that passes.
type notes chan string

func (notes) Knows(string) bool       { return false }
func (n notes) Remember(check string) { n <- check }
