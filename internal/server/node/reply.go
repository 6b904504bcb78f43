package node

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"

	"hustings/internal/protocol/election"
	"hustings/internal/server/overload"
	"hustings/internal/transport/remote"
)

// The types of an answer.
const (
	BinaryType = "application/octet-stream"
	TextType   = "text/plain; charset=utf-8"
	JSONType   = "application/json"
)

// CacheForEver is the Cache-Control of an answer whose URL can never give another.
const CacheForEver = "public, max-age=31536000, immutable"

// A Handler answers a request, or returns the problem to answer it with.
type Handler func(http.ResponseWriter, *http.Request) error

// Answer makes an http.HandlerFunc of a Handler, and refuses the request with any error that it returns.
func (n *Node) Answer(h Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := h(w, r); err != nil {
			n.Refuse(w, r, err)
		}
	}
}

// CheckAsked refuses a request that names another election. A page that was left open must not take a later election's answers for its own.
func (n *Node) CheckAsked(r *http.Request) error { return CheckAsked(n.Election, r) }

// CheckAsked is the Node's, for any election.
func CheckAsked(e *election.Election, r *http.Request) error {
	wanted := r.URL.Query().Get(remote.ElectionQuery)
	if wanted != "" && wanted != e.ID.String() {
		return remote.Problemf(remote.OtherElection, "this node holds another election, %s", e.ID)
	}
	return nil
}

// Reply ends a Handler with an answer, which is not cached unless the handler has said otherwise.
func Reply(w http.ResponseWriter, contentType string, body []byte) error {
	header := w.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.Itoa(len(body)))
	if header.Get("Cache-Control") == "" {
		header.Set("Cache-Control", "no-store")
	}
	_, _ = w.Write(body) // A client that has gone needs no answer.
	return nil
}

// ReplyJSON ends a Handler with a value.
func ReplyJSON(w http.ResponseWriter, req *http.Request, v any) error {
	body, err := json.Marshal(v)
	if err != nil {
		return err
	}
	overload.Charge(req.Context(), len(body))
	return Reply(w, JSONType, append(body, '\n'))
}

// Answering returns a handler that gives a body of at most limit bytes to answer, and replies with JSON.
func Answering[T any](limit int64, answer func(context.Context, []byte) (T, error)) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
		if err != nil {
			return remote.Problemf(election.Malformed, "the request is cut short, or has more than %d bytes", limit)
		}
		answered, err := answer(r.Context(), body)
		if err != nil {
			return err
		}
		return ReplyJSON(w, r, answered)
	}
}

// Number reads a whole number from a request.
func Number(name, text string) (int, error) {
	n, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, remote.Problemf(election.Malformed, "%s must be a whole number below 2^31", name)
	}
	return int(n), nil
}
