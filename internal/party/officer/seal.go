package officer

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"hustings/internal/protocol/election"
)

// This file holds the settings that keep the ballots sealed after the close.

// longestHold is the most by which a result can plausibly follow the close, in seconds. Nobody can shorten a hold, so a slip in the year would void the election.
const longestHold = 92 * 24 * 60 * 60

type draftPaper struct {
	ReturnAddress string `toml:"return_address"`
	PapersBy      string `toml:"papers_by"`
}

func (d *Draft) holdResult(until any) {
	const path = "hold_result_until"
	if until == nil {
		return
	}
	t := d.time(path, until)
	d.Manifest.HeldUntil = t.Unix()
	if hold := t.Unix() - d.Manifest.Closes; !t.IsZero() && (hold <= 0 || hold > longestHold) {
		d.doc.failf(path, "%s must be after the closing time, by at most %s", path, formatLength(longestHold))
	}
}

func (d *Draft) takePaper(paper *draftPaper) {
	const path = "paper/return_address"
	if paper == nil {
		return
	}
	d.Manifest.ReturnAddress = strings.TrimSpace(paper.ReturnAddress)
	d.doc.check(path, election.CheckText("return_address", d.Manifest.ReturnAddress))
	if !d.Manifest.TakesPaper() {
		d.doc.failf(path, "[paper] needs a return_address, to which members post their ballots")
	}
	if paper.PapersBy != "" {
		d.Manifest.PapersBySeconds = d.seconds("paper/papers_by", paper.PapersBy)
	}
}

func (d *Draft) checkChair(m *election.Manifest) error {
	switch {
	case m.NeedsChair() && len(m.Chairs) != 1:
		return d.errorAt("cards", errors.New(`a motion has chair_decides, so the election needs exactly one party with the role "chair"`))
	case !m.NeedsChair() && len(m.Chairs) > 0:
		return d.errorAt("cards", errors.New("there is a chair, but no motion has chair_decides: add that, or remove the chair"))
	}
	return nil
}

func (p Preview) writeSeal(out io.Writer) {
	m := &p.Manifest
	if m.HeldUntil != 0 {
		fmt.Fprintf(out, "The result is held until %s. NOBODY CAN BRING THAT FORWARD.\n", FormatTime(m.HeldUntil, p.Zone))
	}
	if m.TakesPaper() {
		fmt.Fprintf(out, "Members may post a paper ballot to: %s\n", strings.ReplaceAll(m.ReturnAddress, "\n", ", "))
		fmt.Fprintln(out, "Papers are attested, NOT PROVED: whoever keeps the envelopes can read and swap them, and the registrars together\n"+
			"can add papers for members who did not vote. Nobody is elected until every registrar has signed for the papers.")
	}
	if limit := m.PapersLimit(); limit != 0 {
		fmt.Fprintf(out, "Papers must be on the record within %s of the close or the end of a hold, which is %s at the earliest.\n"+
			"After that they are GIVEN UP FOR EVER, and the result has only the online totals, with NO WINNER.\n",
			formatLength(limit), FormatTime(max(m.Closes, m.HeldUntil)+limit, p.Zone))
	}
	if m.NeedsChair() && m.HeldUntil == 0 {
		fmt.Fprintln(out, "The chair must cast the votes that members leave to them BEFORE THE CLOSE, since the result is not held.")
	}
}
