package audit_test

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"hustings/audit"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

var suites = []string{election.TestSmall, election.Production}

var markings = []count.Marks{
	{{1, 3, 2}, {1, 2}, {count.For}},
	{{2}, {2}, {count.For}},
	{{1, 4}, {}, {count.Against}},
	{{}, {}, {}},
	{{4, 3, 2, 1}, {2, 3}, {count.Abstain}},
}

// openPoll returns a poll with n ballots.
func openPoll(t testing.TB, c electiontest.Config, n int) *electiontest.Poll {
	c.Members = max(c.Members, n+4)
	p := electiontest.New(t, c)
	p.Open()
	votes := make([]count.Marks, n)
	for i := range votes {
		votes[i] = markings[i%len(markings)]
	}
	p.Vote(votes...)
	return p
}

func finishedPoll(t testing.TB, c electiontest.Config, n int) *electiontest.Poll {
	p := openPoll(t, c, n)
	p.Close()
	p.Finish()
	return p
}

func save(t testing.TB, files electiontest.Files) string {
	t.Helper()
	dir := t.TempDir()
	if err := files.Save(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

// verifyAt also checks that the report and the error agree.
func verifyAt(t testing.TB, location string, o audit.Options) *audit.Report {
	t.Helper()
	o.AllowInsecure = true
	r, err := audit.Verify(t.Context(), location, o)
	finding, _ := errors.AsType[*audit.Finding](err)
	if r.OK != (err == nil) || r.OK != (r.Error == "") || r.OK != (r.Result != nil) || r.Failure != finding {
		t.Errorf("the error is %v, and the report %+v", err, r)
	}
	return r
}

func verify(t testing.TB, files electiontest.Files) *audit.Report {
	t.Helper()
	return verifyAt(t, save(t, files), audit.Options{})
}

func wantResult(t testing.TB, r *audit.Report, p *electiontest.Poll) {
	t.Helper()
	if !r.OK {
		t.Fatal(r.Error)
	}
	if want := p.Expected(); !reflect.DeepEqual(r.Result, want) || r.Seed != p.Seed() || r.Ballots != want.Ballots {
		t.Errorf("got %+v\nwant %+v", r.Result, want)
	}
}

func wantFailure(t testing.TB, r *audit.Report, check, party string) {
	t.Helper()
	if r.Failure == nil || r.Failure.Check != check || r.Failure.Party != party ||
		!strings.Contains(r.Error, check) || !strings.Contains(r.Error, party) {
		t.Errorf("got error %q, want check %s to fail for %s", r.Error, check, party)
	}
}

// rejections lists a report's rejected entries as "mixer:2 S14".
func rejections(findings []*audit.Finding) (list []string) {
	for _, f := range findings {
		list = append(list, f.Party+" "+f.Check)
	}
	return list
}

// duplicateRow makes the first row a copy of the last: a ballot dropped and one
// added, with every element still valid.
func duplicateRow(size int) electiontest.Spoil {
	return func(rows []byte) { copy(rows[:size], rows[len(rows)-size:]) }
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
