package checklist

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"hustings/internal/protocol/election"
)

// codePagePatience is how long a code page, or its portal, may take to answer.
const codePagePatience = 5 * time.Second

// TroubleHeader is how a code page that still answers says that its registrar is failing members.
const TroubleHeader = "Hustings-Trouble"

// A CodePage is what was found at one.
type CodePage struct {
	Address string
	// Err says why members can get no code there.
	Err error
}

// AskCodePages asks each page, and its portal, from this machine. No replica knows how they are.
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
	err := CheckAnswers(ctx, client, page.Address+"/")
	if err != nil {
		return fmt.Errorf("check that 'hustings code-page' and 'hustings roll serve' both work: %w", err)
	}
	if page.Portal == "" {
		return nil
	}
	err = CheckAnswers(ctx, client, strings.TrimSuffix(page.Portal, "/")+"/.well-known/openid-configuration")
	if err != nil {
		return fmt.Errorf("check the portal: %w", err)
	}
	return nil
}

// CheckAnswers says why a browser would get no page at a URL.
func CheckAnswers(ctx context.Context, client *http.Client, url string) error {
	ctx, cancel := context.WithTimeout(ctx, codePagePatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Close = true // An expired certificate or a firewall would spare a connection that is kept.
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	// A page is "gone" once its registrar knows that the poll is ending.
	if response.StatusCode >= http.StatusBadRequest && response.StatusCode != http.StatusGone {
		err = fmt.Errorf("%s answers %d", url, response.StatusCode)
	}
	if trouble := response.Header.Get(TroubleHeader); trouble != "" && err == nil {
		err = fmt.Errorf("%.300s, and 'hustings roll serve' prints the cause", trouble)
	}
	return errors.Join(err, response.Body.Close())
}
