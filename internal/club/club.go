// Package club holds a real election on one machine, with one party in each role.
//
// Every step can be repeated, so after a crash Run goes on where it was. Each fact is in a journal before
// it is confirmed, so Run also goes on from an old copy of the election's folder, or from none. That folder holds:
//
//	manifest.json, network.json   as in any election
//	journal.json                  a recent head of the log's journal
//	custody.json                  a version at which releases without a journal stop
//	keys/ROLE                     each party's key folder
//	data/ROLE, roll               the nodes' data and the registrar's book, which are caches of the journals
//	letters                       codes for the members whom mail does not reach
//	visited                       the public URL, if it was shown to work from outside
//	log.jsonl                     the nodes' log
//	record                        the public record, once the result is final
package club

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"hustings/audit"
	"hustings/internal/party/board"
	"hustings/internal/party/board/logjournal"
	"hustings/internal/party/intake"
	"hustings/internal/party/issuer"
	"hustings/internal/party/mixer"
	"hustings/internal/party/officer"
	"hustings/internal/party/registrar/codepage"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/server/risk"
	"hustings/internal/server/site"
	"hustings/internal/server/sizing"
	"hustings/internal/setup/retired"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/testvote"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
	"hustings/internal/util/wait"
)

// Trust is what a club gives up by holding every key on one machine.
const Trust = `All the keys are on this machine, so members must trust whoever controls it. That person could
  - vote for members who do not vote,
  - learn how members voted, by watching who connects when and opening the ballots,
  - keep members from voting.
Anyone can still check that the result is the count of the ballots on the record, and each member
that their ballot is there. If the result may be disputed, have rival groups run the servers.`

// Config describes a club's election.
type Config struct {
	// Dir is the election's folder, and Backup one on other storage for its keys.
	Dir, Backup string
	// Journal is the text of a [journal.Place]. If it is empty, the journals stay where they are, and new ones are local.
	Journal string
	// ElectionFile is read only for a new election, and MembersFile at each start until the close.
	ElectionFile, MembersFile string
	// Reading says how to read MembersFile.
	Reading members.Options
	// Public is the one URL at which members reach every node.
	Public string
	Front  node.Front
	// Page is the hash of the voting page.
	Page election.Hash
	// Mail sends the codes. If it is nil, every member gets a letter.
	Mail   *mailer.Server
	Letter letter.Options
	// AsItStands goes on with an open poll that this release takes no votes for.
	AsItStands bool
	// isRerun lets a new election take the place of one that cannot be found.
	isRerun bool

	// Say tells the officer of progress, a line at a time.
	Say func(format string, args ...any)
	// Confirm asks the officer a question, and fails unless the answer is yes.
	Confirm func(question string) error
	// Decide fails unless the officer gives the numbers that a change to the roll needs.
	Decide func([]importing.Decision) error
	// Declare is given the verified result.
	Declare func(*audit.Report) error
}

var roles = []election.Role{election.Officer, election.Registrar, election.Board, election.Issuer, election.Intake, election.Mixer}

// rolesIn adds the chair to those, if an election needs one.
func rolesIn(m *election.Manifest) []election.Role {
	if m.NeedsChair() {
		return append(slices.Clone(roles), election.Chair)
	}
	return roles
}

func (c *club) servers() map[election.Role]func(context.Context, *node.Node) error {
	return map[election.Role]func(context.Context, *node.Node) error{
		election.Board: c.runBoard, election.Issuer: issuer.Run, election.Intake: intake.Run, election.Mixer: mixer.Run,
	}
}

func (c *club) runBoard(ctx context.Context, n *node.Node) error {
	options := board.Options{
		AskCondition: c.askCondition, Visit: c.visit,
		// A paused club has no issuer or mixer to wait for, and Known holds the issuer's head.
		Paused: c.paused, AcceptRisk: c.paused,
	}
	if head := c.issuerHead(); head.N > 0 {
		options.Known = []record.Checkpoint{head}
	}
	if c.journal != nil {
		options.Journal = c.journal
	}
	return board.Run(ctx, n, options)
}

