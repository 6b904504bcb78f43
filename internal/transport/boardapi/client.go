// Package boardapi is what parties and voters say to the board, beyond reading its record: a client
// that submits and lists entries, the replicas' statuses, and the replicas' calls to witnesses. A
// checker needs none of it.
//
// It believes one replica only where that replica gives a proof, which package record checks.
// docs/specification/http.md gives the formats.
package boardapi

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/relay"
	"hustings/internal/transport/remote"
	"hustings/internal/util/batch"
	"hustings/internal/util/wait"
)

const (
	// partyTimeout bounds the submission of a party's entry, which may wait for its blobs to reach a majority.
	partyTimeout = time.Minute

	// MaxListed is the most receipts in one answer from /entries.
	MaxListed = 1000
	// MaxListSize is above the size of that many receipts for the longest corrections.
	MaxListSize = 48 << 20
	// MaxResultSize is above the size of a count's JSON, unless it has several STV contests of about 1,000 candidates.
	MaxResultSize = 256 << 20
)

// Client talks to the board's replicas. It is safe for concurrent use.
type Client struct {
	*record.Verifier
	// Home is the index of the replica that this client asks first, unless its Watch finds that one
	// slow or far. Different nodes should have different homes, so that they spread the work.
	Home int
	// Majority is how many of the servers must say that something is not there. It suits replicas, unless it is changed.
	Majority int

	e        *election.Election
	replicas []remote.Peer
	pool     *hedge.Pool
	// queues[i] batches the claims and ballots for which replica i is asked first.
	queues []*batch.Queue[[]byte, reply]
	rhythm rhythm
	// good lists the replicas that a Watch finds worth asking first.
	good wait.Value[[]int]
	// classQuery is part of each request for a list.
	classQuery string
}

// reply is one replica's checked answer for one entry.
type reply struct {
	replica int
	receipt *record.Receipt
	err     error
}

// NewClient returns a client of the given replicas. Submit needs their peer
// listeners; for the rest, public ones will do.
func NewClient(e *election.Election, replicas []remote.Peer) *Client {
	c := &Client{Verifier: record.NewVerifier(e), e: e, replicas: replicas, pool: hedge.NewPool(len(replicas), 250*time.Millisecond, time.Second)}
	c.Majority = election.Majority(len(replicas))
	largest := 96 + e.MaxVoterEntrySize()
	options := batch.Options{
		Size:    min(MaxSubmissionEntries, MaxSubmissionSize/largest),
		Delay:   c.rhythm.untilBeat,
		Workers: 16,    // Each holds a connection. Under a slow board, batches grow instead.
		Limit:   32768, // A node works on no more at once.
	}
	for i := range replicas {
		c.queues = append(c.queues, batch.New(options, func(entries [][]byte) []reply {
			began := time.Now()
			replies := c.send(context.Background(), i, entries, hedge.SubmitTime)
			if slices.ContainsFunc(replies, func(r reply) bool { return r.receipt != nil }) {
				c.rhythm.answered(time.Since(began))
			}
			return replies
		}))
	}
	return c
}

// Submit puts an entry on the board, and returns its checked receipt. It tries until
// ctx ends, through any failure of replicas, and can safely be repeated.
//
// Apart from the end of ctx, it fails in three ways. A *TakenError proves that a
// different entry came first. An *election.Refusal has no proof, so it is returned only
// if two replicas give the same reason. A Busy *Problem means that too many calls are waiting.
func (c *Client) Submit(ctx context.Context, raw []byte) (*record.Receipt, error) {
	entry, err := c.e.Parse(raw)
	if err != nil {
		return nil, err
	}
	first := c.author()
	if box, inOne := election.BoxOf(entry); inOne { // One replica can then put a whole chain of shuffles in one block.
		first = (int(c.e.ID[0]) + box) % len(c.replicas)
	} else if entry.Kind().Author() != "" {
		first = int(crc32.ChecksumIEEE(raw) % uint32(len(c.replicas)))
	}
	return c.finish(ctx, raw, first, c.submitOnce(ctx, first, raw))
}

// A Try is an entry that has been submitted once.
type Try struct {
	client *Client
	raw    []byte
	first  int
	reply  reply
}

// Receipt returns the entry's checked receipt, or nil if this try gave none.
func (t Try) Receipt() *record.Receipt { return t.reply.receipt }

// Finish goes on as Submit would.
func (t Try) Finish(ctx context.Context) (*record.Receipt, error) {
	return t.client.finish(ctx, t.raw, t.first, t.reply)
}

