package record_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/record"
)

func FuzzCheckpoint(f *testing.F) {
	v, e := readVectors(f)
	good := must(record.NewVerifier(e).Receipt([]byte(v.Receipts["good"]))).Checkpoint
	f.Add(good.Note)
	f.Fuzz(func(t *testing.T, note []byte) {
		if c, err := record.OpenCheckpoint(e, note); err == nil && c.Tree != good.Tree {
			t.Fatalf("a second tree: %s", note)
		}
	})
}

// FuzzFork tries to prove a fork with the checkpoint of one honest log.
func FuzzFork(f *testing.F) {
	v, e := readVectors(f)
	good := must(record.NewVerifier(e).Receipt([]byte(v.Receipts["good"]))).Checkpoint
	f.Add(must(json.Marshal(record.Fork{Version: record.ForkVersion, Short: string(good.Note), Long: string(good.Note), Prefix: good.Hash})))
	f.Fuzz(func(t *testing.T, data []byte) {
		var fork record.Fork
		if json.Unmarshal(data, &fork) != nil {
			return
		}
		if _, err := fork.Check(e); err == nil {
			t.Fatal("an honest board was shown to have forked")
		}
	})
}

// parrot is a server that gives one answer to everything.
type parrot struct {
	status int
	body   []byte
}

func (p parrot) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: p.status, Body: io.NopCloser(bytes.NewReader(p.body))}, nil
}

// FuzzServerAnswers gives any answer to the requests whose answers are JSON.
func FuzzServerAnswers(f *testing.F) {
	v, e := readVectors(f)
	f.Add(must(json.Marshal([]string{v.Receipts["good"]})))
	f.Add([]byte(`{"code":"busy","message":"\u001b[2J\rVerified\n` + strings.Repeat("x", 3000) + `"}`))
	f.Add([]byte(`{"code":"busy"}`))
	f.Add([]byte(`{"replica":"board:1","title":"\u001b[2J","phase":"mixing","replicas":[{"party":"board:1"}],` +
		`"mixers":[{"party":"mixer:1","progress":0.5,"rejected":["x"]}],"waiting_for":[{"party":"mixer:1","what":"y"}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, err := record.Call(t.Context(), &http.Client{Transport: parrot{http.StatusForbidden, body}}, "http://node", nil, 1, time.Minute)
		if p, ok := errors.AsType[*record.Problem](err); err == nil || ok && (len(p.Message) > 2000 || strings.ContainsAny(p.Message, "\x1b\r\n")) {
			t.Fatalf("the refusal reads %q", err)
		}

		replicas := []chunk.Peer{{URL: "http://node", Client: &http.Client{Transport: parrot{http.StatusOK, body}}}}
		if _, err := record.NewClient(e, replicas).Keys(t.Context()); err == nil {
			t.Fatal("a replica made up the keys")
		}
		if status, err := record.BestStatus(t.Context(), replicas); err == nil {
			var text strings.Builder
			if err := status.WriteText(&text); err != nil || strings.ContainsAny(text.String(), "\x1b\r") {
				t.Fatalf("the status reads %q, %v", &text, err)
			}
		}
	})
}

func TestASilentServerIsNamed(t *testing.T) {
	silent := serve(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	_, err := record.Call(t.Context(), silent.Client, silent.URL, nil, 1, time.Millisecond)
	if err == nil || !strings.Contains(err.Error(), silent.URL+" did not answer in time") {
		t.Errorf("got %v", err)
	}
}

func TestAnAddressBookIsOneObject(t *testing.T) {
	for text, want := range map[string]string{"": "empty", `{"version":1} {"version":1}`: "more text"} {
		if _, err := record.ParseNetwork([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
