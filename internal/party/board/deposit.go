package board

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"

	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/durable"
)

// serveDeposit keeps one sealed note for each registrar, by which it notices that its machine has lost envelopes.
func (r *replica) serveDeposit(w http.ResponseWriter, req *http.Request) error {
	caller, _ := r.node.Caller(req)
	path := r.path(fmt.Sprint("deposit-", caller.Index+1))
	if req.Method == http.MethodPost {
		sealed, err := readBody(w, req, boardapi.MaxDepositSize)
		if err != nil {
			return err
		}
		return durable.WriteFile(path, sealed, 0o600)
	}
	sealed, err := durable.ReadFile(path, boardapi.MaxDepositSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return node.Reply(w, node.BinaryType, sealed)
}
