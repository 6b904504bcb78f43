// Package tessera tests that an outside client of C2SP tiles can read a record.
package tessera

import (
	"bytes"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/tessera/client"
	"golang.org/x/mod/sumdb/note"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestTesseraReadsTheLog(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Members: 400})
	p.Open()
	vote := []count.Marks{{{1}, {2}, {count.For}}}
	p.Vote(slices.Repeat(vote, 100)...)
	earlierNote := p.Files()[record.CheckpointFile]
	p.Vote(slices.Repeat(vote, 300)...)
	p.Close()
	p.Finish()

	server := httptest.NewServer(p.Files())
	defer server.Close()
	ctx, fetcher := t.Context(), must(client.NewHTTPFetcher(must(url.Parse(server.URL)), server.Client()))
	verifier := must(note.NewVerifier(must(note.NewEd25519VerifierKey(record.KeyName(0), p.Replicas[0].SigningKey[:]))))
	origin := record.Origin(p.Election)
	latest, _, _, err := client.FetchCheckpoint(ctx, fetcher.ReadCheckpoint, verifier, origin)
	if err != nil || latest.Size != uint64(len(p.Entries)) {
		t.Fatalf("the checkpoint is %+v: %v", latest, err)
	}

	builder := must(client.NewProofBuilder(ctx, latest.Size, fetcher.ReadTile))
	for i := uint64(0); i < latest.Size; i++ {
		entry := must(client.GetEntryBundle(ctx, fetcher.ReadEntryBundle, i/record.TileWidth, latest.Size)).Entries[i%record.TileWidth]
		path := must(builder.InclusionProof(ctx, i))
		err := proof.VerifyInclusion(rfc6962.DefaultHasher, i, latest.Size, rfc6962.DefaultHasher.HashLeaf(entry), path, latest.Hash)
		if err != nil || !bytes.Equal(entry, p.Entries[i]) {
			t.Fatalf("entry %d is %x: %v", i, entry, err)
		}
	}

	earlier := must(record.OpenCheckpoint(p.Election, earlierNote))
	path := must(builder.ConsistencyProof(ctx, uint64(earlier.N), latest.Size))
	if err := proof.VerifyConsistency(rfc6962.DefaultHasher, uint64(earlier.N), latest.Size, path, earlier.Hash[:], latest.Hash); err != nil {
		t.Error(err)
	}
}
