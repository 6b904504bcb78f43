package voter

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// A Stamp shows that a member opened their ballot in time. With it, they can still claim after the last call.
type Stamp = election.Stamp

// GetStamp asks the fronts for the stamp of the member with some codes, from the issuer whose index is first or from AnyNode.
// Call it as they open their ballot, and give the stamp to Claim.Carry. The request names their slot, so never make it for a member who has claimed.
//
// It tries until ctx ends. It returns no stamp, and no error, if the election has no stamps, or its poll is not open or has had its last call.
func (c *Client) GetStamp(ctx context.Context, codes []Code, first int) (*Stamp, error) {
	if !c.e.HasStamps() || c.schedule().Stopped { // Unlike a last call, a stop is never undone.
		return nil, nil
	}
	arrival, err := c.e.NewArrival(codes)
	if err != nil {
		return nil, err
	}
	if first < 0 {
		first = rand.IntN(len(c.issuers.urls))
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	r := &stampRequests{client: c, arrival: arrival, end: end, asking: make([]sync.Mutex, len(c.issuers.urls))}
	var last error
	for rounds := new(hedge.Rounds); ctx.Err() == nil; {
		next := time.After(rounds.Gap())
		failed := r.round(ctx, first)
		if ctx.Err() != nil {
			last = cmp.Or(last, c.issuers.explain(failed))
			break
		}
		last = c.issuers.explain(failed)
		if c.provesNoStamps(ctx, failed) {
			return r.lastAnswers(), nil
		}
		wait.For(ctx, next)
	}
	if stamp := r.stamp.Load(); stamp != nil {
		return stamp, nil
	}
	return nil, fmt.Errorf("%w: %w (the last answers: %s)", ErrNotSent, context.Cause(ctx), fmt.Sprint(last))
}

// stampRequests are one member's requests for a stamp. A request outlasts its round, since a front
// that has given its stamp before a stop or the cutoff gives no second one after it.
type stampRequests struct {
	client  *Client
	arrival election.Arrival
	// asking has a lock for each issuer, which is held while a request to it is under way.
	asking []sync.Mutex
	// end is called once stamp is set.
	stamp atomic.Pointer[Stamp]
	end   context.CancelFunc
}

var errStillAsking = errors.New("it has not answered yet")

// round asks one front after another, and returns their failures. Since two may lie, only a majority's refusal as too late ends it early.
func (r *stampRequests) round(ctx context.Context, first int) map[int]error {
	doors := r.client.issuers
	plan := hedge.Plan{
		First: first, Need: 1, Impatient: true, Skip: func(issuer int) bool { return doors.urls[issuer] == "" },
		Enough: func(failed map[int]error) bool { return len(sayTooLate(failed)) >= doors.lateBelief },
	}
	_, failed := hedge.Gather(ctx, doors.pool, plan, func(issuer int) (*Stamp, error) { return r.ask(ctx, issuer) })
	return failed
}

func sayTooLate(failed map[int]error) (issuers []int) {
	for issuer, err := range failed {
		if problem, ok := errors.AsType[*remote.Problem](err); ok && problem.Code == TooLate {
			issuers = append(issuers, issuer)
		}
	}
	return issuers
}

// provesNoStamps looks for news after a round that has failed, and reports whether the poll gives no stamps now.
//
// A latecomer needs only the proof of the stop or the last call, which a front has in its memory. If a crowd of them
// asked for the replicas' words, they would take the board from the members who were in time.
func (c *Client) provesNoStamps(ctx context.Context, failed map[int]error) bool {
	if late := sayTooLate(failed); len(late) >= c.issuers.lateBelief {
		return c.askOneFront(ctx, late[rand.IntN(len(late))]) == nil && (c.schedule().Stopped || c.schedule().Phase > election.Voting)
	}
	_, unheard := c.askForNews(ctx)
	return unheard == nil && (c.schedule().Stopped || c.schedule().Phase != election.Voting)
}

// askOneFront notes the news in an issuer's answer to ready. That is refused in an overload, and after the close if the replicas have gone.
// Any one front's list then takes its place.
func (c *Client) askOneFront(ctx context.Context, issuer int) error {
	if _, err := c.askReady(ctx, issuer); err == nil || errors.Is(err, errShut) {
		return nil
	}
	entries, err := boardapi.AskAny(ctx, c.fronts, func(front *boardapi.Client) ([]election.Entry, error) {
		return front.AnyEntries(ctx, boardapi.PollKinds(c.e)...)
	})
	if err == nil {
		c.note(entries)
	}
	return err
}

func (r *stampRequests) ask(ctx context.Context, issuer int) (*Stamp, error) {
	if !r.asking[issuer].TryLock() {
		return nil, errStillAsking
	}
	defer r.asking[issuer].Unlock()
	stamp, err := r.client.askDoor(ctx, r.arrival, issuer)
	if err == nil {
		r.stamp.Store(stamp)
		r.end()
	}
	return stamp, err
}

// lastAnswers waits for the requests that are under way, and returns the stamp if one brings it.
func (r *stampRequests) lastAnswers() *Stamp {
	for i := range r.asking {
		r.asking[i].Lock()
	}
	return r.stamp.Load()
}

func (c *Client) askDoor(ctx context.Context, arrival election.Arrival, issuer int) (*Stamp, error) {
	url := fmt.Sprintf("%s%s?%s=%s", c.issuers.urls[issuer], frontapi.StampPath, remote.ElectionQuery, c.e.ID)
	body, err := remote.Call(ctx, c.issuers.http, url, arrival.Bytes(), election.StampSize, hedge.SilenceTime)
	if err != nil {
		return nil, err
	}
	stamp, err := c.e.ParseStamp(body, arrival)
	if err != nil || c.schedule().Timely(stamp.Time) {
		return stamp, err
	}
	// The front may know of an extension that this client does not.
	if _, err := c.askAnyone(ctx); err != nil || !c.schedule().Timely(stamp.Time) {
		return nil, errors.New("its stamp is dated after the closing time")
	}
	return stamp, nil
}

// schedule returns the end of the poll, as far as the entries that the client has heard of fix it.
func (c *connection) schedule() election.Schedule {
	timetable := election.NewTimetable(c.e)
	for _, entry := range c.news.Load().entries {
		timetable.Follow(election.Notice{Entry: entry})
	}
	return timetable.Schedule()
}

// mayNeedStamp reports whether a claim should carry its stamp from the first try. Before the closing time, that would only cost the board time and room.
func (c *connection) mayNeedStamp() bool {
	s := c.schedule()
	return s.Stopped || s.Phase >= election.Closing || time.Now().Unix() >= s.Closing
}

const (
	// stampFile holds the member's stamp, or in its place the word that their slot has a claim.
	stampFile   = "stamp"
	stampHeader = "hustings voter stamp, version 1\n"
	claimedWord = "claimed"
)

// Arrive does what Open does for the wallet below dir. It needs only the manifest, so call it before Connect:
// the time that the keys take to load then cannot make the member late.
func Arrive(ctx context.Context, config Config, dir string, codes []Code) error {
	c, err := newKeylessClient(config)
	if err != nil {
		return err
	}
	if _, err := c.e.OrderCodes(codes); err != nil {
		return err
	}
	if config.start == nil && config.HTTP == nil { // Connect will not use these connections, and their end must not date the cast.
		defer c.hangUp()
	}
	return (&Wallet{client: c, codes: codes, dir: c.walletFolder(dir, codes)}).Open(ctx)
}

// Open gets the member's stamp, and stores it. Call it before they mark their ballot: they can then vote until the grace period ends.
// It asks nothing once the wallet has a stamp or a credential, or was restored. Its error is ErrNotSent if no front answers before ctx ends.
func (w *Wallet) Open(ctx context.Context) error {
	if !w.client.e.HasStamps() || w.stamp() != nil || w.hasClaimed() {
		return nil
	}
	stamp, err := w.client.GetStamp(ctx, w.codes, w.client.homeIssuer())
	if stamp == nil {
		return err
	}
	return w.storeStamp(hex.EncodeToString(stamp.Bytes()))
}

func (w *Wallet) storeStamp(text string) error {
	if err := durable.MkdirAll(w.dir, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(w.dir, stampFile), []byte(stampHeader+text+"\n"), 0o600)
}

func (w *Wallet) storedStamp() string {
	data, _ := durable.ReadFile(filepath.Join(w.dir, stampFile), 1<<10) // A damaged stamp is no stamp.
	return strings.TrimSpace(strings.TrimPrefix(string(data), stampHeader))
}

// stamp returns the wallet's stamp, or nil if it has none for the member's present codes.
func (w *Wallet) stamp() *Stamp {
	raw, damaged := hex.DecodeString(w.storedStamp())
	if damaged != nil || len(raw) == 0 {
		return nil
	}
	arrival, _ := w.client.e.NewArrival(w.codes) // The codes were checked when the wallet was made.
	stamp, _ := w.client.e.ParseStamp(raw, arrival)
	return stamp
}

// hasClaimed reports whether the wallet shows that the member's slot has its claim. To name the slot again would date their cast.
func (w *Wallet) hasClaimed() bool {
	_, unsigned := durable.ReadFile(filepath.Join(w.dir, signatureFile), 1<<10)
	return unsigned == nil || w.storedStamp() == claimedWord || w.Receipt() != nil
}

// homeIssuer returns the issuer at whose front the visit began, or AnyNode.
func (c *connection) homeIssuer() int {
	if c.start.url == "" {
		return AnyNode
	}
	return slices.Index(c.issuers.urls, c.start.url)
}
