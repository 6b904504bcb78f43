package blt

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"hustings/internal/protocol/count"
)

// readRules reads the comment in which an election's own file gives its contest's rules.
func (p *parser) readRules(line string) error {
	decoder := json.NewDecoder(strings.NewReader(strings.TrimPrefix(line, count.BLTRulesPrefix)))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&p.file.Rules); err != nil {
		return fmt.Errorf("the contest's rules are damaged, or are from a later release: %w", err)
	}
	return nil
}

// checkRules checks those rules against the rest of a file.
func checkRules(file *count.BLT) error {
	q := file.Question(count.ScottishSTV)
	switch {
	case q.Reopen && slices.Contains(q.Withdrawn, q.Options()):
		return fmt.Errorf("%q cannot withdraw", count.ReopenName)
	case len(q.Limits) > 0 && (q.Reopen || q.DeclareTies):
		return errors.New("there is no rule for limits together with reopen or declare_ties")
	case len(q.Limits) > 0 && len(q.Tags) != q.Candidates:
		return errors.New("the limits need a list of tags for each candidate")
	}
	if err := errors.Join(q.Validate(), count.CheckLimits(q.Limits, q.Seats)); err != nil {
		return err
	}
	return q.CheckKinds()
}
