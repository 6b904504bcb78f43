package verifier

import (
	"context"
	"crypto/sha256"
	"slices"

	"hustings/internal/crypto/shuffle/decryption"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// openedStack is a stack's last list, decrypted.
type openedStack struct {
	tallies tallies
	// lot is the plaintext that the seed of the lots comes from.
	lot []byte
	// chunks holds the hash of each chunk of the plaintexts.
	chunks []election.Hash
}

// planDecryptions checks the full decryptions of a complete chain's last list.
func (b *Stack) planDecryptions(r *chain, items []item) *job {
	if scope := b.v.config.Scope; scope < ScopeCount || scope < ScopeAll && b.folded.proves(b.slicesOf(items)) {
		return nil
	}
	chosen, missing := r.decryptions(items, func(it item) bool { return !b.verdicts.wrong(it) })
	if missing == nil && b.opened == nil {
		for i := range chosen {
			chosen[i].verified = b.verdicts.known(chosen[i])
		}
		return &job{items: chosen, whole: true, run: func(ctx context.Context, src chunk.Source) error {
			return b.checkDecryptions(ctx, src, chosen, true)
		}}
	}
	// The list cannot be opened until every decryption has come. Those that are here
	// are checked meanwhile. That shortens the final pass, and names a wrong one
	// without delay.
	batch := slices.DeleteFunc(slices.Clone(chosen), func(it item) bool { return b.verdicts.known(it) || it.Index == previewed })
	if len(batch) > 0 {
		return &job{items: batch, run: func(ctx context.Context, src chunk.Source) error { return b.checkDecryptions(ctx, src, batch, false) }}
	}
	if b.opened != nil && b.v.config.Scope == ScopeAll {
		return b.planBlame(r, chosen)
	}
	return nil
}

// CheckDecryption verifies a full decryption now, whether or not it is in the log.
// The keys must be complete. A *lists.CheckError says that the entry is wrong.
func (b *Stack) CheckDecryption(ctx context.Context, entry election.Entry) error {
	it := b.newItem(election.Notice{Index: previewed, Entry: entry})
	b.v.mu.Lock()
	known := b.verdicts.known(it)
	b.v.mu.Unlock()
	if !known {
		ctx, cancel := context.WithCancel(ctx) // Ends the fetching.
		defer cancel()
		if err := b.checkDecryptions(ctx, b.v.config.Chunks, []item{it}, false); err != nil {
			return err
		}
	}
	b.v.mu.Lock()
	defer b.v.mu.Unlock()
	if verdict := b.verdicts[it.key]; verdict != nil {
		return &lists.CheckError{Check: verdict.Check, Reason: verdict.Reason}
	}
	return nil
}

// checkDecryptions checks decryptions of one list in one pass. If open is set they
// suffice to open the list, and the same pass tallies the plaintexts.
func (b *Stack) checkDecryptions(ctx context.Context, src chunk.Source, decryptions []item, open bool) error {
	m, first := b.mix, decryptions[0].decryption
	list, err := m.OpenList(ctx, src, m.Election.List(m.Stack.Box, first.Shares.Rows, first.List))
	if err != nil {
		return b.reject(decryptions[0], err)
	}
	shares, lots := make([]decryption.Part, len(decryptions)), make([]decryption.Part, len(decryptions))
	for i, it := range decryptions {
		if shares[i], lots[i], err = m.readDecryption(ctx, src, it); err != nil {
			return b.reject(it, err)
		}
	}
	var opened *openedStack
	if open {
		opened = &openedStack{tallies: m.newTallies()}
		if opened.lot, err = m.Decryption.OpenRow(ctx, m.LotBase, lots); err != nil {
			return err
		}
		err = m.Decryption.Open(ctx, list, shares, func(plaintexts []byte) error {
			opened.tallies.addChunk(len(opened.chunks), plaintexts)
			opened.chunks = append(opened.chunks, sha256.Sum256(plaintexts))
			return nil
		}, b.progress(decryptions...))
	} else {
		err = m.Decryption.Verify(ctx, list, shares, b.progress(decryptions...))
	}
	verdict, valid := verdictOf(err), decryptions
	if verdict != nil {
		valid = decryptions[:verdict.Index]
		opened = nil
	} else if err != nil {
		return err
	}
	b.update(func() {
		for _, it := range valid {
			b.verdicts[it.key] = nil
		}
		if verdict != nil {
			b.verdicts[decryptions[verdict.Index].key] = verdict
		}
		if opened != nil {
			b.opened = opened
		}
	})
	return nil
}

// readDecryption returns a decryption's shares in the form that package decryption
// checks, and its part of the lot, which it checks itself.
func (m *Mix) readDecryption(ctx context.Context, src chunk.Source, it item) (shares, lot decryption.Part, err error) {
	d := it.decryption
	if shares.Statement, err = m.SharesStatement(it.Entry); err != nil {
		return shares, lot, err
	}
	if lot, err = m.verifyLot(ctx, shares.Statement, d.Lot); err != nil {
		return shares, lot, err
	}
	if len(d.Proof) != decryption.ProofSize {
		return shares, lot, &lists.CheckError{Check: "D1", Reason: "the proof has the wrong length"}
	}
	shares.Proof = decryption.Proof(d.Proof)
	shares.Verified = it.verified
	shares.Coefficient, lot.Coefficient = it.weight, it.weight
	shares.Shares, err = m.OpenList(ctx, src, d.Shares)
	return shares, lot, err
}
