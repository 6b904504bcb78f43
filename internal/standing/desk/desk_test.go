package desk

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/founding"
	"hustings/internal/testkit/planttest"
)

var planted = flag.Bool("planted", false, "run the random test on each planted bug")

const deskURL = "https://desk.example"

var officeIDs = []string{"north", "south", "slow"}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A bench is a desk whose groups list no calls at first. It is not running, so its calls go no further.
type bench struct {
	*Desk
	t *testing.T
	// served has what every group answers at a path, in place of an empty object, and keys has the groups'.
	served sync.Map
	keys   map[election.Card]*partykey.Key
}

func newBench(t *testing.T) *bench {
	b := &bench{t: t, keys: map[election.Card]*partykey.Key{}}
	terms := charter.Terms{Version: charter.Version, Suite: election.Production, Title: "Society", MaxElections: 9, ReceiptQuorum: 2, IssuerThreshold: 2}
	for i := range 4 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			answer, _ := b.served.LoadOrStore(r.URL.Path, struct{}{})
			fmt.Fprintf(w, "%s", must(json.Marshal(answer)))
		}))
		t.Cleanup(server.Close)
		g := charter.Group{Name: fmt.Sprint("Group ", i), URL: server.URL, BallotURL: server.URL, Roles: []election.Role{election.Intake}}
		if i > 0 {
			g.BallotURL, g.Peer, g.Roles = "", server.Listener.Addr().String(), []election.Role{election.Registrar, election.Board, election.Issuer, election.Mixer}
		}
		terms.Groups = append(terms.Groups, g)
	}
	for _, id := range officeIDs {
		terms.Offices = append(terms.Offices, charter.Office{ID: id, Title: id, MaxMembers: 100, CallsAYear: 1000, Classes: true})
	}
	terms.Offices[2].LeastNoticeSeconds = 36 * 60 * 60
	key, dir := partykey.Generate("Secretary"), t.TempDir()
	c := must(founding.Seal(terms, key.Card(), func(group string, _ election.Role) election.Card {
		own := partykey.Generate(group)
		b.keys[own.Card()] = own
		return own.Card()
	}))
	must(0, key.Save(setup.FilesIn(dir).KeyDir))
	must(0, os.WriteFile(filepath.Join(dir, charter.File), c.Bytes, 0o600))
	b.Desk = must(Open(Config{Dir: dir, URL: deskURL, Log: slog.New(slog.DiscardHandler)}))
	return b
}

// post asks as a browser does whose page is at a site, such as "same-origin".
func (b *bench) post(cookie *http.Cookie, site, path string, in any) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(http.MethodPost, deskURL+path, bytes.NewReader(must(json.Marshal(in)))), httptest.NewRecorder()
	r.Header.Set("Sec-Fetch-Site", site)
	if cookie != nil {
		r.AddCookie(cookie)
	}
	b.ServeHTTP(w, r)
	return w
}

func ask[Out any](b *bench, cookie *http.Cookie, path string, in any) (out Out) {
	b.t.Helper()
	if w := b.post(cookie, "same-origin", path, in); w.Code != http.StatusOK || json.Unmarshal(w.Body.Bytes(), &out) != nil {
		b.t.Fatalf("%s gives %d: %s", path, w.Code, w.Body)
	}
	return out
}

// signIn returns nil if the link is refused.
func (b *bench) signIn(link string) *http.Cookie {
	_, credential, _ := strings.Cut(link, "#key=")
	answer := b.post(nil, "same-origin", "/sign-in", credential).Result()
	defer answer.Body.Close()
	return append(answer.Cookies(), nil)[0]
}

func (b *bench) secretary() *http.Cookie { return b.signIn(must(Link(b.Dir, deskURL, "Secretary"))) }

type saved struct {
	Text    string        `json:"text"`
	Version election.Hash `json:"version"`
}

