package board

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
	"hustings/web"
)

// pageFile is the data folder's copy of the election's voting page. With it, the
// replica still serves that page after an upgrade of the program.
const pageFile = "page.html"

// addPages serves the board page, and the one voting page that the manifest names.
func (r *replica) addPages(given []byte) error {
	if sum := sha256.Sum256(given); given != nil && sum != r.e.Page {
		return fmt.Errorf("the voting page has the hash %x, but the manifest names %s", sum, r.e.Page)
	}
	kept, _ := durable.ReadFile(r.path(pageFile), web.MaxPageSize) // Match passes over a missing or damaged copy.
	page, missing := web.Match(r.e.Page, given, kept)
	if missing == nil && !bytes.Equal(page, kept) {
		if err := durable.WriteFile(r.path(pageFile), page, 0o600); err != nil {
			return err
		}
	}
	if missing != nil && r.e.Page != (election.Hash{}) {
		r.log.Warn("serving no voting page", "reason", missing)
	}
	r.node.Public.Handle("GET /{$}", web.Handler(page, missing))
	r.node.Public.Handle("GET /board", web.Handler(web.BoardPage()))
	return nil
}
