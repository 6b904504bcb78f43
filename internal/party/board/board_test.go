package board

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"hustings/audit"
	"hustings/internal/crypto/group"
	"hustings/internal/party/board/export"
	"hustings/internal/party/board/health"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff/upgrade"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/relay"
	"hustings/internal/transport/remote"
)

// closePoll stops the poll, and brings the Poll to the same point.
func (c *cluster) closePoll() election.Blob {
	c.t.Helper()
	from := len(c.Entries)
	c.Post(&election.Stop{})
	c.publish(from)
	c.awaitPhase(election.Mixing, 0)
	return c.Close()
}

func (c *cluster) awaitWaitingFor(i int, parties ...string) {
	c.t.Helper()
	c.eventually(fmt.Sprint("the election waits for ", parties), func() bool {
		var s boardapi.Status
		c.check(json.Unmarshal(must(c.get(i, "/status")), &s))
		var got []string
		for _, owed := range s.WaitingFor {
			got = append(got, owed.Party.String())
		}
		return s.Waiting != "" && slices.Equal(got, parties)
	})
}

func TestWholeElection(t *testing.T) {
	t.Parallel()
	c := newCluster(t, electiontest.Config{Members: 300}, Options{})
	c.awaitWaitingFor(0, "officer:1")
	c.Open()
	c.Vote(slices.Repeat([]count.Marks{{{2, 1}, {3}, {count.For}}, {{4}, nil, {count.Against}}}, 2)...)
	c.publish(0)
	c.awaitWaitingFor(1)

	input := c.closePoll()
	c.awaitWaitingFor(2, "mixer:1")
	step := func(post func()) {
		from := len(c.Entries)
		post()
		c.publish(from)
	}
	var list election.Blob
	step(func() { list = c.Shuffle(input, 0, 0) })
	step(func() {
		c.PostShuffle(c.NewShuffle(1, 1, list, func(rows []byte) { copy(rows, rows[c.CiphertextSize():]) }))
	})
	c.eventually("the cheat is named", func() bool { return len(c.at(3).reporter.Status().Mixers[1].Rejected) == 1 })
	c.awaitWaitingFor(3, "mixer:2")
	step(func() { list = c.Shuffle(list, 1, 1, 2) })
	step(func() { c.Decrypt(list, 0, 2) })
	c.awaitWaitingFor(4, "mixer:2")
	if _, err := c.get(0, "/result"); codeOf(err) != remote.NotFound {
		t.Fatalf("a result before the last decryption: %v", err)
	}
	step(func() { c.Decrypt(list, 1) })
	c.awaitPhase(election.Final, c.all()...)
	c.audit()

	wantResult := func(i int) {
		var result count.Result
		c.eventually("the result is served", func() bool {
			data, err := c.get(i, "/result")
			return err == nil && json.Unmarshal(data, &result) == nil
		})
		if result.Digest() != c.Expected().Digest() {
			t.Errorf("replica %d serves another result", i+1)
		}
		text, path := c.Expected().Parts().Part(len(c.Contests))
		if got, err := c.get(i, fmt.Sprint("/result/", len(c.Contests))); string(got) != fmt.Sprintf(`{"path":"%x","part":%s}`, path, text) {
			t.Errorf("replica %d serves the last contest as %s (%v)", i+1, got, err)
		}
		if _, err := c.get(i, fmt.Sprint("/result/", len(c.Contests)+1)); codeOf(err) != remote.NotFound {
			t.Errorf("a part after the last: %v", err)
		}
	}
	wantResult(0)
	c.stop(0)
	c.replace(1, "")
	c.start(0, 1)
	wantResult(0)
	wantResult(1)

	verify := func(from export.Source) {
		dir := filepath.Join(t.TempDir(), "record")
		must(export.Write(c.context(), c.Election, from, dir))
		if _, err := audit.Verify(c.context(), dir, audit.Options{AllowInsecure: true, Scratch: t.TempDir()}); err != nil {
			t.Error(err)
		}
		if _, err := export.Write(c.context(), c.Election, from, dir); err == nil {
			t.Error("an export overwrote another")
		}
	}
	verify(export.Source{Servers: []remote.Peer{{URL: c.at(1).url, Client: http.DefaultClient}}})
	c.stop(c.all()...)
	verify(export.Source{Folders: []string{c.replicas[1].dir}})

	// The mixers are erased after the result, and four replicas still serve it.
	c.keepWitnesses(0)
	c.start(others(0)...)
	wantResult(1)
}

func codeOf(err error) election.Reason {
	if p, ok := errors.AsType[*remote.Problem](err); ok {
		return p.Code
	}
	return ""
}

