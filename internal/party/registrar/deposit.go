package registrar

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// A machine that goes back to a snapshot cannot see that it has lost envelopes. So the desk leaves a sealed note of its last one with
// the replicas, and a book that lacks that envelope marks and attests nothing before a hand count. See journal/a-snapshot-forgot-envelopes.md.

// countedByHand says that a hand count agreed with the book. Its detail is the Time of the last deposit that this answers for. It has no slot.
const countedByHand State = "counted-by-hand"

const (
	depositTimeout = 10 * time.Second
	depositLabel   = "hustings-deposit 1"
)

// ErrNeedsHandCount is the error of a book that lacks an envelope of which the replicas were told.
var ErrNeedsHandCount = errors.New("this folder may have gone back to a snapshot: have the clerks scan the desk's envelopes again, " +
	"count them by hand, and give that number to 'hustings paper mark' as --counted")

// A deposit says which envelope and which mending were a desk's last.
type deposit struct {
	// Time is in nanoseconds since 1970.
	Time, Number int64
	Codes        [sha256.Size]byte
	// Mended is the time of the mending, or 0.
	Mended int64
}

func fetchDeposit(ctx context.Context, replica remote.Peer) (sealed []byte, err error) {
	return remote.Call(ctx, replica.Client, replica.URL+boardapi.DepositPath, nil, boardapi.MaxDepositSize, depositTimeout)
}

// openDeposit returns a deposit, and whether the book accounts for it. What this registrar did not seal counts as none.
func (b *Book) openDeposit(sealed []byte) (d deposit, isInBook bool, err error) {
	own, err := b.id.Channel(b.id.Self)
	if err != nil {
		return d, false, err
	}
	plain, errSeal := own.Open(sealed, []byte(depositLabel))
	if isForeign := errSeal != nil; isForeign {
		return d, true, nil
	}
	if err := binary.Read(bytes.NewReader(plain), binary.BigEndian, &d); err != nil {
		return d, false, err
	}
	hasEnvelope, errEnvelope := b.knowsOfEnvelope(d)
	hasMending, errMending := b.knowsOfMending(d.Mended)
	return d, hasEnvelope && hasMending, errors.Join(errEnvelope, errMending)
}

// knowsOfEnvelope reports whether the book has a deposit's envelope, has written it off, or has been compared with a hand count since.
func (b *Book) knowsOfEnvelope(d deposit) (bool, error) {
	held, err := b.db.EnvelopeUpTo(int(d.Number))
	if err != nil || int64(held.N) == d.Number && (held.Codes == "" || sha256.Sum256([]byte(held.Codes)) == d.Codes) {
		return true, err
	}
	detail := "0"
	errEvents := b.db.EventsOf(noSlot, func(e store.Event) {
		if State(e.Kind) == countedByHand {
			detail = e.Detail
		}
	})
	counted, err := strconv.ParseInt(detail, 10, 64)
	return d.Time <= counted, errors.Join(errEvents, err)
}

// nextDeposit returns nil if a replica's deposit must stay, since it is up to date or shows a loss.
func (b *Book) nextDeposit(held []byte) (sealed []byte, err error) {
	earlier, isInBook, err := b.openDeposit(held)
	if err != nil || !isInBook {
		return nil, err
	}
	own, errChannel := b.id.Channel(b.id.Self)
	mendings, errMendings := b.mendings()
	last, err := b.db.EnvelopeUpTo(math.MaxInt32)
	if err := errors.Join(errChannel, errMendings, err); err != nil {
		return nil, err
	}
	next := deposit{Time: earlier.Time, Number: int64(last.N), Codes: sha256.Sum256([]byte(last.Codes))}
	if len(mendings) > 0 {
		next.Mended = mendings[len(mendings)-1]
	}
	if next.Number == 0 && next.Mended == 0 || next == earlier {
		return nil, nil
	}
	next.Time = time.Now().UnixNano()
	plain, _ := binary.Append(nil, binary.BigEndian, next) // Every field has a fixed size.
	return own.Seal(nil, plain, []byte(depositLabel)), nil
}

