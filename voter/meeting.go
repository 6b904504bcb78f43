package voter

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/meetingapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// A device follows a meeting at the pace of the members' page.
const (
	// newsPace is the least time between two questions, unless the first has brought something new.
	newsPace, longestNewsPause = 250 * time.Millisecond, 4 * time.Second
	// After quietAnswers with nothing new, another issuer is asked too, in case this one holds news back.
	quietAnswers  = 3
	longestSpread = 30 * time.Second
	// keptRounds is more than honest news tells of.
	keptRounds = 4 * election.MaxLiveRounds
)

// A Meeting is one as the members of a class see it. It is safe for concurrent use, and devices that share one check each round only once.
type Meeting struct {
	config  Config
	issuers []string

	mu     sync.Mutex
	rounds map[int]*checkedRound
}

// A checkedRound is a round whose notice, opening and keys are proved.
type checkedRound struct {
	// digest is that of the bytes which proved it.
	digest [sha256.Size]byte
	e      *election.Election
	// client is nil if the class has no vote.
	client *Client
	over   atomic.Bool
}

// A Round is one vote of a meeting, just as it opens.
type Round struct {
	Number int
	// Client claims and casts in the round, with the meeting's codes and a fresh Secret. Its Election has the wording.
	Client *Client
	// Issuer is the one to give to Obtain, so that the claim uses the connection that the device has.
	Issuer int
	// Spread is the time in which a device whose member has yet to press Cast claims at a random moment.
	Spread time.Duration
}

// IsMeeting reports whether the manifest is a meeting's, which takes Enter in place of Connect.
func (e *Election) IsMeeting() bool { return e.checked.IsMeeting() }

// Enter returns the meeting that a Config describes. It asks no node.
func Enter(config Config) (*Meeting, error) {
	e := config.Election.checked
	if !e.IsMeeting() {
		return nil, errors.New("this election is not a meeting")
	} else if config.Class < 0 || config.Class >= len(e.Classes) {
		return nil, fmt.Errorf("the meeting has no class with the index %d", config.Class)
	}
	config.start = nil
	return &Meeting{config: config, issuers: config.Network.MembersURLs(e, election.Issuer), rounds: map[int]*checkedRound{}}, config.Network.Verify(e)
}

// Follow is one device. It yields each round in which the class has a vote, as soon as that is open, and ends with the adjournment or with ctx.
// It follows the issuer whose index is first, or AnyNode, and turns to another whenever one fails. If client is nil, the device makes its own.
// The loop's body must not wait: a claim or a ballot that is under way learns from Follow that its round has ended.
func (m *Meeting) Follow(ctx context.Context, client *http.Client, first int) iter.Seq[Round] {
	return func(yield func(Round) bool) {
		f := &follower{Meeting: m, news: cmp.Or(client, NewHTTPClient()), states: map[int]meetingapi.State{}}
		ballots := cmp.Or(client, NewHTTPClient())
		if first < 0 {
			first = rand.IntN(len(m.issuers))
		}
		for issuer, serial, failures, quiet := first, -1, 0, 0; ctx.Err() == nil && !f.adjourned; {
			began, known := time.Now(), f.known
			next, err := f.ask(ctx, issuer, serial)
			if err != nil {
				issuer, serial, failures = f.another(issuer), -1, failures+1
				if failures >= len(m.issuers) {
					pause := min(newsPace<<min(failures-len(m.issuers), 8), longestNewsPause)
					wait.Sleep(ctx, pause/2+rand.N(pause/2))
				}
				continue
			}
			serial, failures, quiet = next, 0, quiet+1
			if f.known == known && quiet%quietAnswers == 0 {
				issuer, serial = f.compare(ctx, issuer, serial)
			}
			for _, round := range f.opened {
				if !yield(f.onDevice(round, issuer, ballots)) {
					return
				}
			}
			f.opened = nil
			if f.known > known {
				quiet = 0
			} else {
				wait.Sleep(ctx, newsPace-time.Since(began))
			}
		}
	}
}

// A follower is what one device knows.
type follower struct {
	*Meeting
	news *http.Client
	// states has each round that it has seen open, and known counts the changes to those.
	states map[int]meetingapi.State
	known  int
	// opened holds the rounds that the member has yet to be shown.
	opened    []*checkedRound
	spread    time.Duration
	adjourned bool
}

// another returns a random other issuer, so that the rest share a lost one's devices evenly.
func (f *follower) another(issuer int) int {
	return (issuer + 1 + rand.IntN(max(1, len(f.issuers)-1))) % len(f.issuers)
}

// compare asks another issuer, and returns that one if it knows more.
func (f *follower) compare(ctx context.Context, issuer, serial int) (int, int) {
	ctx, cancel := context.WithTimeout(ctx, hedge.AnswerTime)
	defer cancel()
	other, known := f.another(issuer), f.known
	if next, err := f.ask(ctx, other, -1); err == nil && f.known > known {
		return other, next
	}
	return issuer, serial
}

