package event

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestTheFirstEventCountsAndFilesArrive(t *testing.T) {
	inbox := t.TempDir()
	server := httptest.NewServer(NewServer("token", inbox))
	defer server.Close()
	ctx, address := t.Context(), server.Listener.Addr().String()
	client := NewClient(address, "token", "a", time.Minute)

	start := time.Now().Add(time.Hour)
	go func() {
		_ = client.Announce(ctx, "start/a:1", start, 1)
		_ = client.Announce(ctx, "start/a:1", time.Now(), 2)
	}()
	got, err := client.Await(ctx, "start/a:1")
	if err != nil || got.At.Sub(start).Abs() > time.Minute || string(got.Note) != "1" {
		t.Errorf("got %v with note %s (%v), want %v with note 1", got.At, got.Note, err, start)
	}

	if err := client.Send(ctx, "../copy", "event_test.go"); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(inbox, "copy")); err != nil {
		t.Error(err)
	}
	if _, err := NewClient(address, "other", "b", time.Minute).Await(ctx, "start/a:1"); err == nil {
		t.Error("a client of another rehearsal was served")
	}
	server.Close()
	if _, err := NewClient(address, "token", "a", 0).Await(ctx, "end"); err == nil {
		t.Error("a client waited for a server that has gone")
	}
	client.patience = time.Hour
	if _, err := client.Await(ctx, "end"); err == nil {
		t.Error("a client waited for a server that it knew, and that has ended")
	}
}