func TestExportHasEveryTile(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Members: 300, Replicas: 1}, Options{})
	c.audit(c.vote(c.newVoters(300), 0)()...)
	dir := t.TempDir()
	checkpoint := must(export.Write(c.context(), c.Election, export.Source{Servers: c.client.Peers(election.Board)}, dir))
	for _, tile := range record.Tiles(checkpoint.N) {
		path := record.TilePath(tile)
		if !bytes.Equal(must(record.ReadFile(filepath.Join(dir, path), 1<<20)), must(c.get(0, "/"+path))) {
			t.Errorf("%s differs from the replica's", path)
		}
	}
}

func TestExportAsksAgainForAFileThatFailed(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 1}, Options{})
	var asked sync.Map
	flaky := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, again := asked.LoadOrStore(r.URL.Path, true); again {
			http.Redirect(w, r, c.at(0).url+r.URL.Path, http.StatusFound)
		} else {
			http.Error(w, "try again", http.StatusBadGateway)
		}
	}))
	defer flaky.Close()
	must(export.Write(c.context(), c.Election, export.Source{Servers: []remote.Peer{{Client: flaky.Client(), URL: flaky.URL}}}, t.TempDir()))
}

func TestBadEntriesDoNotHurtTheirBatch(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Members: 5}, Options{})
	v := c.newVoters(6)
	c.decided(0, v[0].claim, v[1].claim, v[2].claim)
	c.decided(0, v[0].ballot)
	cases := []struct {
		raw  []byte
		want election.Reason
	}{
		{v[0].ballot, ""},
		{v[0].second, election.Taken},
		{flipped(v[1].ballot), election.Forged},
		{v[1].ballot, ""},
		{v[1].ballot, ""},
		{v[2].ballot[:50], election.Malformed},
		{nil, election.Malformed},
		{[]byte("\x00barrier"), election.Malformed},
		{flipped(v[3].claim), election.Forged},
		{v[4].claim, ""},
		{v[5].claim, election.NotOnRoll},
		{flipped(c.Sign(&election.Stop{})), election.Forged},
		{c.Sign(&election.Strike{Slot: 3}), election.TooLate},
		{c.Sign(&election.Abandon{Number: 1}), election.TooEarly},
	}
	var raws [][]byte
	for _, tc := range cases {
		raws = append(raws, tc.raw)
	}
	for i, a := range c.decided(1, raws...) {
		if got := reasonOf(a); got != cases[i].want {
			t.Errorf("entry %d: got %q, want %q", i, got, cases[i].want)
		}
	}
	c.audit()
	if s := c.at(2).state.Summary(); s.Claims != 4 || s.Ballots != 2 {
		t.Errorf("the log has %+v", s)
	}
}

// flipped returns an entry with one bit of its proof or signature changed.
func flipped(raw []byte) []byte {
	raw = bytes.Clone(raw)
	raw[len(raw)-20] ^= 1
	return raw
}

// A replica that is given an entry may be checking it just as another's copy is committed. The rest check it once, however many copies come.
func TestEachEntryIsCheckedOnce(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Members: 100}, Options{})
	var claims [][]byte
	for _, v := range c.newVoters(100) {
		claims = append(claims, v.claim)
	}
	c.audit()
	before := make([]float64, len(c.replicas))
	for i := range before {
		before[i] = c.checks(i)
	}
	var wg sync.WaitGroup
	for _, replica := range []int{0, 0, 0, 1, 2} {
		wg.Go(func() { _, _ = c.submitTo(replica, patience, claims...) })
	}
	wg.Wait()
	c.decided(3, claims...)
	c.audit()
	for i := range before {
		if made := c.checks(i) - before[i]; made < 100 || made > 200 || made > 100 && i > 3 {
			t.Errorf("replica %d made %v checks of 100 claims", i+1, made)
		}
	}
}

// checks returns how many entries a replica has checked since it started.
func (c *cluster) checks(i int) float64 {
	return testutil.ToFloat64(c.replicas[i].run.Load().metrics.checked)
}

