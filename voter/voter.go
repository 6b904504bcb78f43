// Package voter is the client with which a member votes.
//
// A vote has two halves, which no server can link. The voter claims the one
// credential of a roll slot from the issuers, under the voting codes. It then
// casts an encrypted ballot under that credential, through an intake node.
// Start begins a visit, Arrive notes that it began in time, and Connect loads the keys. Wallet.Vote does both and keeps what must survive a crash. Client has the steps.
// At a meeting, Enter takes the place of Connect, and Meeting.Follow gives a Client for each round.
// Afterwards another device can show what the saved ballot holds, with Client.Check.
//
// The client trusts the manifest and nothing else:
//  1. A credential is returned only if it verifies under the issuers' joint key.
//  2. A receipt is returned only if it proves that the log holds this very ballot.
//  3. A refusal is believed if it comes with proof, if the client finds the fault
//     itself, or if so many nodes give it that the others could not serve the voter.
//     "Too late" always needs the board's proof, and so does "the ballot paper has changed".
//     After any other answer, the client tries another node.
//  4. Every request can be repeated, to any node, and has effect at most once.
//
// docs/specification/voter.md gives the formats and the exchange.
package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/elgamal"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/batch"
)

// Config says which election a Client votes in, and how it reaches the nodes.
type Config struct {
	Election *Election
	Network  *Network
	// Class is that of the voter's codes. It is 0 in an election without classes.
	Class int
	// HTTP makes the requests. If it is nil, claims and casts each get a client
	// of their own, with no cookies, and so never share a connection.
	HTTP *http.Client
	// Voters is about how many people will vote through this client. It sizes the
	// tables for encryption. Zero means one.
	Voters int

	start *start
}

// Client talks to an election's nodes, for the members of one class. It is safe for
// concurrent use, and voters who share one have their signatures made and checked in batches.
type Client struct {
	*connection
	keys *election.ClassKeys
	// checkBallots verifies ballots of the class, as an intake node does.
	checkBallots func([]*Ballot) []*Refusal
	unblinding   *batch.Queue[blindsig.Answer, unblinded]
}

// connection is what the clients of all classes share.
type connection struct {
	public    *Election
	e         *election.Election
	ballotKey *elgamal.PublicKey
	// board reads from the replicas. fronts is asked before it, and only ballots is asked about a ballot.
	// In an election that takes no votes, the replicas stand for both.
	board, fronts, ballots *boardapi.Client
	// boardHTTP carries the requests of board.
	boardHTTP *http.Client
	// start is empty unless the visit began at a front.
	start            *start
	issuers, intakes *nodes
	blinding         *batch.Queue[Secret, *Claim]
	// news has only the entries that concern audience, unless that is nil.
	news     *atomic.Pointer[news]
	audience *election.Class
}

// Connect fetches the keys of one class, unless Start has them, and checks them against
// the manifest. It asks each node once, and fails while the keys are not ready.
func Connect(ctx context.Context, config Config) (*Client, error) {
	if config.Election.IsMeeting() {
		return nil, errors.New("this is a meeting, whose votes the chair puts one by one")
	}
	c, err := newKeylessClient(config)
	if err != nil {
		return nil, err
	}
	if c, err = c.ForClass(ctx, config.Class); err != nil {
		return nil, err
	}
	return c, c.prepare(config.Voters)
}

// prepare makes what the clients of all classes share, once one has its keys.
func (c *Client) prepare(voters int) (err error) {
	c.blinding = batch.New(batch.Options{Size: 64, Pace: 4 * time.Millisecond}, c.blindBatch)
	c.ballotKey, err = elgamal.NewPublicKey(c.e.Group, c.keys.Ballot, max(1, voters))
	return err
}

// newKeylessClient asks no node. Its client can get a stamp and read the log, and nothing else.
func newKeylessClient(config Config) (*Client, error) {
	e := config.Election.checked
	if err := config.Network.Verify(e); err != nil {
		return nil, err
	}
	httpClient := func() *http.Client {
		if config.HTTP != nil {
			return config.HTTP
		}
		return NewHTTPClient()
	}
	boardHTTP := httpClient()
	replicas := remote.Servers(boardHTTP, config.Network.MembersURLs(e, election.Board)...)
	if len(replicas) == 0 && !e.Rules().TakesVotes {
		return nil, errors.New("the address book has no public URL for any board replica")
	}
	c := &Client{connection: &connection{public: config.Election, e: e, board: boardapi.NewClient(e, replicas), news: new(atomic.Pointer[news])}}
	c.boardHTTP = boardHTTP
	c.news.Store(new(news))
	if e.HasSheets() {
		c.audience = e.Everyone()
	}
	c.start = cmp.Or(config.start, new(start))
	var err error
	if c.issuers, err = newNodes(config, election.Issuer, e.IssuerThreshold, cmp.Or(config.HTTP, c.start.http, NewHTTPClient())); err != nil {
		return nil, err
	}
	if c.intakes, err = newNodes(config, election.Intake, 1, httpClient()); err != nil {
		return nil, err
	}
	c.intakes.expect(hedge.BallotHedge)
	c.fronts, c.ballots = c.board, c.board
	if e.Rules().TakesVotes {
		c.fronts = c.issuers.reader(c.start.url)
		c.ballots = c.intakes.reader("")
	}
	return c, nil
}