// SubmitBatch makes Submit's first try for many claims or ballots, which the caller has parsed.
func (c *Client) SubmitBatch(ctx context.Context, raws [][]byte) []Try {
	first := c.author()
	replies, err := c.queues[first].DoAll(ctx, raws)
	tries := make([]Try, len(raws))
	for i, raw := range raws {
		tries[i] = Try{c, raw, first, reply{err: err}}
		if err == nil {
			tries[i].reply = replies[i]
		}
	}
	return tries
}

// finish tries again until an entry's outcome is sure, given the reply to a try that began at the replica first.
func (c *Client) finish(ctx context.Context, raw []byte, first int, r reply) (*record.Receipt, error) {
	refusers := map[election.Reason]uint64{} // a bit for each replica
	for try := 0; ; try++ {
		if try > 0 {
			r = c.submitOnce(ctx, (first+try)%len(c.replicas), raw)
		}
		refusal, refused := errors.AsType[*election.Refusal](r.err)
		switch {
		case r.receipt != nil || errors.As(r.err, new(*TakenError)):
			return r.receipt, r.err
		case errors.Is(r.err, batch.ErrFull):
			return nil, remote.Problemf(remote.Busy, "too many entries are waiting for the board")
		case refused && refusal.Reason != remote.Busy && refusers[refusal.Reason]&(1<<r.replica) == 0:
			refusers[refusal.Reason] |= 1 << r.replica
			if bits.OnesCount64(refusers[refusal.Reason]) == min(2, len(c.replicas)) {
				return nil, refusal
			}
			first = r.replica + len(c.replicas) - try%len(c.replicas)
		default:
			if err := hedge.Pause(ctx, try); err != nil {
				// A single replica's refusal may be a lie. It is quoted and not
				// wrapped, so that no caller acts on it.
				return nil, fmt.Errorf("no receipt from the board: %w (the last answer: %s)", err, r.err.Error())
			}
		}
	}
}

func (c *Client) submitOnce(ctx context.Context, first int, raw []byte) reply {
	if election.Kind(raw[0]).Author() != "" {
		return c.send(ctx, first, [][]byte{raw}, partyTimeout)[0]
	}
	r, err := c.queues[first].Do(ctx, raw)
	if err != nil {
		return reply{err: err}
	}
	return r
}

// send gets one replica's answers for a batch.
func (c *Client) send(ctx context.Context, first int, entries [][]byte, timeout time.Duration) []reply {
	body := record.AppendBundle(nil, entries...)
	limit := int64(record.MaxCheckpointSize + len(entries)*(election.MaxEntrySize+2048))
	// Voters' batches have little time anyway, and must not be sent again to replicas that are turning them away.
	do := hedge.Do[[]reply]
	if timeout == partyTimeout {
		do = hedge.Insist
	}
	replies, _, err := do(ctx, c.pool, first, func(i int) ([]reply, error) {
		data, err := remote.Call(ctx, c.replicas[i].Client, c.replicas[i].URL+"/submit", body, limit, timeout)
		if err != nil {
			return nil, err
		}
		return c.checkAnswers(i, entries, data)
	})
	if err != nil {
		replies = make([]reply, len(entries))
		for i := range replies {
			replies[i].err = err
		}
	}
	return replies
}

// checkAnswers fails as a whole if the replica gave any false proof.
func (c *Client) checkAnswers(replica int, entries [][]byte, data []byte) ([]reply, error) {
	note, answers, err := DecodeAnswers(data, len(entries))
	if err != nil {
		return nil, err
	}
	var checkpoint record.Checkpoint
	if len(note) > 0 {
		if checkpoint, err = c.Checkpoint(note); err != nil {
			return nil, err
		}
		c.rhythm.saw(checkpoint.N)
	}
	replies := make([]reply, len(entries))
	for i, a := range answers {
		replies[i].replica = replica
		receipt := &record.Receipt{Entry: entries[i], Index: a.Index, Proof: a.Proof, Checkpoint: checkpoint}
		switch {
		case a.Refusal != nil && a.Refusal.Reason != election.Taken:
			replies[i].err = a.Refusal
			continue
		case len(a.Earlier) == 0:
			replies[i].receipt = receipt
		case c.Conflict(a.Earlier, entries[i]):
			receipt.Entry = a.Earlier
			replies[i].err = &TakenError{receipt}
		default:
			return nil, fmt.Errorf("%w: the earlier entry is no rival of the submitted one", record.ErrReceipt)
		}
		if err := receipt.Check(); err != nil {
			return nil, err
		}
	}
	return replies, nil
}

