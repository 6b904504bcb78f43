package electiontest

import (
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
)

// This file holds a Walk's entries after the close. Each is about the current stack.

func (w *Walk) stackIn(status verifier.Status) *verifier.StackStatus {
	return status.Stacks[slices.IndexFunc(status.Stacks, func(s *verifier.StackStatus) bool { return s.Mix.Stack.Index == w.Box })]
}

func (w *Walk) advanceMix() {
	status := w.Settled()
	box := w.stackIn(status)
	switch {
	case status.Count != nil:
		w.offer(&election.Result{List: status.ChainEnds(), Count: w.Expected().Digest()})
	case w.State.Summary().Sealed && (box.Complete || w.oneIn(3)):
		w.advanceSeal()
	case !box.Complete && w.oneIn(8):
		w.standIn(w.IntN(len(w.Mixers)))
	case !box.Complete && len(box.Chain) > 0 && w.oneIn(4): // The last link's author goes again.
		w.shuffle(box.Order[len(box.Chain)-1], len(box.Chain), box.Last)
	case !box.Complete:
		w.shuffle(box.Order[len(box.Chain)], len(box.Chain), box.Last)
	case box.Opened && !w.oneIn(3):
	case w.Has(election.KindSlice) && box.Slices.Digests == nil && !w.oneIn(3):
		w.offer(w.slices(box.Last)...)
	case box.Opened:
		for _, mixer := range w.AllMixers() {
			w.decrypt(election.Party{Role: election.Mixer, Index: mixer}, mixer, box.Last)
		}
	default:
		w.decrypt(pick(w, box.Undecrypted...), w.lostMixer(), box.Last)
	}
}

func (w *Walk) meddleInMix() {
	box, mixer := w.stackIn(w.Settled()), w.IntN(len(w.Mixers))
	list := pick(w, box.Last, box.Last, pick(w, append(w.lists[w.Box], box.Input)...))
	w.doOne(
		func() { w.shuffle(w.anyHolder(), w.IntN(len(w.Mixers)+1), list) },
		func() {
			at := w.IntN(len(box.Order))
			w.shuffle(box.Order[at], at, list)
		},
		func() {
			w.offer(&election.Abandon{Mixer: mixer, Box: w.Box, Number: w.nextNumber(election.KindAttempt, mixer) - 1})
		},
		func() { w.publish(w.perhapsFalse(list)) },
		func() {
			for _, voter := range w.Perm(len(w.Mixers))[:1+w.IntN(len(w.Mixers))] {
				w.offer(&election.Move{Mixer: voter, Target: mixer, Round: w.State.Mixer(mixer).Moves})
			}
		},
		func() { w.standIn(mixer) },
		func() { // Any box, though it may begin no stack.
			digest := &election.SharesDigest{MixerBox: election.MixerBox{Mixer: mixer, Box: w.IntN(len(w.Boxes))}, List: list.Index}
			w.offer(digest)
		},
		func() { w.decrypt(w.anyHolder(), pick(w, mixer, w.lostMixer()), list) },
		func() { w.offer(pick(w, w.slices(list)...)) },
	)
}

func (w *Walk) standIn(target int) {
	for _, voter := range w.Perm(len(w.Custodians)) {
		if !w.oneIn(4) {
			w.offer(&election.StandIn{Custodian: voter, Target: target})
		}
	}
}

func (w *Walk) anyHolder() election.Party {
	return pick(w, append(w.EscrowHolders(election.Mixer, -1), w.EscrowHolders(election.Custodian, -1)...)...)
}

// lostMixer returns a mixer that is lost, or else the first.
func (w *Walk) lostMixer() int {
	lost := slices.DeleteFunc(w.AllMixers(), func(i int) bool { return !w.State.Lost(i) })
	if len(lost) == 0 {
		return 0
	}
	return pick(w, lost...)
}

// spoil sometimes copies the last element of a party's rows over the first.
func (w *Walk) spoil() Spoil {
	if !w.oneIn(9) {
		return nil
	}
	return func(rows []byte) { copy(rows, rows[max(0, len(rows)-group.ElementSize):]) }
}

