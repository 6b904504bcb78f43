package club

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
)

// writeFiles puts an election whose poll ended in 2000, and its members, in a new working folder.
func writeFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	const draft = `version = 4
title = "Test"
language = "en"
opens = "2000-01-02 09:00 UTC"
closes = "2000-01-03 09:00 UTC"
[[contest]]
id = "rules"
rule = "motion"
title = "Rules"
text = "Meet in May."
`
	if err := errors.Join(os.WriteFile("election.toml", []byte(draft), 0o600), os.WriteFile("members.csv", []byte("id,name\n1,Ann\n2,Bo\n3,Cy\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
}

func TestAClubGoesOnWithNoKeyThatAnotherStartHasReplaced(t *testing.T) {
	writeFiles(t)
	synctest.Test(t, func(t *testing.T) {
		var starts [4]*club
		var errs [len(starts)]error
		var running sync.WaitGroup
		for i := range starts {
			starts[i] = &club{keys: map[election.Role]*partykey.Key{}, Config: Config{
				Dir: "club", ElectionFile: "election.toml", MembersFile: "members.csv", Page: election.Hash{1}, Public: "http://localhost:1", Say: t.Logf,
			}}
			running.Go(func() { errs[i] = starts[i].load(t.Context()) })
		}
		running.Wait()
		if !slices.Contains(errs[:], nil) {
			t.Fatalf("no start goes on: %v", errs)
		}
		for _, role := range roles {
			stored, err := partykey.Load(starts[0].keyDir(role))
			for i, c := range starts {
				if errs[i] == nil && (err != nil || stored.Card() != c.keys[role].Card()) {
					t.Errorf("a start goes on with another %s's key than the one on the disk: %v", role, err)
				}
			}
		}
	})
}

func TestAClubsSetUpStopsAfterItsClosingTime(t *testing.T) {
	writeFiles(t)
	public := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer public.Close()
	config := Config{
		Dir: "club", Backup: "stick", ElectionFile: "election.toml", MembersFile: "members.csv", Page: election.Hash{1},
		Public: public.URL, Front: node.Front{Listen: "127.0.0.1:0"}, Say: t.Logf,
	}
	// The first start is on 1 January 2000, and ends once it has made the election.
	synctest.Test(t, func(t *testing.T) {
		if err := (&club{Config: config, keys: map[election.Role]*partykey.Key{}}).load(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
	if err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "has passed, so nobody could vote") {
		t.Errorf("got %v", err)
	}
}

// The word would replace the journal, and the club would then owe an entry that no log can hold.
func TestAClubOfTooManyClassesTakesNoWordDuringItsPoll(t *testing.T) {
	log, err := logstore.Open(filepath.Join(t.TempDir(), logstore.FileName), election.Hash{1})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	for _, kind := range []election.Kind{election.KindStart, election.KindApprove, election.KindBallot, election.KindClose, election.KindResult} {
		if err := log.Commit(logstore.Commit{Tree: log.Append([][]byte{{byte(kind)}})}); err != nil {
			t.Fatal(err)
		}
		for _, classes := range []int{election.MaxRestoredClasses, election.MaxRestoredClasses + 1} {
			c := &club{e: &election.Election{Classes: make([]*election.Class, classes)}, Config: Config{Confirm: func(string) error { return nil }}}
			var state logjournal.State
			err := c.vouch(&state, log, "its journal is gone")
			want := classes == election.MaxRestoredClasses || kind != election.KindApprove && kind != election.KindBallot
			if (err == nil) != want || state.Duties.NewKeys != want {
				t.Errorf("%d classes, after the %s: it owes %+v, with the error %v", classes, kind, state.Duties, err)
			}
		}
	}
}