// Get reads a path from the first replica whose answer read accepts. It asks
// each at most once. If most of them have nothing there, the error also matches ErrNone.
// read can say so of an answer by returning a NotFound *Problem.
func Get[T any](ctx context.Context, c *Client, path string, limit int64, read func([]byte) (T, error)) (T, error) {
	var lacking atomic.Int64
	value, _, err := hedge.Do(ctx, c.pool, 0, func(i int) (value T, err error) {
		data, err := remote.Call(ctx, c.replicas[i].Client, c.replicas[i].URL+path, nil, limit, remote.ReadTimeout)
		if err == nil {
			value, err = read(data)
		}
		if problem, ok := errors.AsType[*remote.Problem](err); ok && problem.Code == remote.NotFound {
			lacking.Add(1)
		}
		return value, err
	})
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) && lacking.Load() >= int64(c.Majority) {
		err = fmt.Errorf("%w: %w", ErrNone, err)
	}
	return value, err
}

// AskAny returns the first good answer to a question that is put to one server at a time.
func AskAny[T any](ctx context.Context, c *Client, ask func(one *Client) (T, error)) (T, error) {
	value, _, err := hedge.Do(ctx, c.pool, 0, func(i int) (T, error) { return ask(c.only(i)) })
	return value, err
}

// ErrNone is a majority's word that the board lacks something. Nothing can prove that.
var ErrNone = errors.New("most replicas have none")

// Entries returns checked receipts for up to MaxListed parties' entries of the
// given kinds, from an index on. A replica may leave entries out, so the caller
// says how many it needs: one that lists fewer is passed over.
func (c *Client) Entries(ctx context.Context, from int64, need int, kinds ...election.Kind) ([]*record.Receipt, error) {
	return c.list(ctx, c.classQuery, from, need, kinds)
}

// PollKinds returns the kinds of entry that say how far a poll has come and what the officer has changed,
// in the order in which the election's voting page names them.
func PollKinds(e *election.Election) []election.Kind {
	kinds := []election.Kind{
		election.KindOpen, election.KindExtend, election.KindStop, election.KindLastCall, election.KindClose,
		election.KindWithdraw, election.KindCorrect, election.KindAmend,
	}
	if e.Rules().LoggedTests {
		kinds = append(kinds, election.KindPostpone)
	}
	return kinds
}

// KindList spells kinds as a query for /entries does.
func KindList(kinds []election.Kind) string {
	names := make([]string, len(kinds))
	for i, kind := range kinds {
		names[i] = kind.String()
	}
	return strings.Join(names, ",")
}

// list is Entries, with more of a query.
func (c *Client) list(ctx context.Context, query string, from int64, need int, kinds []election.Kind) ([]*record.Receipt, error) {
	list := KindList(kinds)
	return Get(ctx, c, fmt.Sprintf("/entries?kind=%s&from=%d%s", list, from, query), MaxListSize, func(data []byte) ([]*record.Receipt, error) {
		receipts, err := ReadList(c.Verifier, data, from)
		if err != nil {
			return nil, err
		}
		for _, r := range receipts {
			if len(r.Entry) == 0 || !slices.Contains(kinds, election.Kind(r.Entry[0])) {
				return nil, fmt.Errorf("the replica lists entry %d, which was not asked for", r.Index)
			}
		}
		if len(receipts) < need {
			return nil, remote.Problemf(election.TooEarly, "the board has %d of the %d %s entries", len(receipts), need, list)
		}
		return receipts, nil
	})
}

// Post is Submit for a party that can wait: it tries again for as
// long as the board says that it is too early.
func (c *Client) Post(ctx context.Context, raw []byte) (*record.Receipt, error) {
	for try := 0; ; try++ {
		receipt, err := c.Submit(ctx, raw)
		if refusal, ok := errors.AsType[*election.Refusal](err); !ok || refusal.Reason != election.TooEarly || hedge.Pause(ctx, try) != nil {
			return receipt, err
		}
	}
}

// Chunks returns the replicas as a source of chunks, for a party that stores none.
// It tries for each chunk until its context ends.
func (c *Client) Chunks() chunk.Source { return relay.NewSwarm(nil, c.replicas) }

// ChunksInto is Chunks for a caller who keeps them, and who can therefore have a whole blob fetched ahead.
func (c *Client) ChunksInto(store *chunk.Store) relay.Source {
	return relay.NewSwarm(store, c.replicas).Source
}

// NewTail returns a reader of the replicas' log, which has handed on no entry yet.
func (c *Client) NewTail() *remote.Tail { return remote.NewTail(c.Verifier, c.replicas, c.home) }
