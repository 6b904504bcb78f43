package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/record"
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
		stops, servers, client := map[string]context.CancelFunc{}, serverWatch{}, identity.OperatorClient(remote.Guard{})
		for ctx, again := cmd.Context(), true; again; again = wait.Sleep(ctx, lookEvery) {
			servers.note("journal", l.CatchUp(ctx), &watch, cmd)
			groups := l.State().Charter().Groups
			_, errs := parallel.Map(groups, func(g charter.Group) ([]byte, error) {
				return remote.Call(ctx, client, g.URL+"/healthz", nil, 64<<10, 5*time.Second)
			})
			for i, err := range errs {
				servers.note("server "+groups[i].Name, err, &watch, cmd)
			}
			for name, c := range l.State().Cases {
				if stop := stops[name]; stop != nil && c.Ended != 0 {
					stop()
				} else if stop == nil && c.Ended == 0 && c.Acceptances != nil {
					var own context.Context
					own, stops[name] = context.WithCancel(ctx)
					one, view := watch, boardView{replicas: groupapi.Replicas(c.Called), election: c.Election.ID}
					one.call = name
					watching.Go(func() {
						if err := one.follow(own, cmd, func() (boardView, error) { return view, nil }); err != nil {
							warner(cmd)(fmt.Errorf("the watch of %s has ended: %w", name, err))
						}
					})
				}
			}
		}
		return nil
	})
}

// serverWatch has, for each subject, whether it is known to be in trouble, and when it was last seen to be as it is known.
type serverWatch map[string]struct {
	troubled bool
	agreed   time.Time
}

func (s serverWatch) note(subject string, trouble error, w *nightWatch, cmd *cobra.Command) {
	known, seen := s[subject]
	if !seen || known.troubled == (trouble != nil) {
		known.agreed = time.Now()
	} else if time.Since(known.agreed) >= w.After && cmd.Context().Err() == nil {
		alert := checklist.Alert{Name: subject, Began: trouble != nil, Message: "It is well again."}
		if trouble != nil {
			alert.Message = record.Printable(trouble.Error())
		}
		if err := w.tell(cmd, alert); err != nil {
			warner(cmd)(fmt.Errorf("that alert will be tried again: %w", err))
		} else {
			known.troubled = alert.Began
		}
		known.agreed = time.Now()
	}
	s[subject] = known
}
