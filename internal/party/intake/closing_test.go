package intake_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/voter"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// awaitStatus waits until the board's status is as wanted.
func awaitStatus(p *votertest.Poll, wanted func(*boardapi.Status) bool) *boardapi.Status {
	c := p.Cluster()
	return must(hedge.Retry(c.Ctx, func() (*boardapi.Status, error) {
		status, err := officer.Status(c.Ctx, c.Officer)
		if err == nil && !wanted(status) {
			err = errors.New(status.Waiting)
		}
		return status, err
	}))
}

// outage stops the first n nodes of a role, and then brings the closing time. It returns
// when the poll has stayed open for longer than one with nobody left would.
func outage(t *testing.T, p *votertest.Poll, role election.Role, n int) (starts []func()) {
	for i := range n {
		starts = append(starts, p.Stop(role, i))
	}
	c := p.Cluster()
	c.Submit(c.Sign(&election.Stop{}))
	awaitStatus(p, func(s *boardapi.Status) bool { return s.HeldOpen })
	time.Sleep(3 * time.Second)
	var text strings.Builder
	status := awaitStatus(p, func(*boardapi.Status) bool { return true })
	c.Check(status.WriteText(&text))
	if status.Phase != election.Closing || !strings.Contains(text.String(), string(role)+":3 has yet to serve voters") {
		t.Fatalf("during the outage the status is:\n%s", &text)
	}
	return starts
}

func TestAVoterWhoCameDuringAnOutageGetsAReceipt(t *testing.T) {
	for _, role := range []election.Role{election.Issuer, election.Intake} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			p := votertest.Start(t, election.TestSmall).Open()
			client, ctx := p.Client(), p.Cluster().Ctx
			codes := p.NextMember()
			claim := must(client.NewClaim(ctx, voter.NewSecret(), codes))
			claim.Carry(must(client.GetStamp(ctx, codes, voter.AnyNode)))
			starts := outage(t, p, role, 3)
			saved := make(chan error)
			go func() {
				credential, err := client.Obtain(ctx, claim, voter.AnyNode)
				if err == nil {
					_, err = client.Cast(ctx, client.Seal(credential, must(client.Encrypt(voter.Marks{nil, nil, {count.For}}))), voter.AnyNode)
				}
				saved <- err
			}()
			starts[0]() // The other two never return, and must not hold the poll open.
			if err := <-saved; err != nil {
				t.Error(err)
			}
			p.Cluster().Await(1, election.KindClose)
		})
	}
}

func TestTheOfficerEndsAPollThatIsHeldOpenButNoneBeforeItsTime(t *testing.T) {
	t.Parallel()
	p := votertest.Start(t, election.TestSmall).Open()
	c := p.Cluster()
	if refusal, ok := errors.AsType[*election.Refusal](officer.Change{Entry: &election.End{Deadline: p.Closes}}.Make(c.Ctx, c.Officer)); !ok || refusal.Reason != election.TooEarly {
		t.Errorf("an end before the closing time gave %v", refusal)
	}
	must(p.Client().GetStamp(c.Ctx, p.NextMember(), voter.AnyNode)) // Somebody is left.
	outage(t, p, election.Intake, 3)
	c.Check(officer.Change{Entry: &election.End{}}.Make(c.Ctx, c.Officer))
	c.Await(1, election.KindClose)
}
