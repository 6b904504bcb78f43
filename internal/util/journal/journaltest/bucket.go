package journaltest

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"hustings/internal/util/journal"
	"hustings/internal/util/journal/bucket"
)

// A Bucket is an S3 server on loopback, which holds its objects in memory and whose requests can fail.
type Bucket struct {
	Faults
	// URL is the place, as a command takes it, and Env holds the credentials that such a command needs.
	URL   string
	Env   []string
	Place journal.Place

	server http.Handler
}

// NewBucket starts a server, which ends with the test.
func NewBucket(t testing.TB) *Bucket {
	t.Helper()
	const name, id, secret = "journals", "test", "test-secret"
	backend := s3mem.New()
	if err := backend.CreateBucket(name); err != nil {
		t.Fatal(err)
	}
	b := &Bucket{server: gofakes3.New(backend).Server(), Env: []string{bucket.KeyIDVariable + "=" + id, bucket.SecretVariable + "=" + secret}}
	server := httptest.NewServer(b)
	t.Cleanup(func() {
		b.Set(nil)
		b.Deliver()
		server.Close()
	})
	b.Place.Bucket = bucket.Address{Name: name, Prefix: "test", Endpoint: server.URL, Region: "us-east-1", KeyID: id, Secret: secret}
	b.URL = b.Place.String()
	return b
}

func (b *Bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler) // The client has gone.
	}
	op := Op{map[string]string{http.MethodPut: "Create", http.MethodGet: "Get", http.MethodDelete: "Delete"}[r.Method], path.Base(r.URL.Path)}
	if r.URL.Query().Has("list-type") {
		op = Op{"List", r.URL.Query().Get("prefix")}
	}
	request, answer := r.Clone(context.WithoutCancel(r.Context())), httptest.NewRecorder()
	request.Body = io.NopCloser(bytes.NewReader(body))
	if !b.run(op, func() { b.server.ServeHTTP(answer, request) }) {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	_, _ = answer.Body.WriteTo(w) // A client that was killed reads no answer.
}
