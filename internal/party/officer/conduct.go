package officer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// Start puts the officer's signature on the manifest as the board's first entry.
// It can safely be repeated, as can Open and Stop.
func Start(ctx context.Context, id *node.Identity) error {
	_, err := id.Board.Submit(ctx, id.Sign(&election.Start{}))
	return err
}

// NotReady is the error of Open while something is missing.
type NotReady struct {
	Election *election.Election
	Missing  []election.Owed
}

func (n *NotReady) Error() string {
	lines := []string{"the poll cannot open yet:"}
	for _, owed := range n.Missing {
		card, _ := n.Election.Card(owed.Party)
		lines = append(lines, fmt.Sprintf("  %s (%s) has yet to %s", owed.Party, card.Name, strings.Trim(fmt.Sprintf("%.200q", owed.What), `"`)))
	}
	return strings.Join(lines, "\n")
}

// AwaitReady waits, until ctx ends, for the keys, backups and roll.
func AwaitReady(ctx context.Context, id *node.Identity) (*boardapi.Status, error) {
	var missing error
	for try := 0; ; try++ {
		if status, err := Status(ctx, id); err == nil {
			missing = notReady(id.Election, status)
			if missing == nil {
				return status, nil
			}
		} else if missing == nil {
			missing = fmt.Errorf("the board does not answer: %w", err)
		}
		if hedge.Pause(ctx, try) != nil {
			return nil, missing
		}
	}
}

// Unsent returns a sentence for each registrar that has codes yet to send.
func Unsent(e *election.Election, s *boardapi.Status) (sentences []string) {
	for i, d := range s.Codes[:min(len(s.Codes), len(e.Registrars))] {
		if d.Unsent > 0 {
			sentences = append(sentences, fmt.Sprintf("%s (%s) has sent %d codes, and %d are unsent.",
				election.Party{Role: election.Registrar, Index: i}, e.Registrars[i].Name, d.Sent, d.Unsent))
		}
	}
	return sentences
}

// Open approves the opening, for the time in the manifest, after AwaitReady. If
// members is not 0, the roll must be of that size. It returns the size of the roll.
func Open(ctx context.Context, id *node.Identity, members int) (int, error) {
	// A replica could keep an approval that was signed too early, and post it at any
	// later time. So none is sent until the board says that everything is ready.
	status, err := AwaitReady(ctx, id)
	if err != nil {
		return 0, err
	}
	roll := &election.Proposal{Members: []int{status.Members}} // An approval of version 1 names no roll.
	if id.Election.Rules().FixedRoll && status.Phase == election.Setup {
		if roll, err = id.Board.Proposal(ctx); err != nil {
			return 0, err
		}
	}
	if members != 0 && members != roll.Total() {
		return 0, fmt.Errorf("the roll has %d members, not the %d that you expect: ask the registrars why", roll.Total(), members)
	}
	if status.Phase > election.Setup {
		return roll.Total(), nil
	}
	if members == 0 && status.Disputed > 0 {
		return 0, fmt.Errorf("the registrars disagree on the class of %s, who are therefore not on the roll: have them added again, "+
			"and then approve with --members and the number that you expect", count.Plural(status.Disputed, "member"))
	}
	boxed := id.Election
	if boxed.IsMeeting() { // It has no box itself, and the hall is too late to learn that a class can never vote.
		if boxed, err = boxed.SampleRound(nil); err != nil {
			return 0, err
		}
	}
	if refusal := boxed.CheckBoxSizes(roll.Members); refusal != nil {
		return 0, fmt.Errorf("%w: add members, or make a new manifest that merges classes or gives them open_votes = true", refusal)
	}
	AwaitIssuers(ctx, id, status)
	_, err = id.Board.Submit(ctx, id.Sign(roll.Approve()))
	return roll.Total(), err
}

// CheckTimeLeft refuses to approve a poll that would close as soon as it had opened.
func CheckTimeLeft(s *boardapi.Status, now time.Time) error {
	if s.Phase != election.Setup || s.Deadline == 0 || now.Unix() < s.Deadline {
		return nil
	}
	return fmt.Errorf("the closing time, %s, has passed, so nobody could vote: first run 'hustings officer extend'", FormatTime(s.Deadline, time.Local))
}

