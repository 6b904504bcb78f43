package chairpage

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"hustings/audit"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/standing/chair"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
)

const markup = "<script>Ann</script>"

// newChair returns one that asks no server, and whose state a test sets.
func newChair(t testing.TB) *chair.Chair {
	p := electiontest.New(t, electiontest.Config{Classes: []election.ClassSpec{{ID: "north", Title: "North", Weight: 1}, {ID: "south", Title: "South", Weight: 2}},
		Edit: func(m *election.Manifest) {
			m.Meeting, m.Contests, m.GraceSeconds, m.Title = new(election.MeetingTerms), nil, 0, markup
		}})
	c, err := chair.New(&node.Identity{Election: p.Election, Network: new(addressbook.Network)})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// counted returns a round on the form's questions, with some ballots and unused claims.
func counted(t *testing.T, questions []question, unused int, ballots ...count.Marks) chair.Round {
	contests, err := contestsOf(questions, new(election.Manifest{Version: election.Version}))
	if err != nil {
		t.Fatal(err)
	}
	p := electiontest.New(t, electiontest.Config{Mixers: 2, Edit: func(m *election.Manifest) { m.Contests = contests }})
	p.Open()
	p.Vote(ballots...)
	for _, v := range p.NewVoters(unused) {
		p.Post(v.Claim)
	}
	p.Close()
	p.Finish()
	dir := t.TempDir()
	if err := p.Files().Save(dir); err != nil {
		t.Fatal(err)
	}
	report, err := audit.Verify(t.Context(), dir, audit.Options{AllowInsecure: true})
	if err != nil {
		t.Fatal(err)
	}
	report.DropBallots()
	return chair.Round{Number: 1, Contests: contests, Stage: chair.Verified, Put: true, Report: report, Turnout: count.Turnout{Claims: report.Claims, Ballots: report.Ballots}}
}

func TestARunOffIsBetweenThoseWhoTiedOrLed(t *testing.T) {
	names := []string{"Ada", "Ben", "Cleo", "Dan"}
	seat := func(rule count.Rule) question {
		return question{Rule: rule, Title: "Seat", Seats: 1, Candidates: names}
	}
	r := counted(t, []question{seat(count.Approval), seat(count.Approval), seat(count.ScottishSTV), {Rule: count.Motion, Title: "Motion"}}, 0,
		count.Marks{{2}, {4}, {1}, {count.For}}, count.Marks{{2}, {4}, {1}, {count.For}}, count.Marks{{3}, {4}, {1}, {count.Against}},
		count.Marks{{3}, {1}, {2}, {count.Against}}, count.Marks{{1}, {1}, {2}, {count.Against}}, count.Marks{{}, {2}, {2}, {}},
		count.Marks{{}, {}, {3, 2}, {}})
	for i, want := range []struct {
		summary, first string
		runOff         []string
	}{
		{"Tied for 1 seat, and undecided: Ben; Cleo.", "Ben 2", []string{"Ben", "Cleo"}},
		{"Elected: Dan.", "Dan 3", []string{"Dan", "Ada"}},
		{"Elected: Ben.", "Ben 4", []string{"Ben", "Ada"}},
		{"The motion is not carried.", "For 2", nil},
	} {
		got := outcomeOf(r.Report, i)
		if got.Summary != want.summary || got.Totals[0].Name+" "+got.Totals[0].Votes != want.first || !slices.Equal(got.RunOff, want.runOff) {
			t.Errorf("question %d has %+v, and not %+v", i+1, got, want)
		}
	}
}

func TestTheMinutesAccountForEveryVote(t *testing.T) {
	motion := []question{{Rule: count.Motion, Title: markup, Text: "(a)\t" + markup}}
	yes := count.Marks{{count.For}}
	narrow, wide := counted(t, motion, 3, yes, yes), counted(t, motion, 1, yes, yes, yes, yes, yes)
	for _, test := range []struct {
		round chair.Round
		want  []string
		warns bool
	}{
		{narrow, []string{"The motion is carried.", "Unused claims: 3", "3 credentials unused"}, true},
		{wide, []string{"The motion is carried.", "Unused claims: 1", "too few"}, false},
		{chair.Round{Stage: chair.Void, Put: true, Reason: "Misread " + markup, Omitted: []string{markup}}, []string{"Void.", "Misread", "no honest mixer", "left out"}, false},
		{chair.Round{Stage: chair.Void, Put: true, SharesLeft: true}, []string{"may know how it would have ended"}, true},
		{chair.Round{Stage: chair.Counting}, []string{"No result yet.", "not final"}, true},
		{chair.Round{Stage: chair.Void}, []string{"Never put."}, false},
		{chair.Round{Stage: chair.Wrong, Put: true, Reason: "a false proof"}, []string{"failed its check", "a false proof"}, false},
	} {
		c := newChair(t)
		test.round.Contests = narrow.Contests
		c.State.Set(chair.State{Rounds: []chair.Round{test.round}, Adjourned: true})
		text := ask(t.Context(), New(c), "GET /minutes", "").Body.String()
		for _, part := range test.want {
			if !strings.Contains(text, part) {
				t.Errorf("the minutes lack %q:\n%s", part, text)
			}
		}
		if warnings := strings.Count(text, `class="warning"`) - 1; strings.Contains(text, markup) || test.warns != (warnings > 0) { // One is for the suite.
			t.Errorf("the minutes have markup, or %d warnings:\n%s", warnings, text)
		}
	}
}

func ask(ctx context.Context, h http.Handler, request, body string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(request, " ")
	answer := httptest.NewRecorder()
	h.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, method, path, strings.NewReader(body)))
	return answer
}

