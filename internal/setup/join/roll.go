package join

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// publishRoll imports the member list, with the slots that the first registrar draws, and publishes this registrar's keys.
//
// A published slot cannot be taken back. So the first registrar publishes only while each other one shows the digest
// of the same slots, and they publish only on its word that it has. Until then, any of them can begin again with another list.
// A list that adds nobody is compared too. No registrar stores a list's strikes and names before all have accepted them.
func (j *joining) publishRoll(ctx context.Context, id *node.Identity) (err error) {
	// The roll may yet be published by hand.
	if err := j.progress.noteBackup(j.Backup); err != nil {
		return err
	}
	if err := BeginJournal(ctx, rollFolder, setup.Files.KeyDir, id, j.Journal, j.Warn); err != nil {
		return err
	}
	book, err := registrar.Open(rollFolder, setup.Files.KeyDir, id)
	if err != nil {
		return err
	}
	// A run of the second release that was killed may have left a slot file in the clear.
	defer func() { err = errors.Join(err, durable.Shred(filepath.Join(Folder, "slots")), book.Close()) }()
	book.Warn = j.Warn
	// Slots that were drawn afresh would differ from those that the other registrars have.
	if book.Len() < j.progress.Slots {
		return fmt.Errorf("the folder %s lacks members of the roll of %d that this registrar agreed to: "+
			"run 'hustings restore' with your backup in an empty folder", rollFolder, j.progress.Slots)
	}
	r := &rolling{joining: j, id: id, book: book}
	if id.Self.Index == 0 {
		err = r.lead(ctx)
		for errors.Is(err, errOutdatedOffer) {
			err = r.offerRoll(ctx)
		}
	} else {
		err = r.follow(ctx)
	}
	if err == nil {
		j.Say("The board has this registrar's keys for all %d slots. Once every registrar has published, run %s.", book.Len(), book.NextCommands())
	}
	return err
}

// rolling is a registrar's run.
type rolling struct {
	*joining
	id   *node.Identity
	book *registrar.Book
	// dropped says that the run has dropped slots that the digest at the set-up server may include.
	dropped bool
	// slots is the number that the book has with the list.
	slots int
}

// importList asks before the list changes anything. agree may be nil.
func (r *rolling) importList(ctx context.Context, slots importing.SlotFile, agree func(importing.Order) error) error {
	o := importing.ImportOptions{Slots: slots, MustCompare: r.id.Self.Index > 0, Agree: agree}
	o.Approve = func(d *importing.Difference) error {
		r.slots = d.Slots
		r.dropped = r.dropped || d.Redraws
		if d.Redraws && r.id.Self.Index == 0 {
			if published, err := r.published(ctx); err != nil {
				return err
			} else if slices.Max(published) > r.book.Owned() {
				return errors.New("another registrar has published the earlier list's members: publish that list too, and then give this one")
			}
		}
		if d.Slots == r.book.Owned() && !d.Changes() {
			return nil
		}
		return r.Confirm(fmt.Sprintf("Publish a roll of %d slots, with %d new, %d changed and %d to be struck?", d.Slots, d.Slots-r.book.Owned(), d.Changed, d.Strike))
	}
	return r.Import(ctx, r.book, o)
}

// published waits for the board, and returns the number of slots that each registrar has there.
func (r *rolling) published(ctx context.Context) ([]int, error) {
	if _, err := r.awaitStart(ctx, r.id); err != nil {
		return nil, err
	}
	return r.book.Published(ctx)
}

// lead is the first registrar's part.
func (r *rolling) lead(ctx context.Context) error {
	if err := r.importList(ctx, r.Slots, func(order importing.Order) error { return r.propose(ctx, order) }); err != nil {
		return err
	}
	return r.offerRoll(ctx)
}

var errOutdatedOffer = errors.New("a member was corrected after the list's digest was shown")

// offerRoll has the other registrars agree to the book as it stands, and publishes it.
func (r *rolling) offerRoll(ctx context.Context) error {
	// The digest depends on what the board shows of the slots that are published.
	if r.book.Owned() > 0 {
		if _, err := r.published(ctx); err != nil {
			return err
		}
	}
	roll, err := r.offerOf(importing.New(r.book).Order())
	if err != nil {
		return err
	}
	// The digest goes first, since a registrar who finds another digest than its own waits for new slots.
	var done []int
	offer := sync.OnceValue(func() error {
		if err := r.client.ShowRoll(ctx, r.id, roll, false); err != nil {
			return err
		}
		return r.client.SendSlots(ctx, r.id, importing.New(r.book).WriteSlots, done...)
	})
	// The others can compare their lists before the board runs.
	if r.dropped || r.book.Owned() < r.book.Len() {
		if err := offer(); err != nil {
			return err
		}
	}
	published, err := r.published(ctx)
	if err != nil {
		return err
	} else if slices.Min(published) == r.book.Len() {
		return r.leadWithoutAdding(ctx, roll)
	}
	for i, n := range published {
		if n == r.book.Len() {
			done = append(done, i)
		}
	}
	if err = offer(); err == nil && published[0] < r.book.Len() {
		err = r.client.AgreeOnRoll(ctx, r.id, roll)
	}
	if err == nil {
		err = r.publishAgreed(ctx)
	}
	if err != nil {
		return err
	}
	return errors.Join(r.noteAgreement(roll.List, roll.List), r.client.ShowRoll(ctx, r.id, roll, true))
}

