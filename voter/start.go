package voter

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"hustings/internal/transport/frontapi"
)

// A start is what a claim front has said in one answer, and the connection on which it did.
type start struct {
	frontapi.Start
	url  string
	http *http.Client
	took time.Duration
	// shown is set once Wording has gone by it.
	shown atomic.Bool
}

// Start begins one member's visit at an address from their letter, and returns the Config for Connect, whose Class
// the caller sets. identity is as for FetchElection. A claim front answers in one request all that is needed
// before the vote, and the claim then uses the same connection. At any other host, Start reads the files one by one.
func Start(ctx context.Context, url, identity string, allowInsecure bool) (Config, error) {
	s := &start{url: strings.TrimRight(url, "/"), http: NewHTTPClient()}
	config, err := s.read(ctx, identity, allowInsecure)
	if err != nil || config.start == nil {
		s.http.CloseIdleConnections()
	}
	return config, err
}

func (s *start) read(ctx context.Context, identity string, allowInsecure bool) (Config, error) {
	config := Config{}
	if s.ask(ctx) == nil {
		config.start = s
	}
	var err error
	if len(s.Manifest) > 0 {
		config.Election, err = loadNamed(s.Manifest, identity, allowInsecure)
	} else {
		config.Election, err = fetchHead(ctx, s.url, identity, allowInsecure)
	}
	if err != nil {
		return Config{}, err
	}
	if len(s.Network) > 0 {
		config.Network, err = LoadNetwork(s.Network)
	} else {
		config.Network, err = FetchNetwork(ctx, s.url)
	}
	if err != nil {
		return Config{}, err
	}
	return config, config.Election.CheckNetwork(config.Network)
}

func (s *start) ask(ctx context.Context) error {
	began := time.Now()
	body, err := fetchBy(ctx, s.http, s.url, "start", frontapi.MaxStartSize)
	if err != nil {
		return err
	}
	s.took = time.Since(began)
	parts, err := frontapi.ParseStart(body)
	if err != nil {
		return err
	}
	s.Start = *parts
	return nil
}

// fewBallotsIn returns a front's word on thin boxes, if it gave one.
func fewBallotsIn(s *frontapi.Start) (byClass map[int]int, given bool) {
	err := json.Unmarshal(s.FewBallots, &byClass)
	return byClass, err == nil
}