func TestEndpoints(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 1}, Options{})
	v := c.newVoters(1)
	receipts := c.vote(v, 0)()
	size := receipts[1].Checkpoint.N

	var slot boardapi.SlotStatus
	c.check(json.Unmarshal(must(c.get(0, "/slot/0")), &slot))
	if claim := must(c.client.Board.Receipt([]byte(slot.Receipt))); !slot.OnRoll || !bytes.Equal(claim.Entry, v[0].claim) {
		t.Errorf("slot 0: %+v", slot)
	}
	credential := election.Hash(must(c.Parse(v[0].ballot)).(*election.Ballot).Credential)
	if got := must(c.client.Board.Receipt(must(c.get(0, "/ballot/"+credential.String())))); got.Index != receipts[1].Index {
		t.Errorf("the ballot is at %d, not %d", got.Index, receipts[1].Index)
	}
	if keys := must(c.client.Board.Keys(c.context())); !reflect.DeepEqual(keys.Ballot, c.State.Keys().Ballot) {
		t.Error("/entries gives other keys")
	}
	if !bytes.Equal(must(c.get(0, "/manifest")), c.Bytes) || strings.Contains(string(must(c.get(0, "/network"))), "peer") {
		t.Error("wrong manifest, or a peer address in public")
	}
	for known, want := range map[int]int{0: 2, 1: 2, 2: 0, 3: 0} {
		var listed []string
		c.check(json.Unmarshal(must(c.get(0, fmt.Sprintf("/entries?kind=approve,open&known=%d&election=%s", known, c.ID))), &listed))
		if len(listed) != want {
			t.Errorf("a reader who knows %d of two entries gets %d, not %d", known, len(listed), want)
		}
	}
	for _, path := range []string{"/status", "/checklist", "/checkpoint", "/entries", "/slot/0", "/ballot/" + credential.String(), "/result", "/tile/entries/000.p/1"} {
		if _, err := c.get(0, path+"?election="+election.Hash{}.String()); codeOf(err) != remote.OtherElection {
			t.Errorf("%s for another election: got %v", path, err)
		}
	}
	for path, want := range map[string]election.Reason{
		"/healthz":                                    "",
		"/slot/4000000000":                            "",
		"/slot/-1":                                    election.Malformed,
		"/slot/99999999999999999999":                  election.Malformed,
		"/ballot/zz":                                  election.Malformed,
		"/ballot/" + election.Hash{}.String():         remote.NotFound,
		"/entries?kind=ballot":                        election.Malformed,
		"/entries?from=x":                             election.Malformed,
		"/checkpoint?after=-2":                        election.Malformed,
		"/tile/0/000":                                 remote.NotFound,
		"/tile/63/000.p/1":                            remote.NotFound,
		"/tile/entries/000.p/1":                       "",
		fmt.Sprintf("/tile/entries/000.p/%d", size):   "",
		fmt.Sprintf("/tile/entries/000.p/%d", size+1): remote.NotFound,
		"/log?from=0&to=1":                            remote.NotFound,
		"/submit":                                     remote.NotFound,
	} {
		if _, err := c.get(0, path); codeOf(err) != want || want == "" && err != nil {
			t.Errorf("%s: got %v, want %q", path, err, want)
		}
	}

	peer := c.client.Peer(health.Replica(0))
	for _, tc := range []struct {
		path string
		body []byte
		want election.Reason
	}{
		{"/submit", []byte{}, election.Malformed},
		{"/submit", []byte{0, 9, 1}, election.Malformed},
		{"/submit", make([]byte, 2*boardapi.MaxSubmissionEntries+2), election.TooLarge},
		{"/submit", make([]byte, boardapi.MaxSubmissionSize+1), election.TooLarge},
		{"/hold", c.Entries[0], election.Forged},
		{"/log?from=0&to=1", nil, election.Forged},
		{upgrade.Agreement, nil, election.Forged},
	} {
		if _, err := remote.Call(c.context(), peer.Client, peer.URL+tc.path, tc.body, 1<<20, patience); codeOf(err) != tc.want {
			t.Errorf("%s from a registrar: got %v, want %q", tc.path, err, tc.want)
		}
	}
}

func TestBlobsAreDurableBeforeTheirEntry(t *testing.T) {
	t.Parallel()
	c := newCluster(t, electiontest.Config{}, Options{})
	c.Post(&election.Start{})
	c.publish(0)
	c.PostRoll()
	raw := c.Entries[1]
	blob := election.Blobs(must(c.Parse(raw)))[0]
	c.eventually("replica 2 applies the start", func() bool { return c.at(1).appliedSize() == 1 })
	if answers, err := c.submitTo(1, time.Second, raw); err == nil || c.at(1).appliedSize() != 1 {
		t.Fatalf("a roll that nobody holds got the answer %+v", answers)
	}
	c.check(relay.Upload(c.context(), c.client.Peer(health.Replica(4)), c.Chunks, blob))
	c.decided(1, raw)
	holders := 0
	for _, m := range c.replicas {
		if _, err := chunktest.ReadAll(c.context(), chunk.Folder(m.dir), blob); err == nil {
			holders++
		}
	}
	if holders < c.ReceiptQuorum {
		t.Errorf("%d replicas hold the roll", holders)
	}

	noKey := c.Write(group.ElementSize, make([]byte, group.ElementSize))
	short := blob
	short.Rows--
	for want, keys := range map[election.Reason]election.Blob{election.Forged: noKey, election.Malformed: short} {
		c.check(relay.Upload(c.context(), c.client.Peer(health.Replica(0)), c.Chunks, noKey))
		if got := reasonOf(c.decided(2, c.Sign(&election.Roll{Registrar: 1, Keys: keys}))[0]); got != want {
			t.Errorf("a bad roll: got %q, want %q", got, want)
		}
	}
}

