package issuer

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"hustings/internal/crypto/dkg"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

const (
	// maxPosting is how many entries an issuer has on their way to the board at once.
	maxPosting = 32
)

// generateKeys takes part in generating each class's credential key. It runs at every start, and posts only what the log lacks.
func (is *issuer) generateKeys(ctx context.Context) error {
	if !wait.For(ctx, is.caughtUp) {
		return nil
	}
	generate := is.generateEach
	if is.Election.MakesKeysTogether() {
		generate = is.generateTogether
	}
	shares, confirms, err := generate(ctx)
	if err != nil {
		return err
	}
	if err := is.pin(confirms); err != nil {
		return err
	}
	if restore := is.follower.state.LastRestore(); restore != nil {
		_, shares = is.Election.NewRestore(keySeed(is.Identity), restore.Salt)
	}
	is.shares.Set(shares)
	is.Log.Info("holds its share of the credential key")
	return forEach(ctx, len(confirms), maxPosting, func(ctx context.Context, i int) error { return is.post(ctx, confirms[i]) })
}

// generateEach returns this issuer's share of each class's key, and the entries that confirm them.
func (is *issuer) generateEach(ctx context.Context) ([]dkg.Scalar, []election.Entry, error) {
	e, self, state := is.Election, is.Self.Index, is.follower.state
	err := is.deal(ctx, len(e.Classes), func(class int) (election.Entry, error) { return e.NewDeal(self, class, keySeed(is.Identity)) })
	if err != nil {
		return nil, nil, err
	}
	shares, confirms := make([]dkg.Scalar, len(e.Classes)), make([]election.Entry, len(e.Classes))
	return shares, confirms, forEach(ctx, len(e.Classes), parallel.Cores(), func(ctx context.Context, class int) (err error) {
		if err := is.await(ctx, func() bool { return state.Deals(class) != nil }); err != nil {
			return err
		}
		shares[class], confirms[class], err = e.OpenDeals(self, class, state.Deals(class), is.Key.Box())
		return cannotConfirm(err)
	})
}

// generateTogether is generateEach for keys that are made together.
func (is *issuer) generateTogether(ctx context.Context) ([]dkg.Scalar, []election.Entry, error) {
	e, self := is.Election, is.Self.Index
	err := is.deal(ctx, e.KeyBatches(), func(batch int) (election.Entry, error) { return e.NewBatchDeal(self, batch, keySeed(is.Identity)) })
	if err != nil {
		return nil, nil, err
	}
	shares := make([][]dkg.Scalar, e.KeyBatches())
	err = forEach(ctx, len(shares), parallel.Cores(), func(ctx context.Context, batch int) (err error) {
		shares[batch], err = is.publish(ctx, batch)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	err = forEach(ctx, len(shares), parallel.Cores(), func(ctx context.Context, batch int) error { return is.checkBatch(ctx, batch, shares[batch]) })
	if err != nil {
		return nil, nil, err
	}
	table, err := is.follower.state.KeyTable()
	if err != nil {
		return nil, nil, cannotConfirm(err)
	}
	return slices.Concat(shares...), []election.Entry{&election.TableConfirm{Issuer: self, Root: table.Root()}}, nil
}

// publish opens this issuer's shares of a batch, and posts their public keys.
func (is *issuer) publish(ctx context.Context, batch int) ([]dkg.Scalar, error) {
	self, state, joint := is.Self.Index, is.follower.state, is.Election.KeyBatch(batch)
	if err := is.await(ctx, func() bool { return state.Deals(batch) != nil }); err != nil {
		return nil, err
	}
	shares, err := joint.Open(self+1, state.Deals(batch), is.Key.Box())
	if err != nil {
		return nil, cannotConfirm(err)
	}
	entry := &election.PublicShares{Issuer: self, Batch: batch}
	if is.hasPosted(entry) {
		return shares, nil
	}
	entry.PublicShares = joint.Publish(self+1, shares)
	return shares, is.post(ctx, entry)
}

// checkBatch checks every issuer's public shares. Its own may be from another log, if the board has forked.
func (is *issuer) checkBatch(ctx context.Context, batch int, shares []dkg.Scalar) error {
	self, state, joint := is.Self.Index, is.follower.state, is.Election.KeyBatch(batch)
	if err := is.await(ctx, func() bool { return state.PublicShares(batch) != nil }); err != nil {
		return err
	}
	all := state.PublicShares(batch)
	if !joint.Matches(self+1, shares, all[self]) {
		return errOtherKeys
	}
	if is.hasPosted(&election.TableConfirm{Issuer: self}) { // The state took that only for this table, which was then checked.
		return nil
	}
	return cannotConfirm(joint.Check(all))
}

func cannotConfirm(err error) error {
	if err != nil {
		return fmt.Errorf("this issuer cannot confirm the credential key, so the election needs a new manifest: %w", err)
	}
	return nil
}

// deal posts those of n deals that the log may lack.
func (is *issuer) deal(ctx context.Context, n int, newDeal func(i int) (election.Entry, error)) error {
	return forEach(ctx, n, maxPosting, func(ctx context.Context, i int) error {
		if is.follower.state.Deals(i) != nil {
			return nil
		}
		deal, err := newDeal(i)
		if err != nil {
			return err
		}
		return is.post(ctx, deal)
	})
}

// await waits until the log that the issuer follows makes something true.
func (is *issuer) await(ctx context.Context, holds func() bool) error {
	if _, ok := is.follower.size.Until(ctx, func(int64) bool { return holds() }); !ok {
		return ctx.Err()
	}
	return nil
}

func keySeed(id *node.Identity) [32]byte { return id.Key.Secret(id.Election.ID, "credential key") }

// ReplaceKeys gives a club's issuer new credential keys. The issuer must not be running, since it reads its keys as it starts.
// The election must have at most election.MaxRestoredClasses.
func ReplaceKeys(ctx context.Context, id *node.Identity) error {
	var salt election.Salt
	_, _ = rand.Read(salt[:]) // It never fails.
	restore, _ := id.Election.NewRestore(keySeed(id), salt)
	_, err := id.Board.Post(ctx, id.Sign(restore))
	return err
}

func forEach(ctx context.Context, n, limit int, do func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := range n {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

// post returns once the board holds this entry, or the one that this issuer posted before a restart.
func (is *issuer) post(ctx context.Context, entry election.Entry) error {
	if is.hasPosted(entry) {
		return nil
	}
	_, err := is.Board.Post(ctx, is.Sign(entry))
	voided := is.Election.IsRound() && boardapi.ProblemOf(err).Code == election.TooLate
	if err != nil && !voided && !errors.As(err, new(*boardapi.TakenError)) {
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
func (is *issuer) pin(confirms []election.Entry) error {
	hash := sha256.New()
	for _, confirm := range confirms {
		hash.Write(is.Election.Encode(confirm))
	}
	pin := func() error {
		return partykey.Pin(is.file(pinFile), "keys", election.Hash(hash.Sum(nil)), errOtherKeys)
	}
	err := pin()
	if !errors.Is(err, partykey.ErrDamagedPin) || slices.ContainsFunc(confirms, func(c election.Entry) bool { return !is.hasPosted(c) }) {
		return err
	}
	is.Log.Warn("its pin is damaged, and is written again from its own confirmations in the log")
	if err := os.Remove(is.file(pinFile)); err != nil {
		return err
	}
	return pin()
}
