package intake

import (
	"net/http"
	"strconv"

	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
)

// A withdrawal or correction can come between a member's claim and their ballot. The ballot counts, and the member is
// told beside the receipt. A question to the claim side would show it when they cast, so the intake node tells them.

// changesHeader gives the number of changes with each answer to a ballot, so that a device asks for them only if it lacks one.
const changesHeader = "Hustings-Changes"

// withChanges adds changesHeader to a handler's answers.
func (in *intake) withChanges(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		count := in.changes.News.Load().Count
		if count > 0 {
			w.Header().Set(changesHeader, strconv.Itoa(count))
			w.Header().Set("Access-Control-Expose-Headers", changesHeader)
		}
		next.ServeHTTP(w, r)
	})
}

func (in *intake) serveChanges(w http.ResponseWriter, r *http.Request) error {
	class, err := boardapi.Audience(in.Election, r.FormValue(boardapi.ClassQuery))
	if err != nil {
		return err
	}
	news := in.changes.News.Load()
	list, err := in.sieve.Sift(news.Receipts, news.Count, class, -1)
	if err != nil {
		return err
	}
	return node.Reply(w, node.JSONType, list)
}
