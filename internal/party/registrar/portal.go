package registrar

import (
	"context"
	"fmt"
	"strings"
)

// HasPortal reports whether members get this registrar's code by signing in.
func (b *Book) HasPortal() bool { return b.id.Election.CodePageOf(b.id.Self.Index).Portal != "" }

// needsOnlySignIn reports whether nothing need be sent to a member who is waiting. One who may vote by post needs a letter's return code,
// and must be told if one that they have had is replaced.
func (b *Book) needsOnlySignIn(m Member) bool {
	wasSentOne := m.Sent.Last() != ""
	return b.HasPortal() && (!b.id.Election.TakesPaper() || m.HasEmail() && !wasSentOne)
}

// ReportSignIn tells the board that the codes can be had, unless it knows. That counts the whole roll, so no member should wait for it.
func (b *Book) ReportSignIn(ctx context.Context) {
	if last := b.View().Delivery; last.Number == 0 || last.Unsent > 0 {
		b.ReportDelivery(ctx, nil)
	}
}

// NextCommands names those with which this registrar gets its codes to the members.
func (b *Book) NextCommands() string {
	page := b.id.Election.CodePageOf(b.id.Self.Index)
	var commands []string
	if page.Portal == "" {
		commands = append(commands, "'hustings roll send'")
	} else if b.id.Election.TakesPaper() {
		commands = append(commands, "'hustings roll letters'")
	}
	if page.Address != "" || len(b.id.Election.Reminders) > 0 {
		commands = append(commands, "'hustings roll serve'")
	}
	if page.Address != "" {
		commands = append(commands, fmt.Sprintf("on a public server 'hustings code-page %s'", page.Address))
	}
	return strings.Join(commands, ", and ")
}