// perhapsFalse sometimes puts another blob in a blob's place: a malformed one, one with a changed
// or invalid element, or any list of any box.
func (w *Walk) perhapsFalse(b election.Blob) election.Blob {
	if !w.oneIn(16) {
		return b
	}
	rows := w.Read(b)
	switch how := w.IntN(5); {
	case how == 0:
		b.Index = w.Write(1, append(rows, 0)).Index
	case how == 1:
		stack := pick(w, w.Settled().Stacks...)
		b.Index = pick(w, append(w.lists[stack.Mix.Stack.Index], stack.Input)...).Index
	case how == 2 || len(rows) == 0:
		var err error
		b.Index, err = w.Chunks.Put([]byte("no index"))
		w.check(err)
	default:
		rows[w.IntN(len(rows)/32)*32+pick(w, 0, 31)] ^= pick[byte](w, 2, 0x80)
		b = w.WriteLike(b, rows)
	}
	return b
}

func (w *Walk) publish(list election.Blob) {
	w.offer(&election.MiddleList{MixerBox: election.MixerBox{Mixer: w.IntN(len(w.Mixers)), Box: w.Box}, List: list})
}

// shuffle offers a shuffle, with the entries that must come before.
func (w *Walk) shuffle(author election.Party, position int, input election.Blob) {
	kind := election.KindAttempt
	if author.Role == election.Custodian {
		kind = election.KindStandInShuffle
	}
	shape := shuffle.Statement{Count: input.Rows, Rows: 1 + w.IntN(64)}
	if _, err := w.mix().Params.ShapeOf(shape); err != nil || !w.Insecure() {
		shape.Rows = w.mix().Params.DefaultRows(input.Rows)
	}
	c := w.shuffleBy(author, w.nextNumber(kind, author.Index), position, input, shape.Rows, w.spoil())
	w.lists[w.Box] = append(w.lists[w.Box], c.Output)
	c.Proof, c.Output = w.perhapsFalse(c.Proof), w.perhapsFalse(c.Output)
	if w.oneIn(30) {
		c.Rows = pick(w, 0, 1, 31, 32, 33, 36, 64, 72, 1<<16-1)
	}
	if author.Role == election.Custodian {
		w.offer(&election.StandInShuffle{Custodian: author.Index, Number: c.Number, Shuffling: c.Shuffling, Output: c.Output, Proof: c.Proof})
		return
	}
	if w.State.Attempting(c.Mixer, w.Box) {
		w.offer(&election.Abandon{Mixer: c.Mixer, Box: w.Box, Number: c.Number - 1})
	}
	w.offer(&election.Attempt{Mixer: c.Mixer, Number: c.Number, Shuffling: c.Shuffling}, c)
}

// slices returns all the entries of a decryption by slices.
func (w *Walk) slices(list election.Blob) []election.Entry {
	cheat := w.IntN(len(w.Mixers))
	entries := w.NewSlices(list, SliceFaults{Shares: map[int]Spoil{cheat: w.spoil()}, Slice: map[int]Spoil{cheat: w.spoil()}})
	for _, entry := range entries {
		if slice, ok := entry.(*election.Slice); ok {
			slice.Plaintexts = w.perhapsFalse(slice.Plaintexts)
		}
	}
	return entries
}

// decrypt offers a holder's decryption for a mixer, or the holder's own.
func (w *Walk) decrypt(author election.Party, mixer int, list election.Blob) {
	var entry election.Entry = &election.Decryption{Mixer: author.Index}
	secrets := w.MixerSecrets(author.Index % len(w.Mixers))
	if len(w.Custodians) > 0 && w.HolderNumber(author, mixer) > 0 && (author.Role == election.Custodian || w.State.Lost(mixer) && w.oneIn(2)) {
		var err error
		secrets, err = w.HolderSecrets(election.Escrows(w.State.Notices(0), mixer), author, w.keys[author].Box())
		w.check(err)
		entry = &election.HolderDecryption{Holder: author, Decryption: election.Decryption{Mixer: mixer}}
	}
	w.decryptInto(entry, secrets, list, w.spoil())
	d := election.DecryptionOf(entry)
	d.Shares = w.perhapsFalse(d.Shares)
	for d.Number = 1; ; d.Number++ {
		if refusal := w.State.Peek(entry).Refusal; refusal == nil || refusal.Reason != election.Taken {
			break
		}
	}
	w.offer(entry)
}
