package record_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
)

func TestAReplicaCannotChooseAVotersAddresses(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Intakes: 2})
	book := &record.Network{Version: record.NetworkVersion, Nodes: map[election.Party]record.Address{}}
	for _, role := range []election.Role{election.Board, election.Issuer, election.Intake} {
		for i := range p.Cards(role) {
			who := election.Party{Role: role, Index: i}
			book.Nodes[who] = record.Address{Public: fmt.Sprintf("https://%s%d.example/", role, i)}
			book.Sign(who, p.Key(role, i).Signing())
		}
	}
	served := must(record.ParseNetwork(book.Public().Bytes()))
	if err := served.Verify(p.Election); err != nil {
		t.Fatal(err)
	}
	intake, own := election.Party{Role: election.Intake}, record.Address{Public: "https://board0.example"}
	for name, address := range map[string]record.Address{
		"left out":                {},
		"unsigned":                own,
		"under the old signature": {Public: own.Public, Signature: served.Nodes[intake].Signature},
		"signed by the replica":   own.Signed(election.Intake, p.Key(election.Board, 0).Signing()),
		"another intake node's":   served.Nodes[election.Party{Role: election.Intake, Index: 1}],
		"signed for another role": own.Signed(election.Issuer, p.Key(election.Intake, 0).Signing()),
	} {
		changed := &record.Network{Nodes: maps.Clone(served.Nodes)}
		changed.Nodes[intake] = address
		if err := changed.Verify(p.Election); err == nil || !strings.Contains(err.Error(), "intake:1") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
