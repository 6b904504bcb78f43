package record

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
	"unicode"

	"hustings/internal/election"
)

// Reasons that a server gives which say nothing about an entry.
const (
	// Busy asks the client to try again, here after a while or elsewhere at once.
	Busy election.Reason = "busy"
	// NotFound is a path that the server does not have, or not yet.
	NotFound election.Reason = "not-found"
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

// TakenError refuses an entry with proof that an earlier, different one holds
// its slot, credential or turn.
type TakenError struct{ Earlier *Receipt }

func (e *TakenError) Error() string {
	return fmt.Sprintf("a different %s entry came first, as number %d of the log", election.Kind(e.Earlier.Entry[0]), e.Earlier.Index)
}

// WriteProblem answers a request with an error. One that is no *Problem,
// *TakenError or *election.Refusal is Busy, and its text stays private.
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
	case NotFound:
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

// Call makes one request, a POST if body is not nil, and returns an answer of
// at most limit bytes. A server's own refusal comes as a *Problem, whose
// message is one short line.
func Call(ctx context.Context, client *http.Client, url string, body []byte, limit int64, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := newRequest(ctx, url, body)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("%s did not answer in time: %w", url, context.DeadlineExceeded)
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		limit = 2 * MaxReceiptSize
	}
	data, err := io.ReadAll(io.LimitReader(response.Body, limit+1))
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", url, err)
	case int64(len(data)) > limit:
		return nil, fmt.Errorf("%s: the answer is longer than %d bytes", url, limit)
	case response.StatusCode == http.StatusOK:
		return data, nil
	}
	if p := new(Problem); json.Unmarshal(data, p) == nil && p.Code != "" {
		p.Message = fmt.Sprintf("%.500s", strings.Join(strings.Fields(Printable(cmp.Or(p.Message, string(p.Code)))), " "))
		return nil, p
	}
	return nil, fmt.Errorf("%s: status %d", url, response.StatusCode)
}

// Printable replaces the control characters of a text, other than its line
// feeds, so that what a server or a file says cannot steer a terminal.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		if r != '\n' && unicode.IsControl(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

func newRequest(ctx context.Context, url string, body []byte) (*http.Request, error) {
	if body == nil {
		return http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err == nil {
		// Every POST here can be repeated. This key says so, without being sent,
		// and lets the transport retry when an idle connection turns out dead.
		request.Header["Idempotency-Key"] = nil
	}
	return request, err
}
