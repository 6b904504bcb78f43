package sending

import (
	"cmp"

	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/store"
)

// If each connection waited for the journal after each mail, a store that takes 50 ms would hold 32 of them to about 600 mails a second.
// So they only queue their outcomes, and one write takes all that have come since the last. A mail whose outcome a crash loses is sent again.

// maxQueuedOutcomes is the most that wait for the next write. Beyond it the connections wait too.
const maxQueuedOutcomes = 500

// An outcome is what became of a mail. Its failure is nil if the server took it.
type outcome struct {
	posting
	failure *mailer.Failure
}

// recordOutcomes stores those of a queue until it is closed, and then gives each to stored. It tells fail of any write that fails, and returns the first such error.
func (b *Sender) recordOutcomes(queue <-chan outcome, stored func(outcome), fail func(error)) (first error) {
	for next := range queue {
		batch := []outcome{next}
		for range len(queue) {
			batch = append(batch, <-queue)
		}
		var change store.Change
		for _, o := range batch {
			kind, detail := o.outcome(o.failure)
			change.Events = append(change.Events, b.NewEvent(kind, o.to.Slot, o.number, detail))
		}
		if err := b.DB.Write(change); err != nil {
			fail(err)
			first = cmp.Or(first, err)
			continue
		}
		for _, o := range batch {
			stored(o)
		}
	}
	return first
}
