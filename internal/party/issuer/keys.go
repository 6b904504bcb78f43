package issuer

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"hustings/internal/crypto/dkg"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

const (
	// maxPosting is how many entries an issuer has on their way to the board at once.
	maxPosting = 32
)

// generateKeys takes part in generating each class's credential key: it posts a deal, opens
// this issuer's share and confirms it. It runs at every start, and posts only what the log lacks.
func (is *issuer) generateKeys(ctx context.Context) error {
	if !wait.For(ctx, is.caughtUp) {
		return nil
	}
	e, self, state := is.Election, is.Self.Index, is.follower.state
	err := is.forEachClass(ctx, maxPosting, func(ctx context.Context, class int) error {
		if state.Deals(class) != nil {
			return nil
		}
		deal, err := e.NewDeal(self, class, keySeed(is.Identity))
		if err != nil {
			return err
		}
		return is.post(ctx, deal)
	})
	if err != nil {
		return err
	}

	shares, confirms := make([]dkg.Scalar, len(e.Classes)), make([]*election.Confirm, len(e.Classes))
	err = is.forEachClass(ctx, runtime.GOMAXPROCS(0), func(ctx context.Context, class int) (err error) {
		if _, ok := is.follower.size.Until(ctx, func(int64) bool { return state.Deals(class) != nil }); !ok {
			return ctx.Err()
		}
		if shares[class], confirms[class], err = e.OpenDeals(self, class, state.Deals(class), is.Key.Box()); err != nil {
			return fmt.Errorf("this issuer cannot confirm the credential key, so the election needs a new manifest: %w", err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := is.pin(confirms); err != nil {
		return err
	}
	if restore := state.LastRestore(); restore != nil {
		_, shares = e.NewRestore(keySeed(is.Identity), restore.Salt)
	}
	is.shares.Set(shares)
	is.Log.Info("holds its share of the credential key")
	return is.forEachClass(ctx, maxPosting, func(ctx context.Context, class int) error { return is.post(ctx, confirms[class]) })
}

func keySeed(id *node.Identity) [32]byte { return id.Key.Secret(id.Election.ID, "credential key") }

// ReplaceKeys gives a club's issuer new credential keys. The issuer must not be running, since it reads its keys as it starts.
func ReplaceKeys(ctx context.Context, id *node.Identity) error {
	var salt election.Salt
	_, _ = rand.Read(salt[:]) // It never fails.
	restore, _ := id.Election.NewRestore(keySeed(id), salt)
	_, err := id.Board.Post(ctx, id.Sign(restore))
	return err
}

func (is *issuer) forEachClass(ctx context.Context, limit int, do func(ctx context.Context, class int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for class := range is.Election.Classes {
		group.Go(func() error { return do(ctx, class) })
	}
	return group.Wait()
}

// post returns once the board holds this entry, or the one that this issuer posted before a restart.
func (is *issuer) post(ctx context.Context, entry election.Entry) error {
	if is.hasPosted(entry) {
		return nil
	}
	if _, err := is.Board.Post(ctx, is.Sign(entry)); err != nil && !errors.As(err, new(*boardapi.TakenError)) {
		return fmt.Errorf("post the %s entry: %w", entry.Kind(), err)
	}
	return nil
}

func (is *issuer) hasPosted(entry election.Entry) bool {
	refusal := is.follower.state.Peek(entry).Refusal
	return refusal != nil && refusal.Reason == election.Taken
}

var errOtherKeys = errors.New("the board's log gives other credential keys than this issuer has confirmed: the board may have shown it two logs")

// pin makes these the only keys that the issuer will ever confirm.
// Otherwise a forked board could give one voter a key of their own, and so recognise their ballot.
func (is *issuer) pin(confirms []*election.Confirm) error {
	hash := sha256.New()
	for _, confirm := range confirms {
		hash.Write(is.Election.Encode(confirm))
	}
	pin := func() error {
		return partykey.Pin(is.file(pinFile), "keys", election.Hash(hash.Sum(nil)), errOtherKeys)
	}
	err := pin()
	if !errors.Is(err, partykey.ErrDamagedPin) || slices.ContainsFunc(confirms, func(c *election.Confirm) bool { return !is.hasPosted(c) }) {
		return err
	}
	is.Log.Warn("its pin is damaged, and is written again from its own confirmations in the log")
	if err := os.Remove(is.file(pinFile)); err != nil {
		return err
	}
	return pin()
}
