package voter

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"hustings/internal/protocol/election"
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
	var last error
	for rounds := new(hedge.Rounds); ctx.Err() == nil; {
		next := time.After(rounds.Gap())
		stamp, err := c.askDoors(ctx, arrival, first)
		if err == nil {
			return stamp, nil
		}
		if _, unheard := c.askForNews(ctx); unheard == nil && (c.schedule().Stopped || c.schedule().Phase != election.Voting) {
			return nil, nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		wait.For(ctx, next)
	}
	return nil, fmt.Errorf("%w: %w (the last answers: %s)", ErrNotSent, context.Cause(ctx), fmt.Sprint(last))
}

// askDoors is one round, which ends only with a stamp or once every front has been asked. Two of them may lie.
func (c *Client) askDoors(ctx context.Context, arrival election.Arrival, first int) (*Stamp, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // Requests that lost a race end here.
	doors := c.issuers
	plan := hedge.Plan{First: first, Need: 1, Impatient: true, Skip: func(issuer int) bool { return doors.urls[issuer] == "" }}
	good, failed := hedge.Gather(ctx, doors.pool, plan, func(issuer int) (*Stamp, error) { return c.askDoor(ctx, arrival, issuer) })
	for _, stamp := range good {
		return stamp, nil
	}
	return nil, doors.explain(failed)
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