type club struct {
	Config
	e     *election.Election
	keys  map[election.Role]*partykey.Key
	ids   map[election.Role]*node.Identity
	nodes map[election.Role]*node.Node
	// journal writes to log. Both are nil if a finished election has lost its journal.
	log     *journal.Journal
	journal *logjournal.Writer
	// noted is the head in the folder's file, which noting guards while the nodes run.
	noted      logjournal.Head
	noting     sync.Mutex
	backupTurn *semaphore.Weighted
	// paused says that only the replica runs, as vouch.go explains.
	// wasPaused says that it has been since this start, so that the member list may repeat changes which another copy made.
	paused, wasPaused bool
	// run names this start at random, and twin says if the public URL leads to another.
	run         string
	twin        wait.Value[error]
	lostReceipt wait.Value[*shownLoss]
	// codePage is nil unless members can ask for their code again.
	codePage *codepage.Page
	// front is the node whose public listener members reach.
	front        *node.Node
	expectsVisit atomic.Bool
	introduced   sync.Once
	described    sync.Once
	backupFailed sync.Once
}

const manifestFile = "manifest.json"

func newClub(config Config) *club {
	return &club{Config: config, run: rand.Text(), backupTurn: semaphore.NewWeighted(1), keys: map[election.Role]*partykey.Key{}, ids: map[election.Role]*node.Identity{}}
}

