// Package club holds a real election on one machine, with one party in each role.
//
// Every step can be repeated, so after a crash Run goes on where it was. The
// election's folder holds:
//
//	manifest.json, network.json   as in any election
//	custody.json                  whether the election is held here, as anchor.go says
//	restore.json                  what a copy owes before it may go on, as restore.go says
//	keys/ROLE                     each party's key folder
//	data/ROLE, roll               the replica's and mixer's data, and the registrar's book
//	letters                       codes for the members whom mail does not reach
//	visited                       the public URL, if it was shown to work from outside
//	log.jsonl                     the nodes' log
//	record                        the public record, once the result is final
package club

import (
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
	"hustings/internal/party/board/ledger"
	"hustings/internal/party/intake"
	"hustings/internal/party/issuer"
	"hustings/internal/party/mixer"
	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/codepage"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/server/site"
	"hustings/internal/server/sizing"
	"hustings/internal/setup/retired"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/testvote"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// Trust is what a club gives up by holding every key on one machine.
const Trust = `All the keys are on this machine, so members must trust whoever controls it. That person could
  - vote for members who do not vote,
  - learn how members voted, by watching who connects when and opening the ballots,
  - keep members from voting. And if the disk is lost, so are the ballots.
Anyone can still check that the result is the count of the ballots on the record, and each member
that their ballot is there. If the result may be disputed, have rival groups run the servers.`

// Config describes a club's election.
type Config struct {
	// Dir is the election's folder, and Backup one on other storage for its keys.
	Dir, Backup string
	// Anchor is the folder for the anchor, in place of the usual ones. AcceptRisk is the name of a log from which to go on without it.
	Anchor, AcceptRisk string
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

	// Say tells the officer of progress, a line at a time.
	Say func(format string, args ...any)
	// Confirm asks the officer a question, and fails unless the answer is yes.
	Confirm func(question string) error
	// Decide fails unless the officer gives the numbers that a change to the roll needs.
	Decide func([]registrar.Decision) error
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
	return board.Run(ctx, n, board.Options{
		AskCondition: c.askCondition, Visit: c.visit, Known: c.known(), Anchor: c.anchor.advance,
		// A paused club has no issuer or mixer to wait for, and Known holds the issuer's head.
		Paused: c.paused, AcceptRisk: c.paused,
	})
}

type club struct {
	Config
	e          *election.Election
	keys       map[election.Role]*partykey.Key
	ids        map[election.Role]*node.Identity
	nodes      map[election.Role]*node.Node
	anchor     *anchor
	backupTurn *semaphore.Weighted
	// startedAt is the anchor's checkpoint at this start, which the log must extend.
	startedAt record.Checkpoint
	// paused says that only the replica runs, as restore.go explains.
	paused bool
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
	traceUnread  sync.Once
}

// Run holds the election, and then serves its result until ctx ends.
func Run(ctx context.Context, config Config) error {
	c := &club{Config: config, run: rand.Text(), backupTurn: semaphore.NewWeighted(1), keys: map[election.Role]*partykey.Key{}, ids: map[election.Role]*node.Identity{}}
	if err := c.load(); err != nil {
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
	c.anchor, err = openAnchor(c.Dir, c.Anchor, c.e)
	if err != nil {
		return err
	}
	defer c.anchor.Close()
	if err := c.findTwin(ctx); err != nil {
		return err
	}
	if err := c.takeCustody(ctx); err != nil {
		return err
	}
	c.startedAt = c.anchor.checkpoint
	if err := sizing.CheckDisk(&c.e.Manifest, c.Dir, election.Roles...); err != nil {
		c.Say("warning: %v", err)
	}
	log, err := os.OpenFile(c.path("log.jsonl"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	err = node.ErrRestart
	for errors.Is(err, node.ErrRestart) { // A pause has ended, or a replica that has lost its votes begins a new epoch.
		err = c.serve(ctx, slog.New(slog.NewJSONHandler(log, nil)))
		if loss, ok := errors.AsType[shownLoss](err); ok {
			err = c.admitLoss(ctx, loss)
		}
	}
	if errors.Is(err, board.ErrLost) || errors.Is(err, ledger.ErrFork) {
		return c.explainLoss(err)
	}
	return err
}

// serve runs the nodes and takes the election's steps, until ctx ends or one of them fails.
func (c *club) serve(ctx context.Context, log *slog.Logger) error {
	owed, err := readDuties(c.Dir)
	if err != nil {
		return err
	}
	c.paused = owed.NewKeys || owed.Settlement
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
	group.Go(func() error { return c.leaveTraces(running) })
	group.Go(func() error { return c.watchForResult(running) })
	group.Go(func() error { return c.watchForTwin(running) })
	group.Go(func() error { return c.awaitLostReceipt(running) })
	return group.Wait()
}

// explainLoss says why the replica could not reach a checkpoint that has stood.
func (c *club) explainLoss(err error) error {
	if c.anchor.checkpoint.N > 0 && c.issuerHead().N <= board.StoredLog(c.boardData(), c.e).N {
		return c.doubt(fmt.Sprintf("its log does not reach the %d entries that %s has noted", c.anchor.checkpoint.N, c.anchor.path))
	}
	return fmt.Errorf("%w.\nIn a club, that means that %s is damaged, or older than %s. Put back the latest copy. "+
		"If there is none, hold a new election in an empty folder, and tell the members that the earlier codes are void", err, c.path("data"), c.path("keys"))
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

// load reads the folder's election, or makes one if it has none.
func (c *club) load() (err error) {
	files := node.Files{Manifest: c.path("manifest.json")}
	if c.e, err = files.Election(); errors.Is(err, fs.ErrNotExist) {
		return c.create(files.Manifest)
	} else if err != nil {
		return err
	}
	if _, err := os.Stat(c.path("data")); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s holds an election's keys and none of its data, as a backup does. To go on would forget every ballot, and deal the codes out to other members. "+
			"Put back the whole folder, or hold a new election in an empty one and tell the members that the earlier codes are void", c.Dir)
	} else if err != nil {
		return err
	}
	for _, role := range rolesIn(&c.e.Manifest) {
		if c.keys[role], err = partykey.Load(c.keyDir(role)); err != nil {
			return err
		}
	}
	if fixed := c.e.IntakeAddresses; len(fixed) > 0 && fixed[0] != c.address(election.Intake).Public {
		return fmt.Errorf("the election in %s takes ballots only at %s: give that as --public, and point its name at this machine. "+
			"If that address was a mistake and no code has gone out, start again in a new folder", c.Dir, fixed[0])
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

// issuerHead returns the last checkpoint that the issuer has read, which is among the keys.
func (c *club) issuerHead() record.Checkpoint {
	// The issuer reports a damaged checkpoint of its own, and goes on without it.
	head, _ := issuer.StoredHead(c.keyDir(election.Issuer), c.e)
	return head
}

// known lists the checkpoints that the replica must reach. Its witness's memory is in the same folder as its log, and shows no more.
func (c *club) known() []record.Checkpoint {
	return slices.DeleteFunc([]record.Checkpoint{c.anchor.checkpoint, c.issuerHead()}, func(known record.Checkpoint) bool { return known.N == 0 })
}

// create checks all input before it writes, and writes the manifest last.
func (c *club) create(manifest string) error {
	draft, err := officer.ReadDraft(c.ElectionFile)
	if err != nil {
		return err
	}
	list, err := c.readMembers(&draft.Manifest, c.Reading)
	if err != nil {
		return err
	}
	c.describe(list)
	c.Reading.Answers = list.Answers() // The first import stores them.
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
		if c.ids[role], err = node.NewIdentity(c.e, network, c.keys[role], role); err != nil {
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