// ForClass fetches the keys of another class, and returns a client for its members that
// shares this one's connections and tables. For the same class, it gets a club's new key after a restore.
func (c *Client) ForClass(ctx context.Context, class int) (*Client, error) {
	if class < 0 || class >= len(c.e.Classes) {
		return nil, fmt.Errorf("the election has no class with the index %d", class)
	}
	conn, err := c.withSheet(ctx, class)
	if err != nil {
		return nil, fmt.Errorf("fetch the member's contests: %w", err)
	}
	keys, err := conn.classKeys(ctx, class)
	if err == nil {
		keys, err = c.board.KeysInForce(ctx, keys)
	}
	if err != nil {
		return nil, fmt.Errorf("fetch the election's keys: %w", err)
	}
	// A claim only counts the changes, so news from before a restore could pass under the new key.
	if err := conn.followRestore(ctx); err != nil {
		return nil, fmt.Errorf("fetch the changes to the ballot paper: %w", err)
	}
	return conn.withKeys(keys, class), nil
}

func (c *connection) withKeys(keys *election.Keys, class int) *Client {
	other := &Client{connection: c, keys: keys.Class(class), checkBallots: keys.CheckBallots}
	// The issuers answer in bursts, and each batch has the fixed cost of a pairing check.
	other.unblinding = batch.New(batch.Options{Size: 128, Pace: 2 * time.Millisecond}, other.unblindBatch)
	return other
}

// withSheet returns a connection that shares this one's nodes, and has a class's contests and news.
func (c *connection) withSheet(ctx context.Context, class int) (*connection, error) {
	if c.audience == nil || c.audience.Index == class {
		return c, nil
	}
	next := *c
	if c.e.LacksSheet(class) {
		read := func(sheet []byte) (*election.Election, error) { return c.e.WithSheet(class, sheet) }
		e, err := askClaimSide(ctx, c, func(side *boardapi.Client) (*election.Election, error) {
			return boardapi.Get(ctx, side, fmt.Sprintf("/sheet/%s/%d", c.e.ID, class), 2*election.MaxManifestSize, read)
		})
		if err != nil {
			return nil, err
		}
		next.e, next.public = e, newElection(e)
	}
	next.audience, next.news = next.e.Classes[class], new(atomic.Pointer[news])
	next.news.Store(new(news))
	next.board, next.fronts = c.board.WithQuery(next.classQuery()), c.fronts.WithQuery(next.classQuery())
	return &next, nil
}

// classQuery is what a question about the poll adds, so that the answer has only the audience's entries.
func (c *connection) classQuery() string {
	if c.audience == nil || c.audience.Index < 0 {
		return ""
	}
	return fmt.Sprintf("&%s=%d", boardapi.ClassQuery, c.audience.Index)
}

func (c *connection) classKeys(ctx context.Context, class int) (*election.Keys, error) {
	read := func(file []byte) (*election.Keys, error) { return boardapi.ReadKeys(c.e, file, class) }
	path := fmt.Sprintf("/keys/%s/%d", c.e.ID, class)
	keys, err := read(c.start.Keys)
	if err != nil {
		keys, err = boardapi.Get(ctx, c.fronts, path, boardapi.MaxListSize, read)
	}
	if err != nil && c.e.MakesKeysTogether() { // No entry has the class's row.
		return boardapi.Get(ctx, c.board, path, boardapi.MaxListSize, read)
	} else if err != nil {
		return c.board.ClassKeys(ctx, class)
	}
	return keys, nil
}

// Device returns a client that shares this one's keys and tables, and otherwise acts as another
// member's device would. It sends claims and ballots through client, and finds out for itself which nodes are well.
func (c *Client) Device(client *http.Client) *Client {
	device, own := *c, *c.connection
	own.issuers, own.intakes = c.issuers.through(client, false), c.intakes.through(client, false)
	own.intakes.expect(hedge.BallotHedge)
	device.connection = &own
	return &device
}

// hangUp ends the connections to the issuers and the replicas, unless many voters share them.
func (c *connection) hangUp() {
	if !c.issuers.shared {
		c.issuers.http.CloseIdleConnections()
		c.boardHTTP.CloseIdleConnections()
	}
}

// Class returns the class whose members the client votes for.
func (c *Client) Class() *Class { return c.keys.Class }

// Election returns the election that the client votes in.
func (c *Client) Election() *Election { return c.public }

// NewHTTPClient returns a client that keeps no cookies and follows no redirect,
// so that no node can send a voter's request elsewhere.
func NewHTTPClient() *http.Client {
	return &http.Client{Transport: remote.NewTransport(), CheckRedirect: remote.NoRedirect}
}
