package relay

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/transport/remote"
)

func TestAFailingPeerIsNamedWithItsCauseUntilItRecovers(t *testing.T) {
	for cause, answer := range map[Cause]http.HandlerFunc{
		Refused:    func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) },
		WrongBytes: func(w http.ResponseWriter, _ *http.Request) { must(w.Write([]byte("other bytes"))) },
		"":         func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes := newNetwork(t, 2)
			holder, reader := nodes[0], nodes[1].swarm
			h := must(holder.store.Put([]byte("a chunk")))
			holder.serveChunks(answer)
			var failures, logged int
			synctest.Wait()
			reader.mu.Lock()
			reader.OnTrouble(func(_ Trouble, fresh bool) {
				failures++
				if fresh {
					logged++
				}
			})
			reader.mu.Unlock()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := reader.Get(ctx, h); err == nil {
				t.Fatal("the chunk came")
			}
			synctest.Wait()
			troubles := reader.Troubles()
			if cause == "" && len(troubles) > 0 {
				t.Errorf("a busy peer is in trouble: %v", troubles)
			} else if cause != "" && (len(troubles) != 1 || troubles[0].Peer != holder.URL || troubles[0].Cause != cause || failures < 2 || logged != 1) {
				t.Errorf("%s gave %v, after %d failures of which %d were new", cause, troubles, failures, logged)
			}
			holder.serve(holder.mux.ServeHTTP)
			must(reader.Get(t.Context(), h))
			synctest.Wait()
			if len(reader.Troubles()) > 0 {
				t.Errorf("after a good transfer: %v", reader.Troubles())
			}
		})
	}
}

func TestAPartysTroubleNamesNoAddress(t *testing.T) {
	const address = "10.0.0.1:7443"
	var logged Trouble
	s := NewSwarm(must(chunk.OpenStore(t.TempDir())), []remote.Peer{{Name: "mixer:1", URL: "https://" + address}})
	s.OnTrouble(func(trouble Trouble, _ bool) { logged = trouble })
	s.note(s.peers[0], &s.peers[0].feedTrouble, errors.New("dial tcp "+address+": connection refused"))
	if public := s.Troubles(); len(public) != 1 || strings.Contains(public[0].String(), address) || !strings.Contains(logged.Message, address) {
		t.Errorf("the status gets %v, and the log %v", public, logged)
	}
}
