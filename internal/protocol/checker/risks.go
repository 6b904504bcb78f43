package checker

import (
	"fmt"
	"slices"

	"hustings/internal/protocol/election"
)

// noteRisks fills in the risks that the log holds.
func (r *Report) noteRisks(state *election.State) {
	for _, n := range state.Notices(0) {
		if risk, ok := n.Entry.(*election.Risk); ok {
			r.Risks = append(r.Risks, *risk)
		}
	}
}

// AddRisks adds those risks that the report lacks, on the word of the nodes. It passes over
// one that was accepted when the log had its result, since nothing could be lost by then.
func (r *Report) AddRisks(risks []election.Risk) {
	for _, risk := range risks {
		if risk.Entries != r.entries && risk.Cause.Words() != "" && !slices.Contains(r.Risks, risk) {
			r.Risks = append(r.Risks, risk)
		}
	}
}

// RiskWarning says what follows from the risks. It is empty unless an operator set a safeguard aside.
func (r *Report) RiskWarning() string {
	if !slices.ContainsFunc(r.Risks, func(risk election.Risk) bool { return risk.Cause != election.RiskStated }) {
		return ""
	}
	return "Operators set aside a safeguard, so ballots that have receipts may be missing. Each member can check their own receipt against the record."
}

// DescribeRisks has a sentence for each risk.
func (r *Report) DescribeRisks() (sentences []string) {
	for _, risk := range r.Risks {
		sentences = append(sentences, fmt.Sprintf("On %s, when its log had %d entries, %s %s.", r.FormatTime(risk.At), risk.Entries, risk.Party, risk.Cause.Words()))
	}
	return sentences
}
