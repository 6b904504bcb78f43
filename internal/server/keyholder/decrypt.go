package keyholder

import (
	"context"
	"errors"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/keyholder/decrypter"
)

// DecryptionTask is one decryption of a stack's last list.
type DecryptionTask struct {
	Box int
	// Mixer is whose keys are used: the party's own, or a lost mixer's in escrow.
	Mixer int
	// Number is that of the entry which will carry the shares in full.
	Number int
	// ForSlices says that the shares go only to the other mixers, and that the entry is their digest.
	ForSlices bool
}

// Owes returns the party's next full decryption of a stack for a mixer, unless the
// log already holds a valid one. The stack's chain must be complete.
func (v *View) Owes(ctx context.Context, box, mixer int) (DecryptionTask, bool, error) {
	task, status := DecryptionTask{Box: box, Mixer: mixer, Number: 1}, v.StackStatus(box)
	var last election.Entry
	for _, n := range status.Entries {
		if d := election.DecryptionOf(n.Entry); d != nil && d.Mixer == mixer {
			if author, _ := v.Election.Author(n.Entry); author == v.Self {
				last = n.Entry
				task.Number = d.Number + 1
			}
		}
	}
	if last == nil || election.DecryptionOf(last).List != status.Last.Index {
		return task, true, nil
	}
	err := v.Verifier.Stack(box).CheckDecryption(ctx, last)
	if Wrong(err) {
		return task, true, nil
	}
	return task, false, err
}

// The refusals of MayDecrypt.
var (
	ErrPollOpen   = errors.New("refusing to decrypt anything but a whole stack of a closed poll")
	ErrIncomplete = errors.New("refusing to decrypt before the whole chain of shuffles is verified")
	ErrSealed     = errors.New("refusing to decrypt before the replicas have unsealed the ballots")
	ErrHeld       = errors.New("refusing to decrypt before this machine's clock shows the time until which the result is held")
	ErrVoid       = errors.New("refusing to decrypt a round that is void")
	ErrNotInChain = errors.New("refusing to decrypt a chain that lacks this mixer's own shuffle")
	ErrNotLost    = errors.New("refusing to decrypt for a mixer that no majority of custodians has voted to stand in for")
)

func (v *View) isMixer(index int) bool {
	return v.Self == election.Party{Role: election.Mixer, Index: index}
}

// MayDecrypt returns nil if the party may now decrypt a stack with a mixer's keys, and
// otherwise the reason why not.
func (v *View) MayDecrypt(status verifier.StackStatus, mixer int) error {
	switch last := status.LastList(); {
	case status.Mix == nil:
		return ErrPollOpen
	case v.State.Summary().Void:
		return ErrVoid
	case last == nil:
		return ErrIncomplete
	case v.Self.Role == election.Mixer && !last.ShuffledBy(v.Self):
		return ErrNotInChain
	case !v.isMixer(mixer) && !v.State.Lost(mixer):
		return ErrNotLost
	}
	return v.checkSeal()
}

// secrets returns the keys with which the party decrypts a stack: its own, or its shares
// of a lost mixer's. Whatever releases a share gets its keys here, so this is where
// MayDecrypt is enforced and the list is pinned.
func (v *View) secrets(status verifier.StackStatus, mixer int) (secrets []group.Scalar, err error) {
	if err := v.MayDecrypt(status, mixer); err != nil {
		return nil, err
	}
	stack := status.LastList().Mix().Stack
	if err := v.pinList(stack, status.LastList().Blob().Index); err != nil {
		return nil, err
	}
	if v.isMixer(mixer) {
		secrets = v.Key.BallotSecrets(v.Election)
	} else if secrets, err = v.Election.HolderSecrets(election.Escrows(v.State.Notices(0), mixer), v.Self, v.Key.Box()); err != nil {
		return nil, err
	}
	return secrets[:stack.Width()], nil
}

// provingShare is the part of a full decryption's time that its proof takes.
const provingShare = 0.12

// Decrypt decrypts the last list of a stack's chain. It gives sink each chunk of shares
// as it is made, and then their index. It returns the entry to post. The caller has no
// way to choose another list.
func (v *View) Decrypt(ctx context.Context, t DecryptionTask, sink chunk.Sink, work lists.Work) (election.Entry, error) {
	status := v.StackStatus(t.Box)
	secrets, err := v.secrets(status, t.Mixer)
	if err != nil {
		return nil, err
	}
	prover, err := status.Mix.Prover(v.Self, t.Mixer)
	if err != nil {
		return nil, err
	}
	done, err := v.Cores.Start(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	list, err := status.Mix.OpenList(ctx, v.Swarm, status.Last)
	if err != nil {
		return nil, err
	}
	work, params := v.Cores.During(work), status.Mix.Params
	if work.Store != nil && v.isMixer(t.Mixer) {
		work.Store = stepsAfterAhead{work.Store, &v.ahead, t.Box}
	}
	shares, sharesEnd := chunk.NewWriter(sink, params.ShareSize()), 1.0
	if !t.ForSlices {
		sharesEnd -= provingShare
	}
	emit := func(rows []byte) error {
		_, err := shares.Write(rows)
		return err
	}
	if err := status.Mix.Decryption.Shares(ctx, secrets, prover.Keys, list, status.Last.Rows, emit, part(work, 0, sharesEnd)); err != nil {
		return nil, err
	}
	d := election.Decryption{Mixer: t.Mixer, Number: t.Number, Box: t.Box, List: status.Last.Index}
	if d.Shares, err = shares.Finish(); err != nil {
		return nil, err
	}
	if t.ForSlices {
		return &election.SharesDigest{MixerBox: election.MixerBox{Mixer: t.Mixer, Box: t.Box}, List: d.List, Shares: d.Shares.Index}, nil
	}
	var entry election.Entry = &d
	if !v.isMixer(t.Mixer) {
		entry = &election.HolderDecryption{Holder: v.Self, Decryption: d}
	}
	return entry, decrypter.Prove(ctx, status.Mix, entry, secrets, list, part(work, sharesEnd, 1))
}

// ProveSlices returns a mixer's proof for a stack's slices, which must all be in the log.
func (v *View) ProveSlices(ctx context.Context, box int) (*election.SliceProof, error) {
	status := v.StackStatus(box)
	secrets, err := v.secrets(status, v.Self.Index)
	if err != nil {
		return nil, err
	}
	return decrypter.ProveSlices(ctx, status.Mix, v.Swarm, v.Self.Index, secrets, status.Last, status.Slices.Slices)
}

// part makes one operation's progress run between two fractions of the whole.
func part(work lists.Work, from, to float64) lists.Work {
	report := work.Progress
	work.Progress = func(fraction float64) { report(from*(1-fraction) + to*fraction) }
	return work
}

// Wrong reports whether err is a verdict on a list or proof, and so will not pass with time.
func Wrong(err error) bool {
	return errors.As(err, new(*lists.CheckError)) || errors.Is(err, chunk.ErrMalformed)
}
