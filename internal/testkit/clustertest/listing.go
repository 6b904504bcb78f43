package clustertest

import (
	"context"
	"net/http"
	"strconv"

	"hustings/internal/crypto/hashtree"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
)

// StartListing runs, in place of the replicas, servers that list the entries of the poll in
// memory. The first lies: it shows only the last few of each answer. Other requests go to rest.
func (c *Cluster) StartListing(shown int, rest http.HandlerFunc) {
	var hashes hashtree.Hashes
	hashes.Add(c.Entries...)
	checkpoint, err := record.OpenCheckpoint(c.Election, c.Files()[record.CheckpointFile])
	c.Check(err)
	receipts := make([]*record.Receipt, len(c.Entries))
	for i, raw := range c.Entries {
		receipts[i] = &record.Receipt{Entry: raw, Index: int64(i), Proof: hashes.Prove(checkpoint.N, int64(i)), Checkpoint: checkpoint}
	}
	for replica := range c.Replicas {
		c.StartNode(election.Party{Role: election.Board, Index: replica}, func(ctx context.Context, n *node.Node) error {
			n.Private.Handle("/", rest)
			n.Private.HandleFunc("GET /entries", func(w http.ResponseWriter, r *http.Request) {
				from, _ := strconv.Atoi(r.FormValue("from")) // Without it, the list starts at 0.
				var texts []string
				for _, receipt := range receipts[from:] {
					if election.Kind(receipt.Entry[0]).String() == r.FormValue("kind") {
						texts = append(texts, string(receipt.Text()))
					}
				}
				if replica == 0 {
					texts = texts[max(0, len(texts)-shown):]
				}
				_ = node.ReplyJSON(w, r, texts) // Texts can be marshalled.
			})
			return n.Serve(ctx)
		})
	}
}