// write makes a draft of one motion, with some more lines at its top, and returns its path.
func (b *bench) write(cookie *http.Cookie, office, title, more string) (path string, _ saved) {
	path = "/drafts/" + ask[string](b, cookie, "/drafts", wish{Office: office, Zone: "Europe/London"})
	file := ask[saved](b, cookie, path+"/open", nil)
	file.Text = more + "\n" + strings.ReplaceAll(file.Text, `title = ""`, fmt.Sprintf("title = %q", title))
	return path, ask[saved](b, cookie, path+"/save", file)
}

// People get, lose and use links while the desk restarts. A request must work exactly if it comes from the desk's own
// page, in a session that has not ended, of a link that still stands, whose person holds the office.
func TestPeopleReachOnlyTheirOffices(t *testing.T) {
	type link struct {
		person
		url     string
		revoked bool
	}
	type session struct {
		*link
		cookie *http.Cookie
		ended  bool
	}
	b, r := newBench(t), rand.New(rand.NewPCG(1, 75))
	root := b.secretary()
	drafts, calls := map[string]string{}, map[string]string{}
	for _, office := range officeIDs {
		path, file := b.write(root, office, "Called", "")
		calls[office] = "/calls/" + ask[string](b, root, path+"/call", file.Version)
		drafts[office], _ = b.write(root, office, "Drafted", "")
	}
	var links []*link
	sessions := []*session{{link: &link{revoked: true}}, {link: &link{revoked: true}, cookie: &http.Cookie{Name: root.Name, Value: "GUESSED"}}}
	revoke := func(name string) {
		for _, l := range links {
			l.revoked = l.revoked || strings.EqualFold(l.Name, name)
		}
	}
	for step := range 1500 {
		name, office := []string{"Ann", "ANN", "Bo", "Cy", "Di"}[r.IntN(5)], officeIDs[r.IntN(3)]
		s := sessions[max(len(sessions)-1-r.IntN(8), 0)]
		switch draw := r.IntN(100); {
		case draw < 4 || links == nil:
			revoke(name)
			p := person{Name: name, Secretary: r.IntN(4) == 0, Offices: []string{office}}
			links = append(links, &link{person: p, url: ask[string](b, root, "/people/add", p)})
		case draw < 5:
			revoke(name)
			ask[any](b, root, "/people/remove", name)
		case draw < 15:
			l := links[max(len(links)-1-r.IntN(4), 0)]
			cookie := b.signIn(l.url)
			if (cookie == nil) != l.revoked || cookie != nil && (!cookie.Secure || !cookie.HttpOnly || cookie.SameSite != http.SameSiteStrictMode) {
				t.Fatalf("step %d: %+v gets the cookie %v", step, l, cookie)
			}
			sessions = append(sessions, &session{link: l, cookie: cookie})
		case draw < 17:
			ask[any](b, s.cookie, "/sign-out", nil)
			s.ended = true
		case draw < 19:
			b.Desk = must(Open(b.Config))
		default:
			site, holds := []string{"same-origin", "same-origin", "same-site", "cross-site"}[r.IntN(4)], s.Secretary || slices.Contains(s.Offices, office)
			trusted := !s.revoked && !s.ended && site == "same-origin"
			for path, allowed := range map[string]bool{"/people": s.Secretary, drafts[office] + "/open": holds, calls[office] + "/state": holds} {
				if w := b.post(s.cookie, site, path, nil); (w.Code == http.StatusOK) != (trusted && allowed) {
					t.Fatalf("step %d: %+v from %s gets %d at %s", step, s.link, site, w.Code, path)
				}
			}
			listed := b.post(s.cookie, site, "/overview", nil).Body.String()
			if strings.Contains(listed, `"office":"`+office) != (trusted && holds) {
				t.Fatalf("step %d: %+v from %s gets the overview %s", step, s.link, site, listed)
			}
			if copied := (wish{Office: officeIDs[r.IntN(3)], From: filepath.Base(drafts[office])}); !holds || !s.holds(copied.Office) {
				if w := b.post(s.cookie, site, "/drafts", copied); w.Code == http.StatusOK {
					t.Fatalf("step %d: %+v makes the draft %+v", step, s.link, copied)
				}
			}
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*planted {
		t.Skip("needs -planted")
	}
	const signin = "../../server/signin/signin.go"
	for name, bug := range map[string]planttest.Bug{
		"any site may ask":         {File: signin, Right: "http.NewCrossOriginProtection().Handler(next)", Wrong: "next"},
		"signing out ends nothing": {File: signin, Right: "delete(s.Live, Hash(cookie.Value))", Wrong: "_ = cookie"},
		"a restart signs out":      {File: signin, Right: "return s.Store(s.Live)", Wrong: "return nil"},
		"capitals keep a link":     {File: "people.go", Right: "strings.EqualFold(p.Name, name)", Wrong: "p.Name == name"},
		"anyone lists people":      {File: "routes.go", Right: "if !p.Secretary {", Wrong: "if false {"},
		"any office's call":        {File: "routes.go", Right: " || !p.holds(c.Office.ID)", Wrong: ""},
		"any office's draft":       {File: "drafts.go", Right: " && p.holds(parts[1])", Wrong: ""},
		"a draft for any office":   {File: "drafts.go", Right: " || !p.holds(w.Office)", Wrong: ""},
		"the overview shows all":   {File: "views.go", Right: "if p.holds(c.Office.ID) {", Wrong: "if true {"},
	} {
		t.Run(name, func(t *testing.T) { bug.Fails(t, "-run", "^TestPeopleReachOnlyTheirOffices$", ".") })
	}
}

func TestADraftReadsNoFileOutsideItsFolder(t *testing.T) {
	b := newBench(t)
	root, outside := b.secretary(), filepath.Join(b.Dir, "private.csv")
	must(0, os.WriteFile(outside, []byte("constituency,rule,confidential\n"), 0o600))
	for _, name := range []string{filepath.ToSlash(outside), "../../../private.csv"} {
		path, file := b.write(root, "north", "Title", fmt.Sprintf("constituencies = {file = %q, columns = ['Branch']}", name))
		said := b.post(root, "same-origin", path+"/edit", file).Body.String()
		if !strings.Contains(said, `"problems"`) || strings.Contains(said, "confidential") || strings.Contains(said, b.path()) {
			t.Error(said)
		}
	}
}

func TestOnlyTheTextThatWasReadIsCalled(t *testing.T) {
	b := newBench(t)
	root := b.secretary()
	refused := func(path string, in any, words string) {
		t.Helper()
		if w := b.post(root, "same-origin", path, in); w.Code == http.StatusOK || !strings.Contains(w.Body.String(), words) {
			t.Errorf("%s gives %d, and not %q: %.300s", path, w.Code, words, w.Body)
		}
	}
	path, read := b.write(root, "north", "First", "")
	later := ask[saved](b, root, path+"/save", saved{strings.ReplaceAll(read.Text, "First", "Second"), read.Version})
	refused(path+"/call", read.Version, "somebody else has changed")
	name := ask[string](b, root, path+"/call", later.Version)
	refused(path+"/save", saved{read.Text, later.Version}, "has been called")
	refused(path+"/delete", nil, "has been called")

	b.Desk = must(Open(b.Config))
	other, file := b.write(root, "north", "Third", "")
	if again, next := ask[string](b, root, path+"/call", later.Version), ask[string](b, root, other+"/call", file.Version); again != name || next == name {
		t.Errorf("%s is called again as %s, and another draft as %s", name, again, next)
	}

	hasty, file := b.write(root, "slow", "Hasty", "")
	file.Text = strings.Replace(file.Text, "opens =", "opens = '2020-01-01 12:00 UTC' #", 1)
	refused(hasty+"/call", ask[saved](b, root, hasty+"/save", file).Version, "rule H7")

	for range maxDrafts {
		b.write(root, "south", "Many", "")
	}
	refused("/drafts", wish{Office: "south"}, "at most")
	refused("/people/add", person{Name: strings.Repeat("x", maxRequestSize)}, "too large")
	refused("/sign-in", strings.Repeat("x", 2<<10), "too large")
	refused("/people/remove", "secretary", "that is you")
}
