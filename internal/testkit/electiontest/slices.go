package electiontest

import (
	"slices"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder/decrypter"
)

// SliceFaults says, by mixer, what goes wrong in a decryption by slices.
type SliceFaults struct {
	// Shares changes what a mixer gives the others, and Slice what it makes of theirs.
	Shares, Slice map[int]Spoil
	// Proof changes its proof.
	Proof map[int]func(*election.SliceProof)
}

// DecryptBySlices posts every mixer's digest, slice and proof for a list.
func (p *Poll) DecryptBySlices(list election.Blob, faults SliceFaults) {
	p.t.Helper()
	p.Post(p.NewSlices(list, faults)...)
}

// NewSlices returns every mixer's digest for a list, then their slices, and then their proofs.
func (p *Poll) NewSlices(list election.Blob, faults SliceFaults) (entries []election.Entry) {
	p.t.Helper()
	m, mixers := p.mix(), len(p.Mixers)
	size := m.Params.ShareSize()
	shares := make([][][]byte, election.Blob{Rows: list.Rows, RowSize: size}.Chunks()) // by chunk, then by mixer
	for mixer := range mixers {
		rows := p.sharesOf(p.MixerSecrets(mixer), list, faults.Shares[mixer])
		blob, err := chunktest.Write(chunk.Discard, size, rows)
		p.check(err)
		for i, part := range slices.Collect(slices.Chunk(rows, blob.ChunkRows()*size)) {
			shares[i] = append(shares[i], part)
		}
		entries = append(entries, &election.SharesDigest{MixerBox: election.MixerBox{Mixer: mixer, Box: p.Box}, List: list.Index, Shares: blob.Index})
	}
	parts := make([]election.Blob, mixers)
	for mixer := range mixers {
		who, rows := election.MixerBox{Mixer: mixer, Box: p.Box}, []byte(nil)
		for i := p.SliceOf(who); i < len(shares); i += mixers {
			plaintexts, err := m.Decryption.Plaintexts(p.t.Context(), p.list(list), list.Rows, i, shares[i])
			p.check(err)
			rows = append(rows, plaintexts...)
		}
		if spoil := faults.Slice[mixer]; spoil != nil {
			spoil(rows)
		}
		parts[p.SliceOf(who)] = p.Write(size, rows)
		entries = append(entries, &election.Slice{MixerBox: who, Plaintexts: parts[p.SliceOf(who)]})
	}
	for mixer := range mixers {
		proof, err := decrypter.ProveSlices(p.t.Context(), m, p.Chunks, mixer, p.MixerSecrets(mixer)[:m.Stack.Width()], list, parts)
		p.check(err)
		if spoil := faults.Proof[mixer]; spoil != nil {
			spoil(proof)
		}
		entries = append(entries, proof)
	}
	return entries
}