// renewDeposit tries again if another clerk's deposit came between.
func (b *Book) renewDeposit(ctx context.Context, replica remote.Peer) error {
	held, err := fetchDeposit(ctx, replica)
	if err != nil {
		return err
	}
	for {
		next, err := b.nextDeposit(held)
		if err != nil || next == nil {
			return err
		}
		held, err = remote.Call(ctx, replica.Client, replica.URL+boardapi.DepositReplacing(held), next, boardapi.MaxDepositSize, depositTimeout)
		if err != nil || bytes.Equal(held, next) {
			return err
		}
	}
}

// Deposit returns nil once most replicas would show the loss of any envelope or mending that the book now has.
func (b *Book) Deposit(ctx context.Context) error {
	_, err := askMost(ctx, b.id.Peers(election.Board), func(replica remote.Peer) (struct{}, error) {
		// The slower replicas get it too.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*depositTimeout)
		defer cancel()
		return struct{}{}, b.renewDeposit(ctx, replica)
	})
	b.isDeposited.Store(err == nil)
	return err
}

// depositWhenDue makes up, until ctx ends, for the envelopes that came while the board was out of reach.
func (b *Book) depositWhenDue(ctx context.Context) {
	for b.id.Election.TakesPaper() && wait.Sleep(ctx, followEvery) {
		if !b.isDeposited.Load() {
			_ = b.Deposit(ctx) // The next round tries again, and keepUp warns of the outage.
		}
	}
}

// askMost asks all the replicas at once, and returns as soon as a majority has answered.
func askMost[T any](ctx context.Context, replicas []remote.Peer, ask func(remote.Peer) (T, error)) (answers []T, err error) {
	answered, failed := make(chan T, len(replicas)), make(chan error, len(replicas))
	for _, replica := range replicas {
		go func() {
			if answer, err := ask(replica); err != nil {
				failed <- err
			} else {
				answered <- answer
			}
		}()
	}
	for range replicas {
		select {
		case answer := <-answered:
			answers = append(answers, answer)
		case err = <-failed:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if len(answers) == election.Majority(len(replicas)) {
			return answers, nil
		}
	}
	return nil, fmt.Errorf("too few replicas answer: %w", err)
}

// lostDeposit returns the latest deposit whose envelope or mending the book lacks, or the zero value.
func (b *Book) lostDeposit(ctx context.Context) (latest deposit, err error) {
	lost, err := askMost(ctx, b.id.Peers(election.Board), func(replica remote.Peer) (deposit, error) {
		sealed, err := fetchDeposit(ctx, replica)
		if err != nil {
			return deposit{}, err
		}
		d, isInBook, err := b.openDeposit(sealed)
		if isInBook {
			d = deposit{}
		}
		return d, err
	})
	for _, d := range lost {
		if d.Time > latest.Time {
			latest = d
		}
	}
	return latest, err
}

// CheckDeposit fails if the book lacks something that its desk has done. If that is an envelope, the error is ErrNeedsHandCount.
func (b *Book) CheckDeposit(ctx context.Context) error {
	lost, err := b.lostDeposit(ctx)
	if err != nil || lost == (deposit{}) {
		return err
	}
	hasMending, err := b.knowsOfMending(lost.Mended)
	if err != nil {
		return err
	}
	if !hasMending {
		return errLostMending
	}
	return fmt.Errorf("the desk once recorded an envelope %d that the roll lacks, so %w", lost.Number, ErrNeedsHandCount)
}

// NoteHandCount records that a person has counted the envelopes, and found as many as the book knows of.
func (b *Book) NoteHandCount(ctx context.Context) error {
	lost, err := b.lostDeposit(ctx)
	if err != nil || lost.Number == 0 {
		return err
	}
	return b.record(countedByHand, noSlot, 0, strconv.FormatInt(max(lost.Time, time.Now().UnixNano()), 10))
}
