package checklist

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"regexp"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

// maxPortalSteps is the most redirects that a portal may take to reach its form.
const maxPortalSteps = 10

// asksWho matches a page that can ask who a member is. Many portals draw their form with a script, so a notice that has one passes too.
var asksWho = regexp.MustCompile(`(?i)<(form|input|button|script|iframe)\b|password`)

var errNoForm = errors.New("it shows no form with which a member could sign in")

// askPortal follows a sign-in from its first address at the portal to the form, with cookies as a browser keeps them.
func askPortal(ctx context.Context, client *http.Client, page election.CodePage, first *url.URL) error {
	jar, err := cookiejar.New(nil)
	if err != nil {
		return err
	}
	browser := &http.Client{Transport: client.Transport, Jar: jar, CheckRedirect: func(next *http.Request, earlier []*http.Request) error {
		// A portal that sends a stranger straight back has refused the request.
		if len(earlier) > maxPortalSteps || strings.HasPrefix(next.URL.String(), first.Query().Get("redirect_uri")) {
			return http.ErrUseLastResponse
		}
		return remote.CheckLink(ctx, page.Portal, next.URL)
	}}
	if err := remote.CheckLink(ctx, page.Portal, first); err != nil {
		return err
	}
	return visit(ctx, browser, first.String(), checkPortalForm)
}

func checkPortalForm(answer *http.Response) error {
	if answer.StatusCode == http.StatusUnauthorized && answer.Header.Get("WWW-Authenticate") != "" {
		return nil // The browser shows the form.
	}
	served, err := io.ReadAll(answer.Body)
	if err == nil && (answer.StatusCode != http.StatusOK || !asksWho.Match(served)) {
		return errNoForm
	}
	return err
}
