package registrar_test

import (
	"errors"
	"fmt"
	"html"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/emersion/go-smtp"

	"hustings/internal/party/registrar/desk"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/smtptest"
)

func TestAMailingLeavesTheBookOpenToOthers(t *testing.T) {
	p, ctx := newPoll(t, numbered(10, 40)+"post,P,\n"), t.Context()
	o, other := p.first, p.first.another()
	var merge []string
	o.Progress = func(tally sending.Tally) {
		if tally.Sent != 1 {
			return
		}
		_, err := other.Send(ctx, o.server(), everyone, letter.Options{})
		wantError(t, err, "another command is mailing codes")
		wantTally(t, other.send(sending.Selection{Members: []string{"m39"}}), 1, 0)
		must(other.Reissue(ctx, []string{"m38"}))
		other.correct(plain + "m37,Member 37,new@example.org\n")
		_, _, errLetter := other.Letters(ctx, t.TempDir(), sending.Selection{Members: []string{"m36"}}, letter.Options{})
		merge, _, err = other.Export(ctx, t.TempDir(), sending.Selection{Postal: true}, letter.Options{})
		check(errors.Join(err, errLetter))
	}
	wantTally(t, o.send(everyone), 28, 0)
	got := recipients(o.smtp.Messages())
	if len(slices.Compact(slices.Clone(got))) != 29 || len(got) != 29 || slices.Contains(got, "m36") || !slices.Contains(got, "new") || o.code("m38").Version != 1 {
		t.Errorf("mail went to %v, and m38 has the version %d", got, o.code("m38").Version)
	}
	if rows := read(merge[0]); !strings.Contains(rows, "\npost,") || strings.Contains(rows, "m35") {
		t.Errorf("the postal members are %s", rows)
	}
}

// clerk is a browser at the help desk.
type clerk struct {
	*http.Client
	url string
}

func (o *office) openDesk() string {
	check(o.Index(o.t.Context(), func() {}))
	server := httptest.NewServer(desk.New(desk.Config{Desk: o.Desk, Clerks: o.clerks(), Mail: o.server()}))
	o.t.Cleanup(server.Close)
	return server.URL
}

func (o *office) signIn(deskURL, name string) clerk {
	// Closing any test's server closes the default transport's idle connections, which can lose an answer that has no body.
	c := clerk{&http.Client{Jar: must(cookiejar.New(nil)), Transport: new(http.Transport)}, deskURL}
	c.visit("/sign-in", url.Values{"credential": {must(o.clerks().AddClerk(name))}})
	return c
}

// visit posts a form, or with none, gets a page. headers holds names and values in turn.
func (c clerk) visit(path string, form url.Values, headers ...string) string {
	request := httptest.NewRequest(map[bool]string{true: "GET", false: "POST"}[form == nil], c.url+path, strings.NewReader(form.Encode()))
	request.RequestURI = ""
	for pair := range slices.Chunk(append(headers, "Content-Type", "application/x-www-form-urlencoded"), 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := c.Do(request)
	check(err)
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}

var (
	shownAddress = regexp.MustCompile(`name="shown-(\w+)" value="([^"]*)"`)
	letterLink   = regexp.MustCompile(`href="(/letter[^"]*)"`)
)

// open follows a page's first link to a letter.
func (c clerk) open(page string) string {
	return c.visit(html.UnescapeString(letterLink.FindStringSubmatch(page)[1]), nil)
}

// act opens a member's page, ticks every box, fills in some fields, and presses a button.
func (c clerk) act(id, action string, fields ...string) string {
	form := url.Values{"action": {action}, "sure": {"on"}, "sure-mail": {"on"}, "sure-print": {"on"}}
	for _, shown := range shownAddress.FindAllStringSubmatch(c.visit("/member?id="+url.QueryEscape(id), nil), -1) {
		form.Set(shown[1], html.UnescapeString(shown[2]))
		form.Set("shown-"+shown[1], form.Get(shown[1]))
	}
	for pair := range slices.Chunk(fields, 2) {
		form.Set(pair[0], pair[1])
	}
	return c.visit("/member?id="+url.QueryEscape(id), form)
}

func wantText(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("there is no %q in %s", part, text)
		}
	}
}

func TestTheDeskServesOnlyItsClerks(t *testing.T) {
	o := newPoll(t, numbered(0, 2)).first
	deskURL := o.openDesk()
	stranger, gone, ann := clerk{&http.Client{Transport: new(http.Transport)}, deskURL}, o.signIn(deskURL, "Bo"), o.signIn(deskURL, "Ann")
	check(o.clerks().RemoveClerk("Bo"))
	for _, text := range []string{
		stranger.visit("/sign-in", url.Values{"credential": {""}}), stranger.visit("/?find=m0", nil), stranger.visit("/member?id=m0", nil), stranger.act("m0", "print"),
		gone.act("m0", "print"), gone.visit("/letter?id=m0&number=1", nil),
		ann.visit("/member?id=m0", url.Values{"action": {"print"}, "sure-print": {"on"}, "email": {"m0@example.org"}, "shown-email": {"m0@example.org"}}, "Sec-Fetch-Site", "same-site"),
		ann.visit("/sign-out", url.Values{}), ann.act("m0", "print"),
	} {
		if strings.Contains(text, "Member 0") {
			t.Errorf("got %s", text)
		}
	}
	if h := must(o.History(t.Context(), "m0")); len(h.Events) > 0 {
		t.Errorf("got %+v", h.Events)
	}
}