// ask takes in an issuer's first news after a serial number, and returns the new one.
func (f *follower) ask(ctx context.Context, issuer, after int) (serial int, err error) {
	ctx, cancel := context.WithTimeout(ctx, hedge.SilenceTime)
	defer cancel()
	if f.issuers[issuer] == "" {
		return 0, errors.New("the issuer serves no members")
	}
	news, err := meetingapi.Next(ctx, remote.Peer{URL: f.issuers[issuer], Client: f.news}, f.config.Class, after)
	if err != nil {
		return 0, err
	}
	for _, word := range news.Rounds[max(0, len(news.Rounds)-keptRounds):] {
		if err := f.hear(word); err != nil {
			return 0, err
		}
	}
	if news.Adjournment != nil {
		entry, err := f.config.Election.checked.Authenticate(news.Adjournment)
		if err != nil {
			return 0, err
		}
		f.adjourned = entry.Kind() == election.KindAdjourn
	}
	f.spread = min(time.Duration(news.SpreadMS)*time.Millisecond, longestSpread)
	return news.Serial, nil
}

func (f *follower) hear(word meetingapi.Round) error {
	switch state := f.states[word.Number]; {
	case state < meetingapi.Open && word.Notice != nil:
		round, err := f.checkOpen(word)
		if err != nil {
			return err
		}
		f.states[word.Number] = meetingapi.Open
		f.known++
		if round.client != nil {
			f.opened = append(f.opened, round)
		}
	case state == meetingapi.Open && word.Notice == nil:
		if err := f.checkOver(word); err != nil {
			return err
		}
		f.states[word.Number] = meetingapi.Closed
		f.known++
	}
	return nil
}

// onDevice gives a round's client the device's own connections.
func (f *follower) onDevice(round *checkedRound, issuer int, ballots *http.Client) Round {
	client := round.client.Device(ballots)
	client.issuers.http = f.news
	followed, takesPart := f.config.Election.checked.PartyIn(round.e, election.Party{Role: election.Issuer, Index: issuer})
	if !takesPart {
		followed.Index = rand.IntN(len(round.e.Issuers))
	}
	return Round{round.e.Round.Number, client, followed.Index, f.spread}
}

// checkOpen derives a round's manifest from its notice, so that no issuer can show another wording than the one which the ballot binds.
func (m *Meeting) checkOpen(word meetingapi.Round) (*checkedRound, error) {
	digest := sha256.Sum256(slices.Concat(word.Notice, word.Row, slices.Concat(word.Keys...), slices.Concat(word.Entries...)))
	m.mu.Lock()
	defer m.mu.Unlock()
	known := m.rounds[word.Number]
	if known != nil && known.digest == digest {
		return known, nil
	}
	meeting := m.config.Election.checked
	e, err := word.Election(meeting)
	if err != nil {
		return nil, err
	}
	if state, err := word.State(e); err != nil || state < meetingapi.Open {
		return nil, errors.Join(errors.New("nothing proves that the round is open"), err)
	}
	if known != nil && known.e.ID == e.ID {
		return known, nil
	}
	round := &checkedRound{digest: digest, e: e}
	if len(e.Classes[m.config.Class].Contests) > 0 {
		if round.client, err = m.connect(e, word); err != nil {
			return nil, err
		}
		round.client.issuers.over, round.client.intakes.over = &round.over, &round.over
	}
	m.rounds[word.Number] = round
	if len(m.rounds) > keptRounds {
		delete(m.rounds, slices.Min(slices.Collect(maps.Keys(m.rounds))))
	}
	return round, nil
}

// connect is Connect with the keys that came in the news.
func (m *Meeting) connect(e *election.Election, word meetingapi.Round) (*Client, error) {
	config := m.configOf(e)
	keys, err := e.ClassKeysFrom(word.Keys, config.Class, word.Row)
	if err != nil {
		return nil, err
	}
	c, err := newKeylessClient(config)
	if err != nil {
		return nil, err
	}
	c = c.withKeys(keys, config.Class)
	return c, c.prepare(config.Voters)
}

func (m *Meeting) configOf(round *election.Election) Config {
	config := m.config
	config.Election, config.Network = newElection(round), config.Network.ForRound(config.Election.checked, round)
	return config
}

// checkOver notes that a round has closed or is void, once its entries prove that.
func (m *Meeting) checkOver(word meetingapi.Round) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	round := m.rounds[word.Number]
	if round == nil || round.over.Load() {
		return nil
	}
	if state, err := word.State(round.e); err != nil || state <= meetingapi.Open {
		return errors.Join(errors.New("nothing proves that the round has ended"), err)
	}
	round.over.Store(true)
	return nil
}
