package verifier

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/decryption"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// SliceStatus is how far the decryption by slices of a complete chain has come.
type SliceStatus struct {
	// Digests holds every mixer's digest, by mixer, or is nil while one is missing.
	Digests []*election.SharesDigest
	// Slices holds every slice, by its number, or is nil while one is missing.
	Slices []election.Blob
	// Awaited lists the mixers who have yet to write the present kind of entry.
	Awaited []election.Party
	// Proved says that the slices are the right plaintexts. Failed says that they can
	// never be proved, or that a mixer has given up on them, so that full decryptions
	// are needed.
	Proved, Failed bool
}

// foldedSlices is the result of folding, which reduces a list and its slices to one
// weighted sum each. The mixers' proofs are about those sums.
type foldedSlices struct {
	slices []item
	// base and plaintext are as decryption.Params.FoldSlices returns them.
	base      group.Element
	plaintext []byte
	tallies   tallies
	// opened is set once every mixer's proof is valid and their sum is right.
	opened *openedStack
}

func (f *foldedSlices) isOf(parts []item) bool {
	return f != nil && slices.EqualFunc(f.slices, parts, func(a, b item) bool { return a.key == b.key })
}

func (f *foldedSlices) proves(parts []item) bool { return f.isOf(parts) && f.opened != nil }

// byMixer returns each mixer's first item of a kind, or else who has none.
func (b *Stack) byMixer(items []item, kind election.Kind) (found []item, missing []election.Party) {
	for i := range b.v.election.Mixers {
		if at := slices.IndexFunc(items, func(it item) bool { return it.Entry.Kind() == kind && it.author.Index == i }); at >= 0 {
			found = append(found, items[at])
		} else {
			missing = append(missing, mixer(i))
		}
	}
	if missing != nil {
		return nil, missing
	}
	return found, nil
}

// slicesOf returns the slices by their numbers, or nil while one is missing.
func (b *Stack) slicesOf(items []item) []item {
	parts, _ := b.byMixer(items, election.KindSlice)
	number := func(it item) int { return b.v.election.SliceOf(it.Entry.(*election.Slice).MixerBox) }
	slices.SortFunc(parts, func(a, b item) int { return number(a) - number(b) })
	return parts
}

func blobsOf(parts []item) (blobs []election.Blob) {
	for _, it := range parts {
		blobs = append(blobs, it.Entry.(*election.Slice).Plaintexts)
	}
	return blobs
}

func (b *Stack) sliceStatus(r *chain) (s SliceStatus) {
	digests, missing := b.byMixer(b.logged, election.KindSharesDigest)
	for _, it := range digests {
		s.Digests = append(s.Digests, it.Entry.(*election.SharesDigest))
	}
	if missing == nil {
		_, missing = b.byMixer(b.logged, election.KindSlice)
	}
	proofs, unproved := b.byMixer(b.logged, election.KindSliceProof)
	if missing == nil {
		missing = unproved
	}
	parts := b.slicesOf(b.logged)
	s.Slices, s.Awaited, s.Proved = blobsOf(parts), missing, b.folded.proves(parts)
	givenUp := func(it item) bool {
		list, names := it.decrypts()
		return it.decryption != nil || names && list != r.last.Index || it.shuffle == nil && b.verdicts.wrong(it)
	}
	judged := proofs != nil && !slices.ContainsFunc(proofs, func(it item) bool { return !b.verdicts.known(it) })
	s.Failed = !s.Proved && (judged || len(r.lost) > 0 || slices.ContainsFunc(b.logged, givenUp))
	return s
}

// planSlices folds the slices of a complete chain's last list, and then checks
// the mixers' proofs of them.
func (b *Stack) planSlices(r *chain, items []item) *job {
	parts, scope := b.slicesOf(items), b.v.config.Scope
	proofs, _ := b.byMixer(items, election.KindSliceProof)
	malformed := func(it item) bool { return b.verdicts.wrong(it) && b.verdicts[it.key].Check != CheckSlice }
	switch {
	case parts == nil || slices.ContainsFunc(parts, malformed):
		return nil
	case scope == ScopeChain && proofs == nil: // A mixer's own proof comes first.
		return nil
	case scope == ScopeChain && b.resultLogged:
		return nil
	case !b.folded.isOf(parts):
		fold := func(ctx context.Context, src chunk.Source) error { return b.fold(ctx, src, r.last, parts) }
		return &job{items: parts, whole: true, linger: b.lingerForResult(), run: fold}
	case proofs != nil && !b.verdicts.known(proofs[0]):
		folded := *b.folded
		return &job{items: proofs, whole: true, run: func(ctx context.Context, _ chunk.Source) error { return b.checkSliceProofs(ctx, folded, proofs) }}
	}
	return nil
}

// SliceStatement says that the parts hold the plaintexts of a list.
func SliceStatement(list election.Blob, parts []election.Blob) decryption.SliceStatement {
	s := decryption.SliceStatement{Count: list.Rows, List: list.Index}
	for _, part := range parts {
		s.Slices = append(s.Slices, part.Index)
	}
	return s
}

