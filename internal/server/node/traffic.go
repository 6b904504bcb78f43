package node

import (
	"io"
	"net/http"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// This file counts the bulk data that a node exchanges with each mixer. The other mixers judge by it
// whether that mixer is silent, or only has a narrow link.

// TrafficPath is where a node gives, as JSON, how many bytes of chunks and of the log it has exchanged with each mixer.
const TrafficPath = "/traffic"

func isBulk(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, "/chunk/") || strings.HasPrefix(r.URL.Path, "/tile/")
}

func (id *Identity) serveTraffic(w http.ResponseWriter, r *http.Request) error {
	counts := make([]int64, len(id.Election.Mixers))
	for mixer := range counts {
		counts[mixer] = id.traffic[mixer].Load()
	}
	return ReplyJSON(w, r, counts)
}

func (id *Identity) countFor(mixer election.Party) func(bytes int) {
	return func(bytes int) { id.traffic[mixer.Index].Add(int64(bytes)) }
}

// countSent counts the bulk data with which a handler answers mixers.
func (id *Identity) countSent(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isBulk(r) {
			if caller, _ := id.Caller(r); caller.Role == election.Mixer {
				w = countingWriter{w, id.countFor(caller)}
			}
		}
		handler.ServeHTTP(w, r)
	})
}

type countingWriter struct {
	http.ResponseWriter
	count func(int)
}

func (w countingWriter) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p)
	w.count(n)
	return n, err
}

// Unwrap serves http.ResponseController.
func (w countingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// countReceived counts the bulk data that a transport fetches from a party, if that is a mixer.
func (id *Identity) countReceived(from election.Party, transport *http.Transport) http.RoundTripper {
	if from.Role != election.Mixer {
		return transport
	}
	return countingTransport{transport, id.countFor(from)}
}

type countingTransport struct {
	*http.Transport
	count func(int)
}

func (t countingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := t.Transport.RoundTrip(r)
	if err == nil && isBulk(r) {
		answer.Body = struct {
			io.Reader
			io.Closer
		}{wait.Observe(answer.Body, t.count), answer.Body}
	}
	return answer, err
}
