package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"hustings/internal/protocol/election"
)

// Reasons that a server gives which say nothing about an entry.
const (
	// Busy asks the client to try again, here after a while or elsewhere at once.
	Busy election.Reason = "busy"
	// NotFound is a path that the server does not have, or not yet.
	NotFound election.Reason = "not-found"
	// OtherElection refuses a reader who names an election that the replica does not hold.
	OtherElection election.Reason = "other-election"
)

// Problem is the body of every HTTP answer that is not a success.
type Problem struct {
	Code    election.Reason `json:"code"`
	Message string          `json:"message"`
	// Receipt proves the earlier entry, where Code is "taken".
	Receipt string `json:"receipt,omitempty"`
}

func (p *Problem) Error() string { return p.Message }

// Problemf returns a problem with a formatted message.
func Problemf(code election.Reason, format string, args ...any) *Problem {
	return &Problem{Code: code, Message: fmt.Sprintf(format, args...)}
}

// TakenError refuses an entry with proof that an earlier, different one has its slot,
// credential or unique key.
type TakenError struct{ Earlier *Receipt }

func (e *TakenError) Error() string {
	return fmt.Sprintf("a different %s entry came first, as number %d of the log", election.Kind(e.Earlier.Entry[0]), e.Earlier.Index)
}

// WriteProblem answers a request with an error. Any error other than a *Problem, a
// *TakenError or an *election.Refusal is reported as Busy, without its text.
func WriteProblem(w http.ResponseWriter, err error) {
	p := Problemf(Busy, "this server cannot answer now: try again, or try another")
	if known, ok := errors.AsType[*Problem](err); ok {
		p = known
	}
	if refusal, ok := errors.AsType[*election.Refusal](err); ok {
		p = &Problem{Code: refusal.Reason, Message: refusal.Message}
	}
	if taken, ok := errors.AsType[*TakenError](err); ok {
		p = &Problem{election.Taken, taken.Error(), string(taken.Earlier.Text())}
	}
	status := http.StatusForbidden
	switch p.Code {
	case election.Malformed:
		status = http.StatusBadRequest
	case election.TooLarge:
		status = http.StatusRequestEntityTooLarge
	case election.Taken:
		status = http.StatusConflict
	case NotFound, OtherElection:
		status = http.StatusNotFound
	case Busy:
		status = http.StatusServiceUnavailable
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(p) // A client that has gone needs no answer.
}