func TestTheScreenHearsOfAChangeWithoutAskingAgain(t *testing.T) {
	c := newChair(t)
	synctest.Test(t, func(t *testing.T) {
		h, answers := New(c), make(chan string, 1)
		tag := ask(t.Context(), h, "GET /state", "").Header().Get("Hustings-State")
		go func() { answers <- ask(t.Context(), h, "GET /state?after="+tag, "").Body.String() }()
		c.State.Set(chair.State{})
		synctest.Wait()
		if len(answers) > 0 {
			t.Fatal("it is answered although nothing has changed")
		}
		c.State.Set(chair.State{Adjourned: true})
		synctest.Wait()
		if len(answers) == 0 || !strings.Contains(<-answers, `"adjourned":true`) {
			t.Error("it is not told at once")
		}
	})
}

func TestNoOrderIsPublic(t *testing.T) {
	for request, want := range map[string]bool{"GET /screen": true, "GET /state?after=1": true, "GET /minutes": true, "GET /": false, "POST /state": false, "POST /put": false, "GET /screen/../put": false} {
		method, path, _ := strings.Cut(request, " ")
		if IsPublic(httptest.NewRequestWithContext(t.Context(), method, path, nil)) != want {
			t.Errorf("IsPublic is not %v for %s", want, request)
		}
	}
}

func TestAMistakeInTheFormIsNamedWithoutALine(t *testing.T) {
	h := New(newChair(t))
	for questions, want := range map[string]string{
		``:                              "empty",
		`{"rule":"motion","title":" "}`: "title",
		`{"rule":"motion","title":"A","majority":"most"}`:                    "2/3",
		`{"rule":"motion","title":"A","classes":[]}`:                         "nobody could vote",
		`{"rule":"motion","title":"A","classes":["east"]}`:                   `no class "east"`,
		`{"rule":"approval","title":"A","seats":1,"candidates":["Al","al"]}`: "two candidates are called",
	} {
		answer := ask(t.Context(), h, "POST /put", `{"questions":[`+questions+`]}`)
		if said := answer.Body.String(); answer.Code != http.StatusUnprocessableEntity || !strings.Contains(said, want) || strings.Contains(said, ", line ") {
			t.Errorf("%s gets %d: %s", questions, answer.Code, said)
		}
	}
}

// FuzzQuestions checks that whatever the form sends is refused, or comes back from the page unchanged.
func FuzzQuestions(f *testing.F) {
	f.Add(`[{"rule":"motion","title":"A \"b\" \\ '''","text":"c\n\n[[contest]]\td","majority":" 2/3","quorum":"10 %","classes":["south"]}]`)
	f.Add(`[{"rule":"meek","title":"é","seats":2,"candidates":["x","y ","z"]},{"rule":"motion","title":"m","quorum":"100"}]`)
	meeting := &newChair(f).Meeting().Manifest
	f.Fuzz(func(t *testing.T, text string) {
		var questions, shown []question
		if json.Unmarshal([]byte(text), &questions) != nil {
			return
		}
		contests, err := contestsOf(questions, meeting)
		if err != nil {
			t.Skip(err)
		}
		for _, c := range contests {
			shown = append(shown, questionOf(c))
		}
		if again, err := contestsOf(shown, meeting); len(contests) != len(questions) || !reflect.DeepEqual(again, contests) {
			t.Errorf("%+v has become %+v: %v", contests, again, err)
		}
	})
}
