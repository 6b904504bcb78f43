package checker

import (
	"fmt"
	"time"

	"hustings/internal/protocol/election"
)

// Extension is a move of the closing time. Its times are in seconds since 1970.
type Extension struct {
	// Entry is its index in the log, and Closes the new closing time.
	Entry  int64 `json:"entry"`
	Closes int64 `json:"closes"`
	// Cause is "officer", or what the replicas' test votes showed: "outage" or "entrance".
	Cause string `json:"cause"`
	// From and Until bound the break that led to it, unless the officer made it.
	From  int64 `json:"from,omitempty"`
	Until int64 `json:"until,omitempty"`
	// Text says all that in a sentence, unless the officer made it. Changes describes those.
	Text string `json:"text,omitempty"`
}

// StampedClaims counts the claims that came after the last call with one issuer's stamp.
type StampedClaims struct {
	Party  string `json:"party"`
	Group  string `json:"group"`
	Claims int    `json:"claims"`
}

// noteExtensions fills in all that let members claim after the manifest's closing time.
func (r *Report) noteExtensions(state *election.State) {
	for _, n := range state.Notices(0) {
		switch x := n.Entry.(type) {
		case *election.Extend:
			r.Extensions = append(r.Extensions, Extension{Entry: n.Index, Closes: x.Deadline, Cause: "officer"})
		case *election.ReplicaEnd:
			r.EndedByReplicas = true
		case *election.Postpone:
			text := fmt.Sprintf("The closing time moved to %s for everyone, because %s for about %v from %s.",
				r.FormatTime(x.Deadline), x.Cause.Words(), time.Duration(x.Until-x.From)*time.Second, r.FormatTime(x.From))
			r.Extensions = append(r.Extensions, Extension{n.Index, x.Deadline, x.Cause.String(), x.From, x.Until, text})
		}
	}
	for i, claims := range state.StampedClaims() {
		if claims > 0 {
			issuer := election.Party{Role: election.Issuer, Index: i}
			r.StampedClaims = append(r.StampedClaims, StampedClaims{issuer.String(), r.Manifest.Issuers[i].Name, claims})
		}
	}
}

// DescribeClosing has a sentence for each postponement or end by the replicas, and for each issuer whose stamps were used after the last call.
func (r *Report) DescribeClosing() (sentences []string) {
	for _, x := range r.Extensions {
		if x.Text != "" {
			sentences = append(sentences, x.Text)
		}
	}
	if r.EndedByReplicas {
		sentences = append(sentences, "The replicas ended the poll at the manifest's time limit, while it could not close by itself, so some members may not have been able to vote.")
	}
	for _, s := range r.StampedClaims {
		sentences = append(sentences, fmt.Sprintf("Claims after the last call, by members who began in time according to %s (%s): %d.", s.Group, s.Party, s.Claims))
	}
	return sentences
}