func (r *rolling) offerOf(order importing.Order) (roll setup.Offer, err error) {
	roll.Slots, err = order.Digest()
	if err != nil {
		return roll, err
	}
	roll.List, err = importing.New(r.book).ListDigest(order.Write)
	// The others discard a file that has another digest.
	roll.File = func(w io.Writer) error {
		written, err := importing.New(r.book).ListDigest(func(digest io.Writer) error { return order.Write(io.MultiWriter(w, digest)) })
		if err == nil && written != roll.List {
			return errOutdatedOffer
		}
		return err
	}
	return roll, err
}

// leadWithoutAdding ends the first registrar's part if every registrar has published all the slots.
func (r *rolling) leadWithoutAdding(ctx context.Context, roll setup.Offer) error {
	if roll.List == r.progress.OwnList && len(r.id.Election.Registrars) > 1 {
		defer r.Say("This list is unchanged since the registrars last agreed on it. If another now has a different one, its 'hustings join' waits until you run yours again.")
	}
	if r.mustCompare(ctx, roll) {
		if err := r.client.AgreeOnList(ctx, r.id, roll); err != nil {
			return err
		}
	}
	return errors.Join(r.noteAgreement(roll.List, roll.List), r.publishAgreed(ctx))
}

// mustCompare is false if a list that adds nobody has been agreed before, and the set-up server is away.
func (r *rolling) mustCompare(ctx context.Context, roll setup.Offer) bool {
	return roll.List != r.progress.OwnList || r.client.Answers(ctx)
}

func (r *rolling) noteAgreement(own, firsts election.Hash) error {
	r.progress.OwnList = own
	r.progress.FirstsList = firsts
	return r.progress.Save()
}

// compareWith imports the list with the first registrar's slot file, and so has a person confirm how they differ.
func (r *rolling) compareWith(ctx context.Context, slots importing.SlotFile, agree func(importing.Order) error) error {
	if err := r.importList(ctx, slots, agree); err != nil || slots == nil {
		return err
	}
	own, errOwn := importing.New(r.book).ListDigest(importing.New(r.book).WriteSlots)
	firsts, err := importing.New(r.book).ListDigest(slots)
	if err := errors.Join(errOwn, err); err != nil {
		return err
	}
	return r.noteAgreement(own, firsts)
}

// follow is each other registrar's part.
func (r *rolling) follow(ctx context.Context) error {
	err := r.compareWith(ctx, r.Slots, nil)
	if errors.Is(err, importing.ErrNeedsComparison) {
		err = r.awaitComparison(ctx)
	}
	needsSlots := errors.Is(err, importing.ErrNeedsSlots)
	if needsSlots && r.book.Owned() < r.book.Len() {
		// The server no longer has the slot file that this book took, so its differences from the list are shown from the book.
		if err := r.importList(ctx, importing.New(r.book).WriteSlots, nil); err != nil {
			r.Say("This list does not fit the slots that the first registrar sent before, so it must join again with the same members: %v", err)
		}
	}
	for err == nil || needsSlots {
		if needsSlots {
			if err := r.receiveSlots(ctx); err != nil {
				return err
			}
		}
		if err = r.awaitFirst(ctx); err == nil {
			if err := r.client.DropSpentSlots(ctx, r.id, r.book.Len()); err != nil {
				r.Warn(fmt.Errorf("the officer's folder setup may still hold a sealed slot file: %w", err))
			}
			return r.publishAgreed(ctx)
		}
		needsSlots = errors.Is(err, setup.ErrOtherSlots)
		if needsSlots {
			r.Say("The first registrar now has other slots than it gave you.")
		}
	}
	return err
}

