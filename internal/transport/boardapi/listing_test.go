package boardapi_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/recordtest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// Issuers, intake nodes and voters all list entries, and ask the first replica first.
func TestOneReplicasListCannotFillAReadersMemory(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{})
	items := bytes.Repeat([]byte(`"",`), 1<<16)
	liar := recordtest.Serve(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write([]byte("["))
		for range boardapi.MaxListed*record.MaxReceiptSize/len(items) - 1 {
			_, _ = w.Write(items)
		}
		_, _ = w.Write([]byte(`""]`))
	})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := boardapi.NewClient(p.Election, []remote.Peer{liar}).Entries(t.Context(), 0, 1, election.KindOpen)
	runtime.ReadMemStats(&after)
	if grown := (after.HeapSys - before.HeapSys) >> 20; err == nil || grown > 256 {
		t.Errorf("one answer grew the heap by %d MiB (%.80v)", grown, err)
	}
}

func TestNoCommandTakesOneReplicasList(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{})
	empty := recordtest.Serve(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("[]")) })
	down := recordtest.Serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
	if _, err := boardapi.NewClient(p.Election, []remote.Peer{empty, down, down}).AllEntries(t.Context(), election.KindWithdraw); err == nil {
		t.Error("one replica could hide a withdrawal")
	}
	if _, err := boardapi.NewClient(p.Election, []remote.Peer{empty, down, empty}).AllEntries(t.Context(), election.KindWithdraw); err != nil {
		t.Error(err)
	}
}

func TestNoCommandTakesTheListOfTwoReplicasThatMayBeCutOff(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{})
	empty := recordtest.Serve(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("[]")) })
	busy := recordtest.Serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	if _, err := boardapi.NewClient(p.Election, []remote.Peer{empty, empty, busy, busy, busy}).AllEntries(t.Context(), election.KindWithdraw); err == nil {
		t.Error("two replicas of five could hide a withdrawal")
	}
}

func FuzzReadList(f *testing.F) {
	p := electiontest.New(f, electiontest.Config{})
	entry := []byte("entry")
	receipt := record.Receipt{Entry: entry, Checkpoint: p.Checkpoint(tlog.Tree{N: 1, Hash: tlog.RecordHash(entry)})}
	for _, copies := range []int{0, 1, 2, boardapi.MaxListed + 1} {
		list, err := json.Marshal(slices.Repeat([]string{string(receipt.Text())}, copies))
		if _, unread := boardapi.ReadList(record.NewVerifier(p.Election), list, 0); err != nil || (unread == nil) != (copies < 2) {
			f.Fatalf("%d copies: %v, %v", copies, err, unread)
		}
		f.Add(list[:min(len(list), 1<<12)])
	}
	f.Add([]byte(`[null,"",1]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		receipts, _ := boardapi.ReadList(record.NewVerifier(p.Election), data, 0)
		if len(receipts) > 1 || len(receipts) == 1 && !bytes.Equal(receipts[0].Entry, entry) {
			t.Errorf("read %d receipts of a log with one entry", len(receipts))
		}
	})
}