// fold weighs the slices against the list and, beside that, tallies them.
func (b *Stack) fold(ctx context.Context, src chunk.Source, last election.Blob, parts []item) error {
	m, blobs := b.mix, blobsOf(parts)
	list, err := m.OpenList(ctx, src, last)
	if err != nil {
		return err
	}
	opened := make([]lists.List, len(parts))
	for i := range parts {
		if opened[i], err = m.OpenList(ctx, src, blobs[i]); err != nil {
			return b.rejectSlices(ctx, src, parts, err)
		}
	}
	folded := &foldedSlices{slices: parts, tallies: m.newTallies()}
	var tallying errgroup.Group
	if b.v.config.Scope >= ScopeCount {
		tallying.Go(func() error { return folded.tallies.addSlices(ctx, opened) })
	}
	folded.base, folded.plaintext, err = m.Decryption.FoldSlices(ctx, SliceStatement(last, blobs), list, opened, b.progress(parts...))
	tallyErr := tallying.Wait()
	if err != nil {
		return b.rejectSlices(ctx, src, parts, err)
	} else if tallyErr != nil {
		return tallyErr
	}
	b.update(func() { b.folded = folded })
	return nil
}

// rejectSlices names every malformed slice, if folding has failed on one. It returns any other failure.
func (b *Stack) rejectSlices(ctx context.Context, src chunk.Source, parts []item, failure error) error {
	if verdictOf(failure) == nil {
		return failure
	}
	found := verdicts{}
	for i, blob := range blobsOf(parts) {
		slice, err := b.mix.OpenList(ctx, src, blob)
		if err == nil {
			err = b.mix.Decryption.CheckSlice(ctx, slice, blob.Rows)
		}
		if verdict := verdictOf(err); verdict != nil {
			found[parts[i].key] = verdict
		} else if err != nil {
			return err
		}
	}
	if len(found) == 0 {
		return lists.ErrUnrepeatable
	}
	b.update(func() { maps.Copy(b.verdicts, found) })
	return nil
}

// checkSliceProofs judges every mixer's proof, and then the slices themselves.
func (b *Stack) checkSliceProofs(ctx context.Context, folded foldedSlices, proofs []item) error {
	m, found := b.mix, verdicts{}
	var sums, lots []decryption.Part
	for _, it := range proofs {
		proof := it.Entry.(*election.SliceProof)
		prover, err := m.Prover(it.author, proof.Mixer)
		var sum, lot decryption.Part
		if err == nil {
			sum, err = m.verifyRow(ctx, prover, folded.base, proof.Sum, CheckSliceProof, "its shares of the weighted sum")
		}
		if err == nil {
			lot, err = m.verifyLot(ctx, prover, proof.Lot)
		}
		found[it.key] = verdictOf(err)
		if err == nil {
			sums = append(sums, sum)
			lots = append(lots, lot)
		} else if found[it.key] == nil {
			return err
		}
	}
	if len(sums) == len(proofs) {
		plaintext, err := m.Decryption.OpenRow(ctx, folded.base, sums)
		if err != nil {
			return err
		}
		lot, err := m.Decryption.OpenRow(ctx, m.LotBase, lots)
		if err != nil {
			return err
		}
		if bytes.Equal(plaintext, folded.plaintext) {
			folded.opened = &openedStack{tallies: folded.tallies, lot: lot}
		}
	}
	b.update(func() {
		maps.Copy(b.verdicts, found)
		b.folded = &folded
	})
	return nil
}

// planBlame finds out who spoiled the slices, once full decryptions have given the true
// shares and plaintexts. It blames a mixer whose digest names other shares than the
// true ones. It blames a wrong slice only if every digest is right, since an honest
// mixer that was given wrong shares also makes a wrong slice.
func (b *Stack) planBlame(r *chain, decryptions []item) *job {
	var judged []item
	found, trueDigests := verdicts{}, 0
	for _, it := range b.logged {
		digest, ok := it.Entry.(*election.SharesDigest)
		own := slices.IndexFunc(decryptions, func(d item) bool { return d.decryptsOwn(it.author.Index) })
		switch {
		case !ok || own < 0 || digest.List != r.last.Index:
		case decryptions[own].decryption.Shares.Index == digest.Shares:
			trueDigests++
		case !b.verdicts.known(it):
			judged = append(judged, it)
			found[it.key] = &lists.CheckError{Check: CheckDigest, Reason: "it gave the other mixers shares that are not those which it later proved"}
		}
	}
	mixers := len(b.v.election.Mixers)
	for _, it := range b.logged {
		slice, ok := it.Entry.(*election.Slice)
		if !ok || trueDigests < mixers || b.verdicts.known(it) {
			continue
		}
		var hashes []election.Hash
		for i := b.v.election.SliceOf(slice.MixerBox); i < len(b.opened.chunks); i += mixers {
			hashes = append(hashes, b.opened.chunks[i])
		}
		if want, _ := chunk.WriteIndex(chunk.Discard, 0, 1, hashes); want.Index != slice.Plaintexts.Index { // Discard cannot fail.
			judged = append(judged, it)
			found[it.key] = &lists.CheckError{Check: CheckSlice, Reason: "it does not hold the plaintexts that the shares give"}
		}
	}
	if judged == nil {
		return nil
	}
	return &job{items: judged, whole: true, run: func(context.Context, chunk.Source) error {
		b.update(func() { maps.Copy(b.verdicts, found) })
		return nil
	}}
}
