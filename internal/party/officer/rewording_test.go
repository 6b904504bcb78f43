package officer_test

import (
	"strings"
	"testing"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
)

// The log of version 6 would take the correction, so the officer's and the registrars' commands must not offer it.
func TestAMotionCannotBeRewordedOnceAMemberHasClaimed(t *testing.T) {
	t.Parallel()
	p := votertest.Start(t, election.TestSmall, func(m *election.Manifest) { m.Version = 6 }).Open()
	c := p.Cluster()
	correct := func(contest int) error {
		_, err := officer.Correction(t.Context(), c.Officer, election.Place{Contest: contest, Long: true}, "", "That we do not merge.")
		return err
	}
	if err := correct(2); err != nil {
		t.Fatalf("before any claim: %v", err)
	}
	client, codes := p.Client(), p.NextMember()
	wallet, err := client.Wallet(t.TempDir(), codes)
	c.Check(err)
	_, err = wallet.Claim(t.Context())
	c.Check(err)
	if err := correct(2); err == nil || !strings.Contains(err.Error(), "cannot be reworded") {
		t.Errorf("after a claim: %v", err)
	}
	if err := correct(0); err != nil {
		t.Errorf("another contest's text: %v", err)
	}
}
