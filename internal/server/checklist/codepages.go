package checklist

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"hustings/internal/protocol/election"
)

// codePagePatience is how long a code page, or its portal, may take to answer.
const codePagePatience = 5 * time.Second

// maxVisited bounds what is read of one answer.
const maxVisited = 16 << 20

// TroubleHeader is how a code page that still answers says that its registrar is failing members.
const TroubleHeader = "Hustings-Trouble"

// A CodePage is what was found at one.
type CodePage struct {
	Address string
	// Err says why members can get no code there.
	Err error
}

// AskCodePages asks each page, and its portal, from this machine.
func AskCodePages(ctx context.Context, client *http.Client, pages []election.CodePage) []CodePage {
	found := make([]CodePage, len(pages))
	var asking sync.WaitGroup
	for i, page := range pages {
		asking.Go(func() { found[i] = CodePage{page.Address, askCodePage(ctx, client, page)} })
	}
	asking.Wait()
	return found
}

// askCodePage asks for what a member would, since a proxy may pass nothing else on.
func askCodePage(ctx context.Context, client *http.Client, page election.CodePage) error {
	var portal *url.URL
	err := visit(ctx, client, page.Address+"/", func(answer *http.Response) (err error) {
		portal, err = checkCodePage(answer, page)
		return err
	})
	if err != nil {
		return fmt.Errorf("check that 'hustings code-page' and 'hustings roll serve' both work: %w", err)
	}
	if page.Portal == "" {
		return nil
	}
	settings := strings.TrimSuffix(page.Portal, "/") + "/.well-known/openid-configuration"
	err = visit(ctx, client, settings, func(answer *http.Response) error { return checkSettings(answer, page.Portal) })
	if err == nil && portal != nil {
		err = askPortal(ctx, client, page, portal)
	}
	if err != nil {
		return fmt.Errorf("check the portal: %w", err)
	}
	return nil
}

// errOtherPage is the error of any answer but the one that members need. A notice of maintenance can have any status.
var errOtherPage = errors.New("that is not the page that members need")

// checkCodePage returns the address at the portal to which the page sends a member, if it does.
func checkCodePage(answer *http.Response, page election.CodePage) (portal *url.URL, err error) {
	switch trouble := answer.Header.Get(TroubleHeader); {
	case trouble != "":
		err = fmt.Errorf("%.300s, and 'hustings roll serve' prints the cause", trouble)
	case answer.StatusCode == http.StatusGone: // Its registrar knows that the poll is ending.
	case page.Portal == "":
		err = checkForm(answer)
	default:
		portal, err = answer.Location()
		if answer.StatusCode != http.StatusSeeOther || err != nil || !strings.HasPrefix(portal.Query().Get("redirect_uri"), page.Address+"/") {
			return nil, errOtherPage
		}
	}
	return portal, err
}

// checkForm looks for the field in which a member asks for a lost code.
func checkForm(answer *http.Response) error {
	served, err := io.ReadAll(answer.Body)
	if err == nil && (answer.StatusCode != http.StatusOK || !strings.Contains(string(served), `name="member"`)) {
		return errOtherPage
	}
	return err
}

func checkSettings(answer *http.Response, portal string) error {
	var settings struct {
		Issuer string `json:"issuer"`
	}
	if answer.StatusCode != http.StatusOK || json.NewDecoder(answer.Body).Decode(&settings) != nil || settings.Issuer != portal {
		return errOtherPage
	}
	return nil
}

// AskHost says why a browser would not get the voting page with a hash at an address.
func AskHost(ctx context.Context, client *http.Client, address string, page election.Hash) error {
	return visit(ctx, client, address, func(answer *http.Response) error {
		served, err := io.ReadAll(answer.Body)
		if err == nil && sha256.Sum256(served) != page {
			return errOtherPage
		}
		return err
	})
}

// visit asks for a URL as a new browser would, and has check judge the answer.
func visit(ctx context.Context, client *http.Client, address string, check func(*http.Response) error) error {
	ctx, cancel := context.WithTimeout(ctx, codePagePatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	request.Close = true // An expired certificate or a firewall would spare a connection that is kept.
	answer, err := client.Do(request)
	if err != nil {
		return err
	}
	answer.Body = http.MaxBytesReader(nil, answer.Body, maxVisited)
	defer answer.Body.Close()
	if err := check(answer); err != nil {
		place, _, _ := strings.Cut(address, "?")
		return fmt.Errorf("%s answers %d: %w", place, answer.StatusCode, err)
	}
	return nil
}