// notReady returns nil only if the board waits for the officer alone. While it has a trouble of its own, it may name nobody.
func notReady(e *election.Election, s *boardapi.Status) error {
	approval := func(o election.Owed) bool { return o.Party.Role == election.Officer && s.Phase == election.Setup }
	switch missing := slices.DeleteFunc(slices.Clone(s.WaitingFor), approval); {
	case s.Phase >= election.Approved:
	case len(missing) > 0:
		return &NotReady{e, missing}
	case len(s.WaitingFor) == 0:
		return fmt.Errorf("the poll cannot open yet: %.300s", record.Printable(s.Waiting))
	}
	return nil
}

// Status returns what the most advanced replica says of the election.
func Status(ctx context.Context, id *node.Identity) (*boardapi.Status, error) {
	return boardapi.BestStatus(ctx, id.Peers(election.Board))
}

// Unhealthy returns an error for each node that a voter could not use from here.
func Unhealthy(ctx context.Context, id *node.Identity) []error {
	const maxAnswer, patience = 4 << 10, 5 * time.Second
	var nodes []election.Party
	for p := range id.Election.Parties() {
		if addressbook.ServesVoters(p.Role) {
			nodes = append(nodes, p)
		}
	}
	_, errs := parallel.Map(nodes, func(p election.Party) (answer []byte, err error) {
		address := id.Addresses().Nodes[p]
		transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: id.Guard().DialContext, DisableKeepAlives: true}
		client := &http.Client{Transport: transport, CheckRedirect: remote.NoRedirect}
		if answer, err = remote.Call(ctx, client, address.Public+"/healthz", nil, maxAnswer, patience); err != nil {
			err = fmt.Errorf("voters may not reach %s: %w", p, err)
		}
		return answer, err
	})
	return slices.DeleteFunc(errs, func(err error) bool { return err == nil })
}

// IsCertificateFault reports whether an error of Unhealthy is that of a node with a bad certificate, or with none.
func IsCertificateFault(err error) bool {
	_, isBad := errors.AsType[*tls.CertificateVerificationError](err)
	failure, isNetwork := errors.AsType[*net.OpError](err)
	return isBad || isNetwork && failure.Op == "remote error" // That is how a server's TLS alert comes.
}

// issuerPatience lets an issuer fetch the roll at 10 MB a second, which it may get while every other node fetches it too.
func issuerPatience(e *election.Election, members int) time.Duration {
	const perByte = 100 * time.Nanosecond
	return 30*time.Second + time.Duration(members*len(e.Registrars)*e.RollRowSize())*perByte
}

// AwaitIssuers gives the issuers a while to read the log as far as a status, so that a poll
// which opens at once does not keep its first voters waiting while they load the roll.
// It passes over an issuer that is down, since the poll can open without it.
func AwaitIssuers(ctx context.Context, id *node.Identity, status *boardapi.Status) {
	patience := issuerPatience(id.Election, status.Members)
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var asking sync.WaitGroup
	for i := range id.Election.Issuers {
		issuer := id.PublicPeer(election.Party{Role: election.Issuer, Index: i})
		asking.Go(func() {
			for try, behind := 0, true; behind && hedge.Pause(ctx, min(try, 2)) == nil; try++ {
				note, err := remote.Call(ctx, issuer.Client, issuer.URL+"/checkpoint", nil, record.MaxCheckpointSize, 2*time.Second)
				if err != nil {
					return
				}
				head, err := id.Board.Checkpoint(note)
				behind = err == nil && head.N < status.Signed
			}
		})
	}
	asking.Wait()
}

// AwaitPhase returns the election's phase, once a replica that has joined the others has reached one.
func AwaitPhase(ctx context.Context, id *node.Identity, phase election.Phase) (election.Phase, error) {
	for began := time.Now(); ; {
		if status, err := Status(ctx, id); err == nil && status.Joined && status.Phase >= phase {
			return status.Phase, nil
		}
		if !wait.Sleep(ctx, min(100*time.Millisecond+time.Since(began)/20, 10*time.Second)) {
			return 0, context.Cause(ctx)
		}
	}
}
