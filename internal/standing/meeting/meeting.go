// Package meeting is the process of one role in a meeting. Beside the meeting's own node, it runs an ordinary node for each live round.
//
//  1. It starts a round only for a notice in the meeting's log, so it stores no notice, and a restored copy accepts no other.
//  2. It stops a round's node only once the meeting's log shows that a majority of the replicas store the round's record.
//  3. A replica comes to store the record of every round, even of one that it missed or has lost.
//
// docs/specification/meetings.md gives the rules and the routes.
package meeting

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/board"
	"hustings/internal/party/intake"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	// startWait is how long a request waits for a round's node. Its sender may have seen the notice a moment sooner.
	startWait = 3 * time.Second
	// linger lets devices and checkers finish what they were asking of a filed round's node.
	linger = 3 * time.Second
	// liveFolder is in the data folder, and has a folder for each round whose node runs.
	liveFolder = "live"
)

// A Role runs a node of the meeting or of a round until ctx ends. Only a replica heeds the options.
type Role func(ctx context.Context, n *node.Node, options board.Options) error

// A Keeper makes a replica's folder hold a round's record. export does that from the replicas, and can be repeated.
type Keeper func(ctx context.Context, n *node.Node, round *election.Election, dir string, export func() error) error

type host struct {
	*node.Node
	role Role
	keep Keeper
	log  wait.Value[meetingLog]
	// routes has those of each round that this node serves.
	routes wait.Value[map[int]node.Routes]
	// news is nil except at an issuer that serves members.
	news *newsDesk
}

// Run serves a meeting's node and its rounds until ctx ends.
func Run(ctx context.Context, n *node.Node, role Role, keep Keeper) error {
	h := &host{Node: n, role: role, keep: keep}
	n.Public.HandleFunc("/r/{round}/", n.Answer(h.serveRound(func(r node.Routes) http.Handler { return r.Public })))
	n.Private.HandleFunc("/r/{round}/", n.Answer(h.serveRound(func(r node.Routes) http.Handler { return r.Private })))
	if n.Self.Role == election.Issuer && n.Election.ServesMembers(n.Self) {
		h.news = newNewsDesk(n, &h.log)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return role(ctx, n, board.Options{}) })
	tasks.Go(func() error { return h.follow(ctx) })
	tasks.Go(func() error {
		var rounds sync.WaitGroup
		defer rounds.Wait()
		for i := 0; ; i++ {
			log, ok := h.log.Until(ctx, func(log meetingLog) bool { return len(log.rounds) > i })
			if !ok {
				return nil
			}
			rounds.Go(func() { h.hold(ctx, log.rounds[i]) })
		}
	})
	return tasks.Wait()
}

func (h *host) serveRound(listener func(node.Routes) http.Handler) node.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		number, err := node.Number("the round", r.PathValue("round"))
		if err != nil {
			return err
		}
		routes, found := h.routes.Load()[number]
		if !found {
			ctx, cancel := context.WithTimeout(r.Context(), startWait)
			defer cancel()
			all, _ := h.routes.Until(ctx, func(all map[int]node.Routes) bool { _, found = all[number]; return found })
			routes = all[number]
		}
		if listener(routes) == nil {
			return remote.Problemf(remote.Busy, "this node does not serve round %d now", number)
		}
		http.StripPrefix(election.RoundPath(number), listener(routes)).ServeHTTP(w, r)
		return nil
	}
}

// mount serves a round by these routes from now on. With none, its requests are refused at once.
func (h *host) mount(r *round, routes node.Routes) {
	h.routes.Update(func(all map[int]node.Routes) map[int]node.Routes { return with(all, r.number(), routes) })
}

// hold does all of this node's work for one round.
func (h *host) hold(ctx context.Context, r *round) {
	var beside, running sync.WaitGroup
	defer beside.Wait()
	if h.news != nil {
		beside.Go(func() { h.news.watch(ctx, r) })
	}
	dir := filepath.Join(h.DataDir, liveFolder, strconv.Itoa(r.number()))
	live, stop := context.WithCancel(ctx)
	defer stop()
	_, takesPart := h.Election.PartyIn(r.Election, h.Self)
	runs := takesPart && !r.isFiled()
	if runs {
		running.Go(func() { h.persist(live, r, "its node", func() error { return h.runNode(live, r, dir) }) })
	} else if h.Self.Role == election.Issuer || h.Self.Role == election.Mixer {
		h.mount(r, node.Routes{})
	}
	var after node.Routes
	switch h.Self.Role {
	case election.Board:
		beside.Go(func() { h.copyEntries(live, r) })
		after = h.file(ctx, r, dir)
	case election.Intake:
		after.Public = intake.AfterRound(h.Node, r.Election)
	}
	if wait.For(ctx, r.filed) && runs {
		wait.Sleep(ctx, linger)
	}
	if ctx.Err() == nil {
		h.mount(r, after)
	}
	stop()
	running.Wait()
	h.persist(ctx, r, "deleting its data", func() error { return os.RemoveAll(dir) })
	if runs {
		debug.FreeOSMemory() // Otherwise the process keeps the most that any round has needed.
	}
}

// runNode returns nil once ctx has ended.
func (h *host) runNode(ctx context.Context, r *round, dir string) error {
	n, err := h.InRound(r.Election, dir, func(routes node.Routes) {
		h.routes.Update(func(all map[int]node.Routes) map[int]node.Routes {
			if ctx.Err() != nil {
				return all
			}
			return with(all, r.number(), routes)
		})
	})
	if err == nil && node.HasData(h.Self.Role) {
		err = h.linkRoll(ctx, dir)
	}
	if err != nil {
		return err
	}
	err = h.role(ctx, n, board.Options{MayOpen: h.hasReissues(r)})
	if ctx.Err() != nil {
		return nil
	}
	return errors.Join(errors.New("it has ended, and is started again"), err)
}

// persist repeats a step until it succeeds or ctx ends. One round's trouble leaves the others alone.
func (h *host) persist(ctx context.Context, r *round, what string, step func() error) {
	for try := 0; ctx.Err() == nil; try++ {
		err := step()
		if err == nil || ctx.Err() != nil {
			return
		}
		h.Log.Warn("a round cannot go on for now", "round", r.number(), "subject", what, "error", err)
		_ = hedge.Pause(ctx, try) // The loop sees that ctx has ended.
	}
}
