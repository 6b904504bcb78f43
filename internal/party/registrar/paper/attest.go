package paper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
)

// A Return is all of an election's papers, checked against its marks and ready to be signed for.
type Return struct {
	// Account compares, for people, the papers of each contest with the marked envelopes.
	Account string

	batch   *Batch
	entries []*election.Papers
	hash    election.Hash
	trail   *trail
}

func (b *Batch) unreconciled() *Return {
	entries := b.e.NewPapers(b.Piles())
	return &Return{batch: b, entries: entries, hash: b.e.PapersHash(entries[0])}
}

// NewReturn reconciles a batch with the log, and with a registrar's books. The officer has none.
func NewReturn(ctx context.Context, id *node.Identity, b *Batch, books *Books) (*Return, error) {
	t, err := readTrail(ctx, id)
	if err != nil {
		return nil, err
	}
	r := b.unreconciled()
	r.trail = t
	if t.published && t.Attested(0) != r.hash {
		return nil, fmt.Errorf("%w, and these are others", ErrPublished)
	}
	if books != nil && !t.published {
		if err := cmp.Or(t.checkPicks(id.Self.Index, books.Register), t.checkEnvelopes(id.Self.Index, books.Envelopes), b.checkKeyed(books.Keyed)); err != nil {
			return nil, err
		}
	}
	if err := t.checkPapers(b); err != nil && !t.published {
		return nil, err
	}
	if err := t.Admits(r.entries); err != nil {
		return nil, err
	}
	r.Account, err = r.account()
	return r, err
}

func (r *Return) account() (string, error) {
	e, sums := r.batch.e, r.batch.sums()
	var text, warnings strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "box\tcontest\tenvelopes\tpapers\tblank\tspoiled\tmissing")
	for _, box := range e.Boxes {
		marked := r.trail.BoxMarks(box.Index)
		for _, contest := range box.Contests {
			s := sums[[2]int{box.Index, contest}]
			fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\t%d\t%d\n", box.Index+1, e.Contests[contest].ID, marked, s.papers, s.blank, s.spoiled, marked-s.papers)
		}
		if n := sums[[2]int{box.Index, box.Contests[0]}].papers; n > 0 && n < election.EnoughBallots {
			fmt.Fprintf(&warnings, "Box %d has only %s, so the record may show how those members voted.\n", box.Index+1, count.Plural(n, "paper"))
		}
	}
	err := table.Flush()
	return fmt.Sprintf("%s%sThe papers' fingerprint, which is the same for all who sign: %s\n", &text, &warnings, election.Spell(r.hash[:10])), err
}

// An Attester is a registrar who remembers how far it has numbered its attestations. Replicas that lag
// can hide the last, and one whose command was killed may still be on its way.
type Attester struct {
	*node.Identity
	// Signed is the highest number that it has signed.
	Signed int
	// Note stores a higher number before that is signed.
	Note func(number int) error
}

// post makes a hash the registrar's last word, given how many of its attestations the log is known to have. It returns the entry's number.
func (a Attester) post(ctx context.Context, known int, papers election.Hash) (int, error) {
	for number := known + 1; ; number++ {
		if err := a.Note(max(number, a.Signed)); err != nil {
			return 0, err
		}
		err := postAll(ctx, a.Identity, &election.Attest{Registrar: a.Self.Index, Number: number, Papers: papers})
		if errors.As(err, new(*boardapi.TakenError)) {
			continue
		}
		if err != nil || number >= a.Signed {
			return number, err
		}
	}
}

// Attest puts the registrar's word for some papers on the log. It can safely be repeated.
func (a Attester) Attest(ctx context.Context, r *Return) error {
	if r.trail.published {
		return nil
	}
	self := a.Self.Index
	number, err := a.post(ctx, r.trail.attests[self], r.hash)
	isLate := errors.Is(err, ErrPublished)
	if err != nil && !isLate {
		return err
	}
	t, err := awaitTrail(ctx, a.Identity, func(t *trail) bool { return t.published || !isLate && t.attests[self] >= number })
	switch {
	case err != nil:
		return err
	case t.Attested(self) == r.hash:
		return t.checkPapers(r.batch)
	case t.published:
		return fmt.Errorf("%w, and these are others", ErrPublished)
	}
	return errors.New("the attestation no longer stands, since more envelopes were marked meanwhile: give this command again")
}

// Withdraw sees to it that no attestation of the registrar stands, or can come to stand.
func (a Attester) Withdraw(ctx context.Context) error {
	self := a.Self.Index
	t, err := readKinds(ctx, a.Identity, election.KindAttest)
	switch {
	case errors.Is(err, ErrPollOpen) && a.Signed == 0:
		return nil
	case err != nil:
		return err
	case t.published:
		return ErrPublished
	case t.Attested(self) == election.Hash{} && t.attests[self] >= a.Signed:
		return nil
	}
	_, err = a.post(ctx, t.attests[self], election.Hash{})
	return err
}

// Publish reconciles some papers and puts them on the log, if every registrar has attested them. It can safely be repeated.
func Publish(ctx context.Context, officer *node.Identity, b *Batch) error {
	r, err := NewReturn(ctx, officer, b, nil)
	if err != nil {
		return err
	}
	err = r.publish(ctx, officer)
	if errors.As(err, new(*election.Refusal)) {
		return fmt.Errorf("%w: every registrar must run 'hustings paper attest' on the same files, and again after any later envelope or change at its desk", err)
	}
	return err
}

// PublishIfAttested is Publish for a registrar, once its own attestation is on the log. It does nothing unless
// every registrar has attested the papers, so the last of them publishes. Before version 7, only the officer can.
func (a Attester) PublishIfAttested(ctx context.Context, b *Batch) (published bool, err error) {
	if !a.Election.Has(election.KindRegistrarPapers) {
		return false, nil
	}
	r := b.unreconciled()
	t, err := awaitTrail(ctx, a.Identity, func(t *trail) bool { return t.published || t.attests[a.Self.Index] >= a.Signed })
	if err != nil || !t.allAttest(r.hash) {
		return false, err
	}
	for _, entry := range r.entries {
		entry.By = a.Self
	}
	err = r.publish(ctx, a.Identity)
	return err == nil, err
}

func (t *trail) allAttest(papers election.Hash) bool {
	for i := range t.e.Registrars {
		if t.Attested(i) != papers {
			return false
		}
	}
	return true
}

// publish posts each entry that nobody else has. Theirs are the same as these if they began from the same attestations.
func (r *Return) publish(ctx context.Context, id *node.Identity) error {
	for _, entry := range r.entries {
		err := postAll(ctx, id, entry)
		if err != nil && !errors.As(err, new(*boardapi.TakenError)) {
			return err
		}
	}
	t, err := awaitTrail(ctx, id, func(t *trail) bool { return t.published })
	if err == nil && !t.allAttest(r.hash) {
		return fmt.Errorf("%w, and these are others", ErrPublished)
	}
	return err
}
