package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
)

// serve hosts a folder of records, as chosen for each request, and returns its URL.
func (w release) serve(folder func(*http.Request) string) string {
	server := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		http.FileServer(http.Dir(w.path("records/"+folder(r)))).ServeHTTP(answer, r)
	}))
	w.Cleanup(server.Close)
	return server.URL
}

func TestResultsExportsTheRecordThatItVerifiedPastAReplicaThatLags(t *testing.T) {
	w := unpack(t, 3)
	w.run("records", "hustings export ../voting/board-1/data lagging")
	whole := w.serve(func(*http.Request) string { return "plain" })
	key, err := partykey.Load(w.path("voting/board-2/keys"))
	w.check(err)
	second := election.Party{Role: election.Board, Index: 1}
	book := addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{second: {Public: whole}}}
	book.Sign(second, key.Signing())
	w.write("records/lagging/network", string(book.Bytes()))
	lagging := w.serve(func(*http.Request) string { return "lagging" })
	w.run("records", "hustings results "+lagging+" --follow --manifest plain/manifest --export copy")
	w.run("records", "hustings verify copy --seen plain/checkpoint && test -s copy/index.html")
	w.run("records", "hustings export ../voting/board-1/data early")
	for _, folder := range []string{"new", "early"} {
		w.run("records", "hustings export "+lagging+" "+folder+" && hustings verify "+folder)
	}
	w.run("records", "hustings export ../voting/board-1/data earlier")
	w.run("records", "hustings results "+lagging+" --follow --manifest plain/manifest --export earlier && hustings verify earlier")
}

func TestResultsExportsNoOtherElectionThanItVerified(t *testing.T) {
	w := unpack(t, 3)
	var manifests atomic.Int64
	liar := w.serve(func(r *http.Request) string {
		if r.URL.Path == "/manifest" && manifests.Add(1) > 1 || manifests.Load() > 1 {
			return "cheat"
		}
		return "plain"
	})
	w.run("records", "hustings results "+liar+" --manifest plain/manifest --export copy && cmp copy/manifest plain/manifest")
}

func TestResultsFailsIfItCannotExportWhatItVerified(t *testing.T) {
	w := unpack(t, 3)
	w.run("records", "hustings export ../voting/board-1/data lagging")
	url := w.serve(func(*http.Request) string {
		if _, err := os.Stat(w.path("records/results")); err == nil { // The check is over.
			return "lagging"
		}
		return "plain"
	})
	w.refused("records", "hustings results "+url+" --manifest plain/manifest --export copy", "out of date")
}

func TestAnExportThatIsKilledInItsCheckGoesOn(t *testing.T) {
	w := unpack(t, 3)
	export := "hustings export " + w.serve(func(*http.Request) string { return "plain" }) + " copy"
	w.run("records", export)
	w.run("records", "echo kept >>copy/index.html && "+export+" && grep -qx kept copy/index.html")
	w.refused("records", "flock copy "+export, "in use by another process")
	for _, unwritten := range []string{"copy/index.html", "copy/index.html copy/checkpoint"} {
		w.run("records", "rm "+unwritten+" && touch copy/.tmp-1 && "+export+" && hustings verify copy && test -s copy/index.html")
	}
	w.run("records", "hustings export ../voting/board-1/data early")
	w.refused("records", "hustings export ../voting/board-1/data early", "give a new folder")
}

func TestThePublishedPageTellsOfThoseWhoVotedAndLeft(t *testing.T) {
	w := unpack(t, 3)
	results := "hustings results " + w.serve(func(*http.Request) string { return "plain" }) + " --manifest plain/manifest --export copy"
	w.run("records", results+" && cp copy/index.html before && "+results+" && cmp copy/index.html before")
	w.run("records", results+" --voted-then-left 1 && ! cmp copy/index.html before")
}