// Run holds the election, and then serves its result until ctx ends.
func Run(ctx context.Context, config Config) error {
	c := newClub(config)
	if err := c.load(ctx); err != nil {
		return err
	}
	lock, err := durable.Lock(c.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := readVisit(c.Dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := c.findTwin(ctx); err != nil {
		return Halt{err}
	}
	if err := c.takeOver(ctx); err != nil {
		return c.explain(err)
	}
	if err := sizing.CheckDisk(&c.e.Manifest, c.Dir, election.Roles...); err != nil {
		c.Say("warning: %v", err)
	}
	log, err := os.OpenFile(c.path("log.jsonl"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	return c.explain(c.keepServing(ctx, slog.New(slog.NewJSONHandler(log, nil))))
}

// keepServing starts the nodes again when a pause has ended, a replica has begun a new epoch, or their data had to be rebuilt.
func (c *club) keepServing(ctx context.Context, log *slog.Logger) error {
	for mayRebuild := c.journal != nil; ; {
		err := c.serve(ctx, log)
		if loss, ok := errors.AsType[shownLoss](err); ok {
			err = c.admitLoss(ctx, loss)
		} else if mayRebuild && logjournal.IsStale(err) {
			mayRebuild = false
			err = cmp.Or(c.rebuild(ctx), node.ErrRestart)
		}
		if !errors.Is(err, node.ErrRestart) {
			return err
		}
	}
}

// serve runs the nodes and takes the election's steps, until ctx ends or one of them fails.
func (c *club) serve(ctx context.Context, log *slog.Logger) error {
	owed := c.state().Duties
	c.paused = owed.NewKeys || owed.Settlement
	c.wasPaused = c.wasPaused || c.paused
	steps := c.takeSteps
	if c.paused {
		steps = func(ctx context.Context) error { return c.settle(ctx, owed) }
	}
	nodes, err := c.openNodes(log)
	if err != nil {
		for _, n := range nodes {
			n.Close()
		}
		return err
	}
	c.nodes, c.front = nodes, nodes[election.Board]
	c.introduced.Do(func() { c.Say("%s\nFingerprint %s\n\n%s\n", c.e.Title, c.e.Fingerprint(), Trust) })
	group, running := errgroup.WithContext(ctx)
	for role, n := range nodes {
		if c.paused && n != c.front {
			n.Close()
			continue
		}
		group.Go(func() error { return c.servers()[role](running, n) })
	}
	group.Go(func() error {
		if err := steps(running); running.Err() == nil {
			return err
		}
		return nil
	})
	if c.journal != nil {
		group.Go(func() error { return c.watchJournal(running) })
		group.Go(func() error { return c.reportTrouble(running) })
		group.Go(func() error { return c.watchBackup(running) })
	}
	group.Go(func() error { return c.watchForTwin(running) })
	group.Go(func() error { return c.awaitLostReceipt(running) })
	return group.Wait()
}

func (c *club) path(names ...string) string {
	return filepath.Join(c.Dir, filepath.Join(names...))
}

func (c *club) keyDir(role election.Role) string { return c.path("keys", string(role)) }

// address has the public URL of a role's node, if members reach it.
func (c *club) address(role election.Role) (a addressbook.Address) {
	if addressbook.ServesVoters(role) {
		a.Public = strings.TrimRight(c.Public, "/")
	}
	return a
}

// offline returns a party's identity, for work that asks no node.
func (c *club) offline(role election.Role) (*node.Identity, error) {
	nowhere := addressbook.Address{Peer: "127.0.0.1:0"}
	nodes := map[election.Party]addressbook.Address{{Role: election.Board}: nowhere, {Role: election.Mixer}: nowhere}
	return identity.New(c.e, &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: nodes}, c.keys[role], role)
}

func (c *club) ledger() risk.Ledger { return risk.In(c.keyDir(election.Board), c.e) }

// load reads the folder's election, or the backup's if the folder is lost. It makes one if there is neither.
func (c *club) load(ctx context.Context) (err error) {
	var edited *election.Election
	c.e, edited, err = c.findElection()
	if err == nil && c.e == nil && edited != nil {
		err = c.Confirm(fmt.Sprintf("%s holds an unfinished election at this URL, %s, which differs from %s. To go on with it, copy its %s into %s.\nHold a new election?",
			c.Backup, edited.Fingerprint(), c.ElectionFile, manifestFile, c.Dir))
	}
	if err != nil {
		return err
	}
	if c.e == nil {
		return c.create(ctx, c.path(manifestFile))
	}
	if !c.isAtPublic(c.e) {
		return fmt.Errorf("the election in %s takes ballots only at %s: give that as --public, and point its name at this machine. "+
			"If that address was a mistake and no code has gone out, start again in a new folder", c.Dir, c.e.IntakeAddresses[0])
	}
	if err := durable.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	if !exists(c.path(manifestFile)) {
		if err := durable.CreateFile(c.path(manifestFile), c.e.Bytes, 0o644); err != nil {
			return err
		}
	}
	if err := c.loadKeys(); err != nil {
		return err
	}
	if !c.AsItStands {
		if err := retired.CheckLog(c.e, c.boardData()); err != nil {
			return err
		}
	}
	c.Say("Going on with the election in %s.\n", c.Dir)
	if old, err := addressbook.ReadNetwork(c.path("network.json")); err == nil && old.URLs(c.e, election.Board)[0] != c.Public {
		c.Say("warning: any code that has gone out sends its member to %s, which is not the --public given now.", old.URLs(c.e, election.Board)[0])
	}
	return nil
}

// findElection returns the folder's election, or else what findInBackup does.
func (c *club) findElection() (e, edited *election.Election, err error) {
	e, err = node.Files{Manifest: c.path(manifestFile)}.Election()
	if errors.Is(err, fs.ErrNotExist) {
		return c.findInBackup()
	}
	return e, nil, err
}

func (c *club) loadKeys() (err error) {
	for _, role := range rolesIn(&c.e.Manifest) {
		if c.keys[role], err = c.loadKey(role); err != nil {
			return err
		}
	}
	return nil
}

// isAtPublic reports whether an election can take its ballots at the public URL.
func (c *club) isAtPublic(e *election.Election) bool {
	return len(e.IntakeAddresses) == 0 || e.IntakeAddresses[0] == c.address(election.Intake).Public
}

// create checks all input before it writes, and writes the manifest last.
func (c *club) create(ctx context.Context, manifest string) error {
	draft, err := officer.ReadUncounted(c.ElectionFile)
	if err != nil {
		return err
	}
	list, err := c.readFirstMembers(draft)
	if err != nil {
		return err
	}
	c.describe(list)
	c.Reading.Answers = list.Answers() // The first import stores them.
	place, err := c.place()
	if err != nil {
		return err
	}
	if err := c.checkNoneUnfinished(ctx, place); err != nil {
		return err
	}
	var cards []officer.Card
	for _, role := range rolesIn(&draft.Manifest) {
		// A start that stopped halfway may have left some keys.
		if c.keys[role], err = partykey.Load(c.keyDir(role)); errors.Is(err, fs.ErrNotExist) {
			c.keys[role] = partykey.Generate(officer.ClubParty(role))
		} else if err != nil {
			return err
		}
		cards = append(cards, officer.NewCard(c.keys[role], role, c.address(role)))
	}
	if c.e, _, err = draft.Seal(cards, c.Page, time.Now()); err != nil {
		return err
	}
	sizes := map[string]int{}
	err = list.Each(func(m members.Listed) error {
		sizes[m.Class()]++
		return nil
	})
	list.Drop()
	if err != nil {
		return err
	}
	if err := draft.CheckRoll(c.e, sizes); err != nil {
		return err
	}
	for _, role := range rolesIn(&draft.Manifest) {
		if err := c.keys[role].Save(c.keyDir(role)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if stored, err := partykey.Load(c.keyDir(role)); err != nil {
			return err
		} else if stored.Card() != c.keys[role].Card() {
			return fmt.Errorf("the folder %s %w", c.Dir, durable.ErrLocked)
		}
	}
	if err := errors.Join(draft.SaveImages(manifest), durable.MkdirAll(c.path("data"), 0o700)); err != nil {
		return err
	}
	return durable.CreateFile(manifest, c.e.Bytes, 0o644)
}

// openNodes opens the nodes' listeners, and writes the address book. The
// replica's public listener passes claims and ballots to their nodes.
func (c *club) openNodes(log *slog.Logger) (nodes map[election.Role]*node.Node, err error) {
	network := &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{}}
	peers := map[election.Role]net.Listener{}
	for role := range c.servers() {
		address := c.address(role)
		if node.HasData(role) {
			if peers[role], err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
				return nil, err
			}
			address.Peer = peers[role].Addr().String()
		}
		network.Nodes[election.Party{Role: role}] = address
		network.Sign(election.Party{Role: role}, c.keys[role].Signing())
	}
	nodes = map[election.Role]*node.Node{}
	for _, role := range roles {
		if c.ids[role], err = identity.New(c.e, network, c.keys[role], role); err != nil {
			return nodes, err
		}
		if c.servers()[role] == nil {
			continue
		}
		n := node.New(c.ids[role], log)
		n.KeyDir, n.DataDir, n.PeerListener, nodes[role] = c.keyDir(role), c.path("data", string(role)), peers[role], n
		if node.HasData(role) {
			if err := durable.MkdirAll(n.DataDir, 0o700); err != nil {
				return nodes, err
			}
		}
	}
	front := nodes[election.Board]
	for _, pattern := range []string{"GET /start", "GET /ready", "POST " + frontapi.StampPath, "GET " + frontapi.DoorPath, "POST /claim", "GET " + testvote.ClaimPath} {
		front.Public.Handle(pattern, c.unlessPaused(front, nodes[election.Issuer].Public))
	}
	for _, pattern := range []string{"POST /ballot", "GET /changes", "GET " + testvote.BallotPath} {
		front.Public.Handle(pattern, c.unlessPaused(front, nodes[election.Intake].Public))
	}
	if c.e.Has(election.KindRestore) {
		front.Public.Handle("POST "+boardapi.LostReceiptPath, c.unlessPaused(front, front.Answer(c.serveLostReceipt)))
	}
	if c.paused {
		front.Public.HandleFunc("GET /{$}", front.Answer(site.NoPage(errPaused)))
	} else {
		front.Public.Handle("GET /{$}", nodes[election.Issuer].Public)
	}
	front.Public.HandleFunc("GET "+runPath, front.Answer(c.serveRun))
	front.Public.HandleFunc("GET "+visitPath, c.serveVisit)
	if err := c.addCodePage(front); err != nil {
		return nodes, err
	}
	if err := front.OpenFront(c.Front); err != nil {
		return nodes, err
	}
	return nodes, durable.WriteFile(c.path("network.json"), network.Bytes(), 0o644)
}

// unlessPaused returns a handler for members' requests. A paused club has them try again later.
func (c *club) unlessPaused(front *node.Node, usual http.Handler) http.Handler {
	if c.paused {
		return front.Answer(func(http.ResponseWriter, *http.Request) error { return errPaused })
	}
	return usual
}