func TestRecodedCredentialIsNoSecondBallot(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Suite: election.Production, Replicas: 1}, Options{})
	v := c.newVoters(2)
	c.decided(0, v[0].claim, v[1].claim)
	c.decided(0, v[0].ballot)
	recoded := [][]byte{append(bytes.Clone(v[0].second), 0)}
	for _, raw := range [][]byte{v[0].ballot, v[0].second} {
		for bit := range 8 * (group.ElementSize + 1) { // the credential, and its signature's flags
			again := bytes.Clone(raw)
			again[1+bit/8] ^= 1 << (bit % 8)
			recoded = append(recoded, again)
		}
	}
	// Each forgery costs a pairing. On busy cores under the race detector, all of them at once outlast a submission, which then starts again.
	var answers []boardapi.Answer
	for some := range slices.Chunk(recoded, 16) {
		answers = append(answers, c.decided(0, some...)...)
	}
	for i, a := range answers {
		if reasonOf(a) == "" {
			t.Errorf("recoding %d was saved", i)
		}
	}
	if got := c.at(0).state.Summary().Ballots; got != 1 {
		t.Errorf("the log has %d ballots", got)
	}
}

func TestVersion1RollChangesAreRefusedOrShown(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Version: 1, Replicas: 3}, Options{})
	v := c.newVoters(3)
	key := c.CodeKeys(c.Codes(19))[0]
	c.decided(0, v[0].claim)
	for i, tc := range []struct {
		raw  []byte
		want election.Reason
	}{
		{c.Sign(&election.Roll{First: 20, Keys: c.Write(group.ElementSize, key[:])}), election.TooLate},
		{c.Sign(&election.Strike{Slot: 1}), election.TooLate},
		{c.Sign(&election.Reissue{Slot: 0, Version: 1, Key: key}), election.TooLate},
		{c.Election.Sign(&election.Reissue{Slot: 1, Version: 1, Key: key}, c.Key(election.Officer, 0).Signing()), election.Forged},
		{c.Sign(&election.Reissue{Slot: 1, Version: 1, Key: key}), ""},
		{v[1].claim, election.OldCode},
		{v[0].ballot, ""},
		{v[2].ballot, election.Forged}, // Its credential is good, but no claim is left for it.
	} {
		if got := reasonOf(c.decided(i%3, tc.raw)[0]); got != tc.want {
			t.Errorf("case %d: got %q, want %q", i, got, tc.want)
		}
	}
	if shown := must(c.client.Board.Entries(c.context(), 0, 1, election.KindReissue)); len(shown) != 1 {
		t.Errorf("the board shows %d reissues", len(shown))
	}
}

func TestStatusComesFromTheReplicaThatIsFurthest(t *testing.T) {
	t.Parallel()
	c := newCluster(t, electiontest.Config{Replicas: 3}, Options{})
	c.post(c.Sign(&election.Start{}))
	c.audit()
	c.replace(0, "")
	c.partition([]int{0})
	c.start(0)
	c.eventually("replica 1 counts as down", func() bool { return !c.at(1).mesh.Hears(0) })

	var text strings.Builder
	c.check(must(boardapi.BestStatus(c.context(), remote.Servers(http.DefaultClient, c.at(0).url, c.at(1).url+"/"))).WriteText(&text))
	for _, want := range []string{"INSECURE", "setup, according to board:2", "DOWN", "issuer:3 has yet to deal", "registrar:2 has yet to publish the roll"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("no %q in:\n%s", want, &text)
		}
	}
	if _, err := boardapi.BestStatus(c.context(), nil); err == nil {
		t.Error("a status from no replica")
	}
}

func TestAStatusOfManyClassesIsAbridged(t *testing.T) {
	t.Parallel()
	var classes []election.ClassSpec
	for i := range 257 {
		classes = append(classes, election.ClassSpec{ID: fmt.Sprint(i), Title: "A class", Weight: 1 + i, OpenVotes: true})
	}
	c := newCluster(t, electiontest.Config{Members: len(classes), Classes: classes}, Options{})
	c.Open()
	c.publish(0)
	c.awaitPhase(election.Voting, c.all()...)
	for path, want := range map[string]int{"/status": 0, boardapi.WholeStatusPath: len(classes)} {
		var s boardapi.Status
		c.check(json.Unmarshal(must(c.get(0, path)), &s))
		if len(s.Classes) != want || len(s.ThinBoxes) != want || s.Abridged != (want == 0) {
			t.Errorf("%s has %d classes and %d thin boxes", path, len(s.Classes), len(s.ThinBoxes))
		}
	}
}
