package paper

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

// A Return is all of an election's papers, checked against its marks and ready to be signed for.
type Return struct {
	// Account compares, for people, the papers of each contest with the marked envelopes.
	Account string

	entries []*election.Papers
	hash    election.Hash
	trail   *trail
}

// NewReturn checks a batch against the log.
func NewReturn(ctx context.Context, id *node.Identity, b *Batch) (*Return, error) {
	t, err := readTrail(ctx, id)
	if err != nil {
		return nil, err
	}
	if err := b.checkBLT(); err != nil {
		return nil, err
	}
	piles := b.Piles()
	r := &Return{entries: b.e.NewPapers(piles), trail: t}
	r.hash = b.e.PapersHash(r.entries[0])
	if err := t.Admits(r.entries); err != nil {
		return nil, err
	}
	r.Account, err = r.account(b.e, piles, b.Missing)
	return r, err
}

// unagreed warns of each registrar's envelopes that another has refused, or has yet to check.
func (t *trail) unagreed() (warnings string) {
	for i, entries := range t.marks {
		listed := 0
		for _, entry := range entries {
			listed += len(entry.Slots)
		}
		if listed > t.Marked() {
			warnings += fmt.Sprintf("Left out: %s that registrar:%d accepts, and another has refused or not yet checked. The last envelope file must say 'wait' for none.\n",
				count.Plural(listed-t.Marked(), "envelope"), i+1)
		}
	}
	return warnings
}

func (r *Return) account(e *election.Election, piles []election.Pile, known int) (string, error) {
	type sum struct{ papers, blank, spoiled int }
	sums := map[[2]int]sum{}
	most := make([]int, len(e.Boxes))
	for _, pile := range piles {
		at := [2]int{pile.Box, pile.Question}
		s := sums[at]
		s.papers += pile.Copies
		if len(pile.Options) == 0 {
			s.blank += pile.Copies
		} else if count.IsSpoiled(pile.Options) {
			s.spoiled += pile.Copies
		}
		sums[at] = s
		most[pile.Box] = max(most[pile.Box], s.papers)
	}
	if err := r.trail.checkMissing(e, most, known); err != nil {
		return "", err
	}
	var text, warnings strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "box\tcontest\tenvelopes\tpapers\tblank\tspoiled\tmissing")
	for _, box := range e.Boxes {
		marked := r.trail.BoxMarks(box.Index)
		for _, contest := range box.Contests {
			s, id := sums[[2]int{box.Index, contest}], e.Contests[contest].ID
			if s.papers == 0 && most[box.Index] > 0 {
				return "", fmt.Errorf("box %d has %d papers, but the files have none for %s", box.Index+1, most[box.Index], id)
			}
			fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\t%d\t%d\n", box.Index+1, id, marked, s.papers, s.blank, s.spoiled, marked-s.papers)
		}
		if n := most[box.Index]; n > 0 && n < election.EnoughBallots {
			fmt.Fprintf(&warnings, "Box %d has only %s, so the record may show how those members voted.\n", box.Index+1, count.Plural(n, "paper"))
		}
	}
	warnings.WriteString(r.trail.unagreed())
	err := table.Flush()
	return fmt.Sprintf("%s%sThe papers' fingerprint, which is the same for all who sign: %s\n", &text, &warnings, election.Spell(r.hash[:10])), err
}

// checkMissing refuses the numbers of papers in the boxes if more of any contest's envelopes have none than is known.
func (t *trail) checkMissing(e *election.Election, papers []int, known int) error {
	missing := make([]int, len(e.Contests))
	for _, box := range e.Boxes {
		for _, contest := range box.Contests {
			missing[contest] += t.BoxMarks(box.Index) - papers[box.Index]
		}
	}
	if most := slices.Max(missing); most > known {
		return fmt.Errorf("the files have no paper for %d of the marked envelopes: key those papers, or give their file too. "+
			"If some envelopes were found empty, say how many with --missing", most)
	}
	return nil
}

// AwaitAttestations returns once every registrar has attested the papers. It tells waiting of each that has yet to.
func (r *Return) AwaitAttestations(ctx context.Context, id *node.Identity, waiting func(election.Party)) error {
	t, err := readTrail(ctx, id)
	if err != nil {
		return err
	}
	for i := range id.Election.Registrars {
		registrar := election.Party{Role: election.Registrar, Index: i}
		if t.Attested(i) != r.hash {
			waiting(registrar)
		}
		for t.Attested(i) != r.hash {
			if !wait.Sleep(ctx, time.Second) {
				return fmt.Errorf("%s has not attested these papers: %w", registrar, context.Cause(ctx))
			}
			t, err = readTrail(ctx, id)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// Attest puts a registrar's word for the papers on the log, unless it stands there.
func (r *Return) Attest(ctx context.Context, registrar *node.Identity) error {
	own := r.trail.attests[registrar.Self.Index]
	if r.trail.Attested(registrar.Self.Index) == r.hash {
		return nil
	}
	return postAll(ctx, registrar, []*election.Attest{{Registrar: registrar.Self.Index, Number: len(own) + 1, Papers: r.hash}})
}

// Publish puts the papers on the log, once every registrar has attested them. It can safely be repeated.
func (r *Return) Publish(ctx context.Context, officer *node.Identity) error {
	return postAll(ctx, officer, r.entries)
}
