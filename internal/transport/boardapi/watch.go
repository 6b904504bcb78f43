package boardapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	maxOutlookSize = 64 << 10
	// watchPace is the least time between two questions to one replica, whatever it answers.
	watchPace = 20 * time.Millisecond
	// Two of every timedEvery questions are answered at once, and show the round trip. An idle client needs only the first two.
	timedEvery = 4
)

// An Outlook is the answer to GET /outlook: a replica's word on what concerns all voters.
type Outlook struct {
	// Serial changes with the rest.
	Serial  uint64 `json:"serial"`
	Joined  bool   `json:"joined"`
	CanCast bool   `json:"can_cast"`
	// Entries counts the entries of each of the PollKinds, by its name.
	Entries map[string]int `json:"entries"`
	// FewBallots has, for each class with a thin box, the number of ballots in its emptiest one.
	FewBallots map[int]int `json:"few_ballots"`
	// Fewest takes its place in an election that has sheets. It has a byte for each class, which is at most election.EnoughBallots.
	Fewest []byte `json:"fewest,omitempty"`
	// Cutback is backpressure: the percentage by which claims should slow down, while the intake nodes cannot keep up with their ballots.
	Cutback int `json:"cutback"`
	// Slow lists the replicas that it finds much slower than most.
	Slow []int `json:"slow,omitempty"`
	// ClockMS is the replica's time as it answers. It changes no Serial.
	ClockMS int64 `json:"clock_ms"`

	heard     time.Time
	roundTrip time.Duration
}

// News is what a Watch has heard.
type News struct {
	// Receipts is a JSON array of the checked receipts for the first Count entries of the watched kinds.
	Receipts []byte
	Count    int
	// Polling says that those include the opening, and not the close.
	Polling bool
	// Stopped says that they include the officer's stop.
	Stopped bool
	// Latest is when the newest answer was given.
	Latest time.Time
	// Heard is the number of replicas that answer and have joined.
	Heard int
	// CanCast is the word of any of those, and the other two are that of the middle one.
	CanCast    bool
	Cutback    int
	FewBallots map[int]int

	// changed is a Word's Changed for the Receipts.
	changed []byte
	// clock is the time that a majority of the replicas had reached at clockHeard.
	clock, clockHeard time.Time
}

// Now returns the time by the replicas' clocks, which alone close the poll. It runs on while they
// are not heard, and is this machine's own until a majority of them first answer.
func (n News) Now() time.Time {
	if n.clock.IsZero() {
		return time.Now()
	}
	return n.clock.Add(time.Since(n.clockHeard))
}

// A Watch follows the replicas' outlooks. Each replica holds its request until there is a change.
type Watch struct {
	News wait.Value[News]

	client *Client
	kinds  []election.Kind
	// gatherers are the replicas, as Latest asks them.
	gatherers *hedge.Pool
	// outlooks has each replica's latest, or nil. It changes only in an update of News.
	outlooks []*Outlook
	// fewest joins the Fewest of those from which News has its FewBallots.
	fewest []byte
}

// NewWatch returns a watch that fetches the entries of some of the PollKinds.
func (c *Client) NewWatch(kinds ...election.Kind) *Watch {
	w := &Watch{client: c, kinds: kinds, outlooks: make([]*Outlook, len(c.replicas))}
	w.gatherers = hedge.NewPool(len(c.replicas), 250*time.Millisecond, time.Second)
	w.News.Set(News{Receipts: []byte("[]")})
	return w
}

// Run keeps News up to date until ctx ends.
func (w *Watch) Run(ctx context.Context) error {
	var following sync.WaitGroup
	for replica := range w.client.replicas {
		following.Go(func() { w.follow(ctx, replica) })
	}
	following.Wait()
	return nil
}

// follow counts a replica as unheard for as long as it fails, whatever the cause.
func (w *Watch) follow(ctx context.Context, replica int) {
	var serial uint64
	var trips [2]time.Duration
	for answers, failures := 0, 0; wait.Sleep(ctx, watchPace); {
		timed := answers < len(trips) || answers%timedEvery < len(trips) && w.client.rhythm.active()
		if timed {
			serial = 0
		}
		outlook, err := w.ask(ctx, replica, serial)
		if err == nil {
			if timed {
				trips[answers%timedEvery] = outlook.roundTrip
			}
			outlook.roundTrip = slices.Min(trips[:min(answers+1, len(trips))])
			w.note(replica, outlook)
			serial = outlook.Serial
			answers++
			failures = 0
			continue
		}
		w.note(replica, nil)
		answers = 0
		failures++
		if hedge.Pause(ctx, failures) != nil {
			return
		}
	}
}

