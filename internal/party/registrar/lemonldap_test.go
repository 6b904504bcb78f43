package registrar_test

import (
	"bytes"
	"html"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"hustings/internal/party/registrar/attend"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/util/wait"
)

// lemonLDAP is where 'make test' unpacks Debian's LemonLDAP::NG, with the Perl modules that this machine lacks.
const lemonLDAP = "../../../bin/tools/lemonldap"

const portalSecret = "a secret, with punctuation: +/&=%"

// startLemonLDAP runs that OpenID provider at an address, for a client at a page.
func startLemonLDAP(t *testing.T, address, page, algorithm string) {
	root := must(filepath.Abs(lemonLDAP))
	modules := append(must(filepath.Glob(root+"/usr/lib/*/perl5/*")), root+"/usr/share/perl5")
	var said bytes.Buffer
	portal := exec.CommandContext(t.Context(), "perl", "-MPlack::Runner", "-e", "Plack::Runner->run(@ARGV)", "--",
		"--env", "deployment", "--listen", address, "testdata/lemonldap.psgi")
	portal.Env = []string{
		"PERL5LIB=" + strings.Join(modules, ":"), "ROOT=" + root, "HOME=" + t.TempDir(),
		"PORTAL=http://" + address, "RETURN=" + page + "/signed-in", "SECRET=" + portalSecret, "ALGORITHM=" + algorithm,
	}
	portal.Stderr = &said
	check(portal.Start())
	t.Cleanup(func() {
		if ended := portal.Wait(); t.Failed() {
			t.Logf("the portal ended with %v, and said:\n%s", ended, &said)
		}
	})
}

// A memberBrowser keeps cookies, and follows redirects as far as a voting link.
type memberBrowser struct{ http.Client }

func newMemberBrowser() *memberBrowser {
	return &memberBrowser{http.Client{Jar: must(cookiejar.New(nil)), CheckRedirect: func(next *http.Request, _ []*http.Request) error {
		if strings.Contains(next.URL.Fragment, "&c=") {
			return http.ErrUseLastResponse
		}
		return nil
	}}}
}

var hiddenField = regexp.MustCompile(`<input [^>]*type="hidden"[^>]* name="(\w+)"[^>]* value="([^"]*)"`)

// signIn opens a code page, and gives the portal a password if it asks for one. It returns the voting link, if any.
func (b *memberBrowser) signIn(page, password string) string {
	response, err := b.Get(page)
	check(err)
	defer response.Body.Close()
	form := string(must(io.ReadAll(response.Body)))
	if !strings.Contains(form, `type="password"`) {
		return response.Header.Get("Location")
	}
	fields := url.Values{"user": {"m0"}, "password": {password}}
	for _, field := range hiddenField.FindAllStringSubmatch(form, -1) {
		fields.Add(field[1], html.UnescapeString(field[2]))
	}
	answer, err := b.PostForm(response.Request.URL.String(), fields)
	check(err)
	defer answer.Body.Close()
	return answer.Header.Get("Location")
}

func TestMembersSignInAtLemonLDAP(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat(lemonLDAP); err != nil {
		t.Skip("LemonLDAP::NG is not unpacked: 'make lemonldap' does that on Debian")
	}
	for _, algorithm := range []string{"RS256", "HS512"} {
		t.Run(algorithm, func(t *testing.T) {
			t.Parallel()
			free := must(net.Listen("tcp", "127.0.0.1:0"))
			check(free.Close())
			p := &portalPoll{page: httptest.NewUnstartedServer(nil)}
			page := "http://" + p.page.Listener.Addr().String()
			startLemonLDAP(t, free.Addr().String(), page, algorithm)
			p.poll = editedPoll(t, numbered(0, 2), withPortal(page, "http://"+free.Addr().String()))
			portal, err := attend.OpenPortal(t.Context(), p.CodePages[0], "hustings", portalSecret)
			for err != nil && wait.Sleep(p.Cluster().Ctx, 100*time.Millisecond) {
				portal, err = attend.OpenPortal(t.Context(), p.CodePages[0], "hustings", portalSecret)
			}
			if err != nil {
				t.Fatal(err)
			}
			p.servePage(portal)
			p.awaitWatch("")

			if link := newMemberBrowser().signIn(page, "wrong"); link != "" {
				t.Errorf("a wrong password gives %s", link)
			}
			shared := newMemberBrowser()
			link := shared.signIn(page, "m0")
			if link == "" {
				t.Fatal("the right password gives no link")
			}
			p.second.send(sending.Selection{})
			check(p.claim(p.codeIn(link), p.second.code("m0")))

			// This portal asks for no second password within 5 s of the first.
			time.Sleep(7 * time.Second)
			if next := shared.signIn(page, "wrong"); next != "" {
				t.Errorf("the next person at that browser gets %s", next)
			}
			if trouble := p.trouble(); trouble != "" {
				t.Errorf("after one refusal the page says %q", trouble)
			}
		})
	}
}