func TestAChangedAddressIsToldToTheOldOne(t *testing.T) {
	p := newPoll(t, numbered(0, 2))
	o := p.first
	o.correct("id,name,address\nm1,Member 1,1 Quay St\n")
	ann := o.signIn(o.openDesk(), "Ann")
	wantText(t, ann.act("m0", "correct", "email", "a@example.org\r\nBcc: b@example.org", "address", ""), "not one email address")
	wantText(t, ann.act("m0", "correct", "email", "zoe@example.org", "address", ""), "addresses are saved", "changed from: m0@example.org to: zoe@example.org", "A mail told m0@example.org")
	if got := o.smtp.Messages(); len(got) != 1 || got[0].To != "m0@example.org" || got[0].Code() != "" || !strings.Contains(got[0].Body, "has been changed") {
		t.Errorf("got %v", got)
	}
	wantText(t, ann.visit("/?find="+url.QueryEscape("ZOË@example.org"), nil), "Member 0")
	wantText(t, ann.visit("/?find=m0@example.org+%22+OR+*", nil), "Nobody matches")

	o.smtp.Reject("m1@example.org")
	notice := ann.open(ann.act("m1", "correct", "email", "", "address", "2 Low Rd"))
	wantText(t, notice, "1 Quay St", "has been changed")
	if smtptest.Codes(notice) != nil || strings.Contains(notice, "Low Rd") {
		t.Errorf("got %s", notice)
	}
	edit := importing.Edit{Shown: importing.Addresses{Email: "zoe@example.org"}, Typed: importing.Addresses{Email: "other@example.org"}}
	check(o.Correct(t.Context(), nil, "m0", edit, letter.Options{}))
	if h := must(o.History(t.Context(), "m0")); !h.Untold {
		t.Errorf("got %+v", h)
	}
}

func TestTwentyClerksWorkAtOnce(t *testing.T) {
	p := newPoll(t, numbered(0, 20))
	p.second.send(everyone)
	o := p.first
	deskURL := o.openDesk()
	var clerks sync.WaitGroup
	for i := range 20 {
		c, id := o.signIn(deskURL, fmt.Sprint("Clerk ", i)), fmt.Sprint("m", i)
		clerks.Go(func() {
			wantText(t, c.act(id, "reissue", "sure", "on"), "old code no longer works")
			wantText(t, c.act(id, "mail"), "The mail server took replacement code 1")
			printed, history := smtptest.Codes(c.open(c.act(id, "print"))), c.visit("/member?id="+id, nil)
			if len(printed) != 1 || printed[0] != p.FormatCode(o.code(id)) || strings.Contains(history, printed[0]) || strings.Count(history, fmt.Sprint(`"whole">Clerk `, i, "<")) != 3 {
				t.Errorf("%s got the letter %v, and the history %s", id, printed, history)
			}
		})
	}
	clerks.Wait()
	p.Open()
	check(p.claimAs("m7"))
}

func TestCommandsThatWriteToOneFolderAtOnceLoseNoLetter(t *testing.T) {
	const commands = 20
	o, dir := newPoll(t, numbered(0, commands)).first, t.TempDir()
	var writing sync.WaitGroup
	files := make([][]string, commands)
	for i := range commands {
		writing.Go(func() {
			var err error
			files[i], _, err = o.Letters(t.Context(), dir, sending.Selection{Members: []string{fmt.Sprint("m", i)}}, letter.Options{})
			check(err)
		})
	}
	writing.Wait()
	for i, written := range files {
		if !strings.Contains(read(written[0]), fmt.Sprintf("for member m%d alone", i)) {
			t.Errorf("%s no longer holds the letter to m%d", written[0], i)
		}
	}
}

func TestOnePageReplacesACodeOnce(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	c := o.signIn(o.openDesk(), "Ann")
	var clicks sync.WaitGroup
	for range 3 {
		clicks.Go(func() {
			wantText(t, c.act("m0", "reissue", "sure", "on", "shown-version", "0"), "old code no longer works")
		})
	}
	clicks.Wait()
	c.act("m0", "mail")
	wantText(t, c.act("m0", "reissue", "sure", "on", "shown-version", "0"), "replaced since you opened this page")
	if events := must(o.History(t.Context(), "m0")).Events; len(events) != 2 {
		t.Errorf("got %v", events)
	}
}

func TestTheDeskSaysWhenASaveChangedNothingOrToldNobody(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	o.smtp = smtptest.Start(t, smtptest.Options{Screen: func(smtptest.Message) error {
		return &smtp.SMTPError{Code: 450, EnhancedCode: smtp.EnhancedCode{4, 2, 0}, Message: "greylisted"}
	}})
	c := o.signIn(o.openDesk(), "Ann")
	wantText(t, c.act("m0", "correct", "email", "new@example.org"), "nobody was told")
	// Enter presses the first button, whichever box is ticked.
	wantText(t, c.act("m0", "correct", "sure", "on"), "no address was changed")
}

// The clicks come at once, and then one more from the same page.
func TestOnePageMailsACodeOnce(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	c := o.signIn(o.openDesk(), "Ann")
	click := func() { wantText(t, c.act("m0", "mail", "shown-events", "0"), "The mail server took the code") }
	var clicks sync.WaitGroup
	for range 3 {
		clicks.Go(click)
	}
	clicks.Wait()
	click()
	if got := o.smtp.Messages(); len(got) != 1 {
		t.Errorf("%d mails went", len(got))
	}
}
