package election

import "slices"

// Risk is an operator's decision to go on from a log that may have lacked saved ballots. The replica or issuer
// that went on logs it. Before version 6 the log cannot hold it, and it is only that node's word.
type Risk struct {
	Party Party     `json:"party"`
	Cause RiskCause `json:"kind"`
	// At is in seconds since 1970, and Entries is the size of the node's log then.
	At      int64 `json:"at"`
	Entries int64 `json:"entries"`
}

// RiskCause says which safeguard an operator set aside.
type RiskCause string

// The causes of a risk.
const (
	RiskUnvouched RiskCause = "unvouched"
	RiskWithout   RiskCause = "without"
	RiskNewEpoch  RiskCause = "epoch"
	RiskSplit     RiskCause = "split" // Only earlier releases wrote it.
	RiskCopy      RiskCause = "copy"
	// RiskStated is the one cause for which the operator has said that nothing is lost.
	RiskStated RiskCause = "stated"
)

// riskCauses gives each cause its number in an entry.
var riskCauses = []RiskCause{RiskUnvouched, RiskWithout, RiskNewEpoch, RiskSplit, RiskCopy, RiskStated}

// Words describes a cause for the declaration. It is empty for an unknown one.
func (c RiskCause) Words() string {
	return map[RiskCause]string{
		RiskUnvouched: "went on without waiting for other servers to show that its log was whole",
		RiskWithout:   "went on without replicas that were said to be gone for good",
		RiskNewEpoch:  "gave up entries that the board had put in order and then lost",
		RiskSplit:     "gave up one branch of a log that had split",
		RiskCopy:      "went on from a copy of the club's folder that was not shown to be the latest",
		RiskStated:    "went on after a move or an upgrade, on its operator's word that no other copy of the club's folder had taken later ballots",
	}[c]
}

// maxRisks is the most that one node may log for one cause. So no number of a club's moves keeps a loss off the record.
const maxRisks = 64

type riskSource struct {
	party Party
	cause RiskCause
}

func (x *Risk) source() riskSource { return riskSource{x.Party, x.Cause} }

// Kind implements Entry.
func (x *Risk) Kind() Kind {
	if x.Party.Role == Board {
		return KindReplicaRisk
	}
	return KindIssuerRisk
}

func (x *Risk) fields(c *codec) {
	c.party(x.Party.Role, &x.Party.Index)
	cause := slices.Index(riskCauses, x.Cause)
	number(c, &cause, 1)
	if cause >= len(riskCauses) {
		c.fail("has the unknown cause %d", cause)
	} else if c.decoding {
		x.Cause = riskCauses[cause]
	}
	number(c, &x.At, 6)
	if c.decoding && x.At > maxTime {
		c.fail("has a time past the year 9999")
	}
	number(c, &x.Entries, 4)
}

func (x *Risk) key() uniqueKey {
	cause := int64(slices.Index(riskCauses, x.Cause))
	return uniqueKey{x.Kind(), int64(x.Party.Index), x.At, cause<<32 | x.Entries}
}

func (x *Risk) check(s *State) *Refusal {
	if s.risks[x.source()] >= maxRisks {
		return refuse(TooLarge, "a node can log at most %d risks of one cause", maxRisks)
	}
	return nil
}

func (x *Risk) apply(s *State) { s.risks[x.source()]++ }
