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
// It answers with the note that it then holds. A note that has been overtaken replaces nothing.
func (r *replica) serveDeposit(w http.ResponseWriter, req *http.Request) error {
	offered, err := readBody(w, req, boardapi.MaxDepositSize)
	if err != nil {
		return err
	}
	caller, _ := r.node.Caller(req)
	path := r.path(fmt.Sprint("deposit-", caller.Index+1))
	r.depositing.Lock()
	defer r.depositing.Unlock()
	held, err := durable.ReadFile(path, boardapi.MaxDepositSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if req.Method != http.MethodPost || req.URL.RequestURI() != boardapi.DepositReplacing(held) {
		return node.Reply(w, node.BinaryType, held)
	}
	if err := durable.WriteFile(path, offered, 0o600); err != nil {
		return err
	}
	return node.Reply(w, node.BinaryType, offered)
}