// ask returns a replica's next outlook, once the entries that it counts are proved.
func (w *Watch) ask(ctx context.Context, replica int, serial uint64) (*Outlook, error) {
	outlook, asked := new(Outlook), time.Now()
	err := remote.CallJSON(ctx, w.client.replicas[replica], fmt.Sprint("/outlook?after=", serial), maxOutlookSize, hedge.NewsTime, outlook)
	if err != nil {
		return nil, err
	}
	outlook.roundTrip = time.Since(asked)
	outlook.heard = asked.Add(min(outlook.roundTrip, hedge.Heartbeat)) // The answer may have waited while this process stood still.
	count := 0
	for _, kind := range w.kinds {
		count += outlook.Entries[kind.String()]
	}
	err = w.fetch(ctx, w.client.only(replica), count)
	if err != nil {
		return nil, err
	}
	return outlook, nil
}

// fetch gets the receipts for so many entries, or for MaxListed, unless News has them.
func (w *Watch) fetch(ctx context.Context, from *Client, count int) error {
	count = min(count, MaxListed)
	if count <= w.News.Load().Count {
		return nil
	}
	receipts, err := from.Entries(ctx, 0, count, w.kinds...)
	if err != nil {
		return err
	}
	list, err := writeList(receipts)
	if err != nil {
		return err
	}
	changed, err := changedIn(w.client.e, receipts)
	if err != nil {
		return err
	}
	w.News.Update(func(news News) News {
		if len(receipts) > news.Count {
			news.Receipts, news.changed = list, changed
			news.Count = len(receipts)
			news.Polling = hasKind(receipts, election.KindOpen) && !hasKind(receipts, election.KindClose)
			news.Stopped = hasKind(receipts, election.KindStop)
		}
		return news
	})
	return nil
}

func changedIn(e *election.Election, receipts []*record.Receipt) (changed []byte, err error) {
	if !e.HasSheets() {
		return nil, nil
	}
	for _, receipt := range receipts {
		entry, err := e.Parse(receipt.Entry)
		if err != nil {
			return nil, err
		}
		if contest, isChange := election.ChangedContest(entry); isChange {
			changed = binary.BigEndian.AppendUint16(changed, uint16(contest))
		}
	}
	return changed, nil
}

func hasKind(receipts []*record.Receipt, kind election.Kind) bool {
	return slices.ContainsFunc(receipts, func(r *record.Receipt) bool { return election.Kind(r.Entry[0]) == kind })
}

func writeList(receipts []*record.Receipt) ([]byte, error) {
	texts := make([]string, len(receipts))
	for i, receipt := range receipts {
		texts[i] = string(receipt.Text())
	}
	return json.Marshal(texts)
}

func (w *Watch) note(replica int, outlook *Outlook) {
	w.News.Update(func(news News) News {
		w.outlooks[replica] = outlook
		w.client.good.Set(goodReplicas(w.outlooks))
		heard := slices.DeleteFunc(slices.Clone(w.outlooks), func(o *Outlook) bool { return o == nil || !o.Joined })
		news.Heard = len(heard)
		if outlook != nil && outlook.heard.After(news.Latest) {
			news.Latest = outlook.heard
		}
		news.CanCast = slices.ContainsFunc(heard, func(o *Outlook) bool { return o.CanCast })
		if majority := election.Majority(len(w.outlooks)); len(heard) >= majority {
			news.clockHeard = time.Now()
			news.clock = clocksAt(heard, news.clockHeard)[len(heard)-majority]
		}
		if len(heard) > 0 {
			w.client.rhythm.noteTrips(heard)
			if w.hasNewCounts(heard) {
				news.FewBallots = middleCounts(heard, len(w.client.e.Classes))
			}
			slices.SortFunc(heard, func(a, b *Outlook) int { return cmp.Compare(a.Cutback, b.Cutback) })
			news.Cutback = heard[(len(heard)-1)/2].Cutback
		}
		return news
	})
}

// clocksAt returns what the replicas' clocks say at a moment, from the slowest on.
func clocksAt(heard []*Outlook, moment time.Time) []time.Time {
	clocks := make([]time.Time, len(heard))
	for i, outlook := range heard {
		clocks[i] = time.UnixMilli(outlook.ClockMS).Add(moment.Sub(outlook.heard))
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks
}

// hasNewCounts is false if the outlooks are known to have the same counts as last time. With thousands of classes, that saves much.
func (w *Watch) hasNewCounts(heard []*Outlook) bool {
	last := w.fewest
	w.fewest = nil
	for _, outlook := range heard {
		w.fewest = append(w.fewest, outlook.Fewest...)
	}
	return w.fewest == nil || !slices.Equal(w.fewest, last)
}

// middleCounts returns the median of the replicas' FewBallots, so that one which lags or lies misleads nobody.
func middleCounts(heard []*Outlook, classes int) map[int]int {
	few := map[int]int{}
	counts := make([]int, len(heard))
	for class := range classes {
		for i, outlook := range heard {
			count, thin := outlook.FewBallots[class]
			if class < len(outlook.Fewest) {
				count = int(outlook.Fewest[class])
			} else if !thin {
				count = election.EnoughBallots
			}
			counts[i] = count
		}
		slices.Sort(counts)
		middle := counts[(len(counts)-1)/2]
		if middle < election.EnoughBallots {
			few[class] = middle
		}
	}
	return few
}
