package registrar_test

import (
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

func TestAMemberWhoCannotVoteGetsNoCodeByName(t *testing.T) {
	o, ctx := newPoll(t, numbered(0, 2)).first, t.Context()
	must(o.Strike(ctx, []string{"m0"}))
	wantError(t, o.Print(ctx, "m0", letter.Options{}), "was struck off the roll")
	_, err := o.Send(ctx, o.server(), sending.Selection{Members: []string{"m1", "m0"}}, letter.Options{})
	wantError(t, err, "was struck off the roll")
}

// falseChunks is a replica that gives other bytes for every chunk.
type falseChunks struct{ http.RoundTripper }

func (f falseChunks) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodGet || !strings.HasPrefix(r.URL.Path, "/chunk/") {
		return f.RoundTripper.RoundTrip(r)
	}
	answer := httptest.NewRecorder()
	_, err := answer.WriteString("another picture")
	return answer.Result(), err
}

func TestAReplicaCannotPutItsOwnPictureInTheLetters(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, electiontest.Config{Replicas: 1, Registrars: 1, Edit: func(m *election.Manifest) { m.Logo = sha256.Sum256([]byte("a logo")) }})
	c.StartBoard()
	c.Submit(c.Sign(&election.Start{}))
	id := c.Identity(election.Party{Role: election.Registrar})
	replica := id.Peers(election.Board)[0]
	id.Board = boardapi.NewClient(c.Election, []remote.Peer{{URL: replica.URL, Client: &http.Client{Transport: falseChunks{replica.Client.Transport}}}})
	o := newOffice(t, id)
	must(o.Import(list(numbered(0, 1)), importing.ImportOptions{}))
	check(o.Publish(c.Ctx))
	wantError(t, o.Print(c.Ctx, "m0", letter.Options{}), chunk.ErrDamaged.Error())
}
