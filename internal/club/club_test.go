package club

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
)

func TestAClubsSetUpStopsAfterItsClosingTime(t *testing.T) {
	t.Chdir(t.TempDir())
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
	public := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer public.Close()
	config := Config{
		Dir: "club", Backup: "stick", ElectionFile: "election.toml", MembersFile: "members.csv", Page: election.Hash{1},
		Public: public.URL, Front: node.Front{Listen: "127.0.0.1:0"}, Say: t.Logf,
	}
	// The first start is on 1 January 2000, and ends once it has made the election.
	synctest.Test(t, func(t *testing.T) {
		if err := (&club{Config: config, keys: map[election.Role]*partykey.Key{}}).load(); err != nil {
			t.Fatal(err)
		}
	})
	if err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "has passed, so nobody could vote") {
		t.Errorf("got %v", err)
	}
}
