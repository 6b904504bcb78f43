package meeting

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/meetingapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	// lastFiled is how many filed rounds stay in the news. They go by the order of filing, since a low number can be put late.
	lastFiled = 2
	// Devices spread their claims so that the whole roll would make claimsPerSecond, but over no more than longestSpreadMS.
	claimsPerSecond, longestSpreadMS = 5000, 20_000
)

// A newsDesk tells members' devices of the rounds. It asks the replicas, so it knows of a round that omits its issuer too.
type newsDesk struct {
	*node.Node
	log *wait.Value[meetingLog]
	// seen has what is known of each round.
	seen wait.Value[map[int]seenRound]
}

type seenRound struct {
	state meetingapi.State
	// entries are the round's of the meetingapi.Kinds, and keys those that devices need once it has opened.
	entries, keys [][]byte
	table         *election.KeyTable
}

// serialOf is what a round adds to the serial. A result wakes no device, since the next motion may be a moment away.
var serialOf = map[meetingapi.State]int{meetingapi.Open: 1, meetingapi.Closed: 2, meetingapi.Counted: 2, meetingapi.Void: 3}

func newNewsDesk(n *node.Node, log *wait.Value[meetingLog]) *newsDesk {
	d := &newsDesk{Node: n, log: log}
	n.Public.HandleFunc("GET "+meetingapi.Path, n.Answer(d.serveNews))
	n.Public.HandleFunc("GET "+meetingapi.Path+"/{round}", n.Answer(d.serveRound))
	return d
}

// watch keeps what is seen of a round up to date, until that has ended.
func (d *newsDesk) watch(ctx context.Context, r *round) {
	keyKinds, keyEntries := r.KeyKinds()
	var mu sync.Mutex
	logged := map[int64][]byte{}
	d.RoundBoard(r.Election).Follow(ctx, slices.Concat(keyKinds, meetingapi.Kinds), func(receipts []*record.Receipt) {
		mu.Lock()
		defer mu.Unlock()
		before := len(logged)
		for _, receipt := range receipts {
			logged[receipt.Index] = receipt.Entry
		}
		if len(logged) == before {
			return
		}
		var seen seenRound
		var parts [][]byte
		for _, index := range slices.Sorted(maps.Keys(logged)) {
			raw := logged[index]
			switch kind := election.Kind(raw[0]); {
			case !slices.Contains(keyKinds, kind):
				seen.entries, seen.state = append(seen.entries, raw), seen.state.After(kind)
			case kind != election.KindPublicShares:
				seen.keys = append(seen.keys, raw)
				fallthrough
			default:
				parts = append(parts, raw)
			}
		}
		if seen.state == meetingapi.Open && len(parts) < keyEntries {
			return // That replica has left some out, and another will give them.
		}
		seen.table = d.seen.Load()[r.number()].table
		if seen.table == nil && len(parts) == keyEntries && r.MakesKeysTogether() {
			var err error
			if seen.table, err = r.KeyTableFrom(parts); err != nil {
				d.Log.Error("the replicas have signed false keys", "round", r.number(), "error", err)
				return
			}
		}
		d.seen.Update(func(all map[int]seenRound) map[int]seenRound { return with(all, r.number(), seen) })
	})
}

func (d *newsDesk) class(r *http.Request) (int, error) {
	class, err := node.Number("class", "0"+r.FormValue("class"))
	if err == nil && class >= len(d.Election.Classes) {
		err = remote.Problemf(election.Malformed, "the meeting has no class %d", class)
	}
	return class, err
}

// serveNews is not asked by each device, since a group's router shares one answer among all who wait for it.
func (d *newsDesk) serveNews(w http.ResponseWriter, r *http.Request) error {
	class, err := d.class(r)
	if err != nil {
		return err
	}
	after, err := strconv.Atoi(r.FormValue("after"))
	if err != nil {
		return remote.Problemf(election.Malformed, "after must be a whole number")
	}
	ctx, cancel := context.WithTimeout(r.Context(), meetingapi.Hold)
	defer cancel()
	for {
		seen, roundChanged := d.seen.Watch()
		log, logChanged := d.log.Watch()
		if news := makeNews(log, seen, class); news.Serial > after || ctx.Err() != nil {
			body, _ := json.Marshal(news) // Every field can be marshalled.
			return node.Reply(w, node.JSONType, body)
		}
		// An issuer that is cut off must not keep its part of the hall from the next motion.
		if fault := d.Condition().Fault; fault != "" {
			return remote.Problemf(remote.Busy, "%s", fault)
		}
		select {
		case <-wait.Beat(time.Second):
		case <-roundChanged:
		case <-logChanged:
		case <-ctx.Done():
		}
	}
}

func makeNews(log meetingLog, seen map[int]seenRound, class int) meetingapi.News {
	news := meetingapi.News{
		Serial: log.announced, Rounds: []meetingapi.Round{}, Adjournment: log.adjournment, SpreadMS: min(1000*log.members/claimsPerSecond, longestSpreadMS),
	}
	old := log.filed[:max(0, len(log.filed)-lastFiled)]
	for _, r := range log.rounds {
		s := seen[r.number()]
		news.Serial += serialOf[s.state]
		switch {
		case s.state == meetingapi.Open:
			news.Rounds = append(news.Rounds, describe(log, r, s, class))
		case s.state > meetingapi.Open && !slices.Contains(old, r.number()):
			news.Rounds = append(news.Rounds, meetingapi.Round{Number: r.number(), Entries: s.entries})
		}
	}
	return news
}

func describe(log meetingLog, r *round, s seenRound, class int) meetingapi.Round {
	described := meetingapi.Round{Number: r.number(), Notice: r.notice, Countdown: log.countdowns[r.number()], Keys: s.keys, Entries: append([][]byte{}, s.entries...)}
	if s.table != nil {
		described.Row = s.table.ProvedRow(class)
	}
	return described
}

func (d *newsDesk) serveRound(w http.ResponseWriter, r *http.Request) error {
	class, err := d.class(r)
	if err != nil {
		return err
	}
	log := d.log.Load()
	number, err := node.Number("the round", r.PathValue("round"))
	if err != nil || number < 1 || number > len(log.rounds) {
		return remote.Problemf(remote.NotFound, "this issuer knows of no such round")
	}
	return node.ReplyJSON(w, r, describe(log, log.rounds[number-1], d.seen.Load()[number], class))
}
