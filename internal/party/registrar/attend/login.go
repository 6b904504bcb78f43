package attend

import (
	"context"
	"time"

	"hustings/internal/util/wait"
)

// loginEvery is seldom enough for a provider that locks an account after some failures.
const loginEvery = 10 * time.Minute

// watchLogins goes by the clock alone, since a trouble that followed a request would show that it named a member.
func (a *attendant) watchLogins(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, loginEvery) {
		err := a.Mail.TryLogins(ctx)
		if err != nil && ctx.Err() == nil {
			a.warn("lost codes and reminders may not go", err)
		}
		a.cannotLogIn.Store(err != nil)
	}
}

// mailTrouble is what the form tells the night watch.
func (a *attendant) mailTrouble() string {
	if !a.cannotLogIn.Load() || a.Sender.Stage().Closed {
		return ""
	}
	return "the registrar cannot log in at its mail server"
}