// awaitComparison asks for the first registrar's slot file, and imports the list with it.
func (r *rolling) awaitComparison(ctx context.Context) error {
	tell := sync.OnceFunc(func() {
		r.Say("Waiting to compare this list with the first registrar's, before anything is imported. Its 'hustings join' must be running.")
	})
	for {
		if err := r.client.AskForSlots(ctx, r.id); err != nil {
			return err
		}
		if compared, err := r.compareIfSent(ctx); err != nil || compared {
			return err
		}
		tell()
		if !wait.Sleep(ctx, askEvery) {
			return context.Cause(ctx)
		}
	}
}

func (r *rolling) receiveSlots(ctx context.Context) (err error) {
	for imported := false; !imported && err == nil; {
		err = r.client.ReceiveSlots(ctx, r.id, func(slots importing.SlotFile, count int) (err error) {
			if count <= r.book.Owned() {
				// A file that adds nothing was sent twice for an earlier list, unless --trust-slots has fixed slots that were never published.
				if differs, err := importing.New(r.book).Contradicts(slots); err != nil || !differs {
					return err
				}
				if err := importing.New(r.book).GiveUpSlots(ctx); err != nil {
					return fmt.Errorf("the first registrar has drawn the slots again, and %w", err)
				}
			}
			imported, err = r.acceptSent(ctx, slots)
			return err
		})
	}
	return err
}

// awaitFirst shows this registrar's digest, and returns nil once the first registrar has published the same slots.
// The board shows how many that has published, but not whose they are.
func (r *rolling) awaitFirst(ctx context.Context) error {
	lengths, err := r.published(ctx)
	switch {
	case err != nil:
		return err
	case lengths[0] > r.book.Len(): // Even the slots of a wrong list must be taken, once they are published.
		return setup.ErrOtherSlots
	}
	roll, err := r.offerOf(importing.New(r.book).Order())
	if err != nil {
		return err
	}
	isSettled := min(lengths[0], lengths[r.id.Self.Index]) >= r.book.Len()
	if isSettled && !r.mustCompare(ctx, roll) {
		return nil
	}
	for told := ""; ; {
		why := "the first registrar has yet to publish these members, or to say that it has"
		published, err := r.answer(ctx, roll, isSettled)
		if errors.Is(err, setup.ErrOtherList) {
			why = "the first registrar's last list has other members or names than yours, and you will be shown how"
			compared, err := r.compareIfSent(ctx)
			if err != nil {
				return err
			} else if compared {
				return r.awaitFirst(ctx)
			}
		} else if err != nil || published {
			return err
		}
		if told != why {
			told = why
			r.Say("Waiting, since %s. Its 'hustings join' must be running.", why)
		}
		if !wait.Sleep(ctx, askEvery) {
			return context.Cause(ctx)
		}
	}
}

// answer accepts the first registrar's list if it is the same as this one's, or has been compared with it.
func (r *rolling) answer(ctx context.Context, roll setup.Offer, isSettled bool) (published bool, err error) {
	compared := roll.List
	if roll.List == r.progress.OwnList {
		compared = r.progress.FirstsList
	}
	if isSettled {
		published, err = r.client.AnswerOnList(ctx, r.id, roll.List, compared)
	} else {
		published, err = r.client.AnswerOnRoll(ctx, r.id, roll.Slots, roll.List, compared)
	}
	if err != nil || !published {
		return false, err
	}
	return true, r.noteAgreement(roll.List, compared)
}

// compareIfSent is compareWith, once the first registrar has sent the slot file of its present list.
func (r *rolling) compareIfSent(ctx context.Context) (compared bool, err error) {
	err = r.client.TakeSlots(ctx, r.id, func(slots importing.SlotFile, _ int) (bool, error) {
		sent, errSent := importing.New(r.book).ListDigest(slots)
		present, err := r.client.FirstsList(ctx, r.id)
		if err := errors.Join(errSent, err); err != nil || sent != present {
			return true, err // An earlier list's file is of no more use.
		}
		compared, err = r.acceptSent(ctx, slots)
		return true, err
	})
	return compared, err
}

// publishAgreed puts the book's keys on the board.
func (r *rolling) publishAgreed(ctx context.Context) error {
	if err := r.book.PublishAgreed(ctx); err != nil {
		return err
	}
	BackUp(r.book)
	return r.noteSlots(r.book)
}

// ConstituencyColumns asks the officer's server for those, so that a member list can be checked before there is a manifest.
func (c *Config) ConstituencyColumns(ctx context.Context) ([]string, error) {
	at := slices.IndexFunc(c.Seats, func(s Seat) bool { return s.Role == election.Registrar && s.Invitation.Address != "" })
	if at < 0 {
		return nil, nil
	}
	client, err := setup.NewClient(c.Seats[at].Invitation, partykey.Generate(""))
	if err != nil {
		return nil, err
	}
	return client.ConstituencyColumns(ctx)
}
