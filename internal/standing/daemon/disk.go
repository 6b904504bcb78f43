package daemon

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/sizing"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/wait"
)

// A group accepts a call only if the disk holds every election at its largest. An election that outgrows that allowance
// may use spare room, but its processes are stopped while it would take room that the others may still need.

const (
	// An allowance adds these to the estimate, for the pages, images and votes of the agreement, and for a registrar's book.
	fixedAllowance, memberAllowance = 64 << 20, 1 << 10
	// reserve is for what an election writes between two looks.
	reserve = 256 << 20
)

var errOverdrawn = errors.New("it holds more than its office's max_members allows for, and the disk is short, so it is stopped until you make room")

// guardDisk keeps d.overdrawn up to date.
func (d *daemon) guardDisk(ctx context.Context) error {
	for ctx.Err() == nil {
		overdrawn, err := d.findOverdrawn()
		d.note(ctx, "the disk", err)
		if err == nil {
			d.overdrawn.Set(overdrawn)
		}
		wait.Sleep(ctx, 2*time.Second)
	}
	return nil
}

func (d *daemon) findOverdrawn() (overdrawn map[string]bool, err error) {
	free, _, err := d.Space(d.ledger.Dir)
	if err != nil {
		return nil, err
	}
	allowances, all := map[string]int64{}, int64(reserve)
	for name, c := range d.ledger.State().Cases {
		if _, group := d.ledger.Group(c.Charter); c.Ended == 0 {
			if allowances[name], err = sizing.Disk(&c.Election.Manifest, group.Roles...); err != nil {
				return nil, err
			}
			allowances[name] += fixedAllowance + int64(c.Office.MaxMembers)*memberAllowance
			all += allowances[name]
		}
	}
	if int64(free) >= all {
		return nil, nil
	}
	overdrawn, owed := map[string]bool{}, int64(reserve)
	for name, allowance := range allowances {
		used, err := sizing.SizeOf(filepath.Join(d.ledger.Dir, ledger.ElectionsFolder, name))
		if err != nil {
			return nil, err
		}
		overdrawn[name] = used > allowance
		owed += max(0, allowance-used)
	}
	if int64(free) >= owed {
		return nil, nil
	}
	return overdrawn, nil
}

// runWithinAllowance is runProcess for as long as an election is not overdrawn.
func (d *daemon) runWithinAllowance(ctx context.Context, name string, role election.Role) (string, error) {
	if d.overdrawn.Load()[name] {
		return "", errOverdrawn
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		d.overdrawn.Until(ctx, func(overdrawn map[string]bool) bool { return overdrawn[name] })
		stop(errOverdrawn)
	}()
	said, err := d.runProcess(ctx, name, role)
	if errors.Is(context.Cause(ctx), errOverdrawn) {
		return "", errOverdrawn
	}
	return said, err
}
