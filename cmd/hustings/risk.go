package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/mod/sumdb/tlog"

	"hustings/audit"
	"hustings/internal/party/officer/results"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/risk"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
)

// acceptRiskFlag adds --accept-risk.
func acceptRiskFlag(cmd *cobra.Command, given *string, what string) {
	// --accept-risk ends a wait or a refusal that guards saved ballots, and is off since the election may then go on from a log that lacks some.
	// Turn it on once the parties or the data that are missing have proved unrecoverable. See journal/board/silence-is-not-consent.md.
	cmd.Flags().StringVar(given, "accept-risk", "", what+", once, from the log whose `name` was printed; the declaration will say so")
}

// consent is a node's --accept-risk.
type consent struct {
	given string
	// log reads the head of the log that the node has stored.
	log func(*node.Node) tlog.Tree
}

// accept reports whether the flag names the node's log, and was not used before. words says what is at stake.
func (c consent) accept(n *node.Node, kind election.RiskCause, words string) (bool, error) {
	accepted, err := risk.In(n.KeyDir, n.Election).Accept(c.given, c.log(n), n.Self, kind)
	if accepted {
		n.Log.Warn("the operator has accepted a risk for this log", "risk", words)
	} else if err == nil && c.given != "" {
		n.Log.Warn("--accept-risk has no effect, since it names another log or has been used")
	}
	return accepted, err
}

func (c consent) name(n *node.Node) (string, error) {
	return risk.In(n.KeyDir, n.Election).Name(c.log(n))
}

// run runs a node, and names its log before and after, since the log may grow meanwhile.
func (c consent) run(n *node.Node, run func() error) error {
	say := func() {
		name, err := c.name(n)
		if err != nil {
			n.Log.Warn("cannot name this node's log for --accept-risk", "error", err)
			return
		}
		n.Log.Info("the name of this node's log, should it need --accept-risk", "log", name)
	}
	say()
	defer say()
	return run()
}

// askRisks returns what the replicas and issuers say of their operators' use of --accept-risk, and names those that do not say.
func askRisks(ctx context.Context, client *http.Client, e *election.Election, network *addressbook.Network, warn func(error)) []election.Risk {
	var asked []election.Party
	for party := range e.Parties() {
		if party.Role == election.Board || party.Role == election.Issuer {
			asked = append(asked, party)
		}
	}
	uses, errs := parallel.Map(asked, func(party election.Party) ([]election.Risk, error) {
		return risk.Ask(ctx, party, remote.Peer{URL: network.Nodes[party].Public, Client: client})
	})
	var silent []election.Party
	for i, err := range errs {
		if err != nil {
			silent = append(silent, asked[i])
		}
	}
	if silent != nil {
		warn(fmt.Errorf("%v did not say whether they were ever started with --accept-risk: ask their operators", silent))
	}
	return slices.Concat(uses...)
}

// recallRisks adds to a report the risks that a folder's index page states.
func recallRisks(dir string, report *audit.Report, warn func(error)) {
	risks, err := results.ReadRisks(dir)
	if err != nil {
		warn(err)
	}
	report.AddRisks(risks)
	if len(risks) == 0 && !report.Manifest.Rules().LoggedRisks {
		warn(errors.New("a record from before release 6 cannot show whether a node was ever started with --accept-risk: ask the operators, or give a replica's URL"))
	}
}
