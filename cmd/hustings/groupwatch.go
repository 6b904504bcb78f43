package main

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"hustings/internal/protocol/charter"
	"hustings/internal/server/checklist"
	"hustings/internal/server/identity"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

func newGroupWatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch",
		Short: "Tell of trouble in any of the charter's servers or elections, as it begins and ends",
		Long: "This is 'hustings status --watch' for each election that this group holds, with the call's name at the end of each alert's.\n" +
			"It also tells when a group's server is down or unwell, since no election can then open.",
	}
	var watch nightWatch
	watch.addFlags(cmd)
	return inGroup(cmd, cobra.NoArgs, func(l *ledger.Ledger, _ []string) error {
		if err := watch.begin(cmd); err != nil {
			return err
		}
		var watching sync.WaitGroup
		defer watching.Wait()
		stops, client := map[string]context.CancelFunc{}, identity.OperatorClient(remote.Guard{})
		servers := watch // Each election gets a copy of watch, which must have told nothing.
		for ctx, again := cmd.Context(), true; again; again = wait.Sleep(ctx, lookEvery) {
			troubles := serverTroubles(ctx, client, l)
			for name, c := range l.State().Cases {
				if stop := stops[name]; stop != nil && c.Ended != 0 {
					stop()
				} else if stop == nil && c.Ended == 0 && c.Acceptances != nil {
					var own context.Context
					own, stops[name] = context.WithCancel(ctx)
					one, view := watch, boardView{Source: checklist.Source{Replicas: groupapi.Replicas(c.Called), Election: c.Election.ID}}
					one.call = name
					watching.Go(func() {
						if err := one.follow(own, cmd, func() (boardView, error) { return view, nil }); err != nil {
							warner(cmd)(fmt.Errorf("the watch of %s has ended: %w", name, err))
						}
					})
				}
			}
			servers.deliver(ctx, cmd, servers.Due(time.Now(), troubles, func(string) bool { return false }))
		}
		return nil
	})
}

// serverTroubles brings a ledger up to date, and returns by name what is wrong with its journal and the charter's servers.
func serverTroubles(ctx context.Context, client *http.Client, l *ledger.Ledger) map[string]string {
	troubles := map[string]string{}
	if err := l.CatchUp(ctx); err != nil {
		troubles["journal"] = err.Error()
	}
	groups := l.State().Charter().Groups
	_, errs := parallel.Map(groups, func(g charter.Group) ([]byte, error) {
		return remote.Call(ctx, client, g.URL+"/healthz", nil, 64<<10, 5*time.Second)
	})
	for i, err := range errs {
		if err != nil {
			troubles["server "+groups[i].Name] = err.Error()
		}
	}
	return troubles
}
