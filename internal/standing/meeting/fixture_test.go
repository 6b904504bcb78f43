package meeting_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"

	"hustings/audit"
	"hustings/internal/party/board"
	"hustings/internal/party/intake"
	"hustings/internal/party/issuer"
	"hustings/internal/party/mixer"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/standing/meeting"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/meetingapi"
	"hustings/internal/transport/remote"
	"hustings/voter"
)

const members = 60

// A hall is a meeting in session on real nodes.
type hall struct {
	*clustertest.Cluster
	t        *testing.T
	rolls    []election.Hash
	approval election.Entry
	rounds   int
}

// A round is one of its votes, as the chair has it.
type round struct {
	*node.Identity
	hall *hall
}

func newHall(t *testing.T, replicas, mixers int, classes ...election.ClassSpec) *hall {
	h := newEmptyHall(t, replicas, mixers, classes...)
	h.Submit(h.Sign(h.approval))
	return h
}

// newEmptyHall returns a meeting that lacks only the officer's approval.
func newEmptyHall(t *testing.T, replicas, mixers int, classes ...election.ClassSpec) *hall {
	h := &hall{t: t, Cluster: clustertest.New(t, electiontest.Config{
		Members: members, Registrars: 1, Replicas: replicas, Issuers: 3, Intakes: 1, Mixers: mixers, Classes: classes,
		Edit: func(m *election.Manifest) {
			m.Meeting, m.Contests, m.ClosesByHand, m.GraceSeconds = &election.MeetingTerms{Omission: true}, nil, false, 0
		},
	})}
	for p := range h.Network.Nodes {
		h.Network.Sign(p, h.Key(p.Role, p.Index).Signing())
	}
	for p := range h.Network.Nodes {
		h.start(p)
	}
	h.Submit(h.Sign(&election.Start{}))
	_, err := registrar.Publish(h.Ctx, h.Identity(election.Party{Role: election.Registrar}), 0, members, h.classOf)
	h.Check(err)
	for i := range h.Mixers {
		h.Check(mixer.ShowBackup(h.Ctx, h.Identity(party(election.Mixer, i))))
	}
	h.rolls = []election.Hash{h.Await(1, election.KindRoll)[0].(*election.Roll).Keys.Index}
	proposal, err := hedge.Retry(h.Ctx, func() (*election.Proposal, error) {
		p, err := h.Officer.Board.Proposal(h.Ctx)
		if err == nil && p.Total() < members {
			err = errors.New("the roll is not whole yet")
		}
		return p, err
	})
	h.Check(err)
	h.approval = proposal.Approve()
	return h
}

func party(role election.Role, index int) election.Party {
	return election.Party{Role: role, Index: index}
}

func (h *hall) classOf(slot int) int { return slot % len(h.Classes) }

func (h *hall) start(p election.Party) {
	h.StartNode(p, func(ctx context.Context, n *node.Node) error {
		_, n.DataDir = h.Folders(p)
		return meeting.Run(ctx, n, func(ctx context.Context, n *node.Node, options board.Options) error {
			switch p.Role {
			case election.Board:
				return board.Run(ctx, n, options)
			case election.Issuer:
				return issuer.Run(ctx, n)
			case election.Intake:
				return intake.Run(ctx, n)
			}
			return mixer.Run(ctx, n)
		}, func(_ context.Context, _ *node.Node, _ *election.Election, _ string, export func() error) error {
			return export()
		})
	})
}

func (h *hall) restart(p election.Party) {
	h.StopNode(p)
	h.start(p)
}

func (h *hall) wipe(p election.Party) {
	h.StopNode(p)
	_, data := h.Folders(p)
	h.Check(os.RemoveAll(data))
	h.start(p)
}

func motion(title string, classes ...string) []election.Contest {
	return []election.Contest{{ID: "motion", Rule: count.Motion, Title: title, Classes: classes}}
}

// notice signs one with any number, and posts nothing.
func (h *hall) notice(number int, contests []election.Contest, omitted ...string) ([]byte, *election.Election) {
	h.t.Helper()
	notice, e, err := h.Election.NewNotice(number, election.Agenda{Rolls: h.rolls, Omitted: omitted, Contests: contests}, h.Officer.Key.Signing())
	h.Check(err)
	return h.Sign(notice), e
}

func (h *hall) prepare(contests []election.Contest, omitted ...string) round {
	h.t.Helper()
	h.rounds++
	notice, e := h.notice(h.rounds, contests, omitted...)
	h.Submit(notice)
	id, err := h.Officer.InRound(e)
	h.Check(err)
	return round{id, h}
}

func (r round) post(entry election.Entry) {
	r.hall.t.Helper()
	_, err := r.Board.Post(r.hall.Ctx, r.Sign(entry))
	r.hall.Check(err)
}

// put opens the round, and returns once an issuer's news shows that.
func (r round) put() round {
	r.hall.t.Helper()
	r.post(r.hall.approval) // With one registrar, the rolls have one order.
	r.awaitNews(meetingapi.Open)
	return r
}

func (h *hall) issuer() remote.Peer {
	return remote.Peer{URL: h.Network.Nodes[party(election.Issuer, 0)].Public, Client: http.DefaultClient}
}

func (r round) awaitNews(want meetingapi.State) meetingapi.Round {
	r.hall.t.Helper()
	serial := -1
	word, err := hedge.Retry(r.hall.Ctx, func() (meetingapi.Round, error) {
		news, err := meetingapi.Next(r.hall.Ctx, r.hall.issuer(), 0, serial)
		serial = news.Serial
		for _, word := range news.Rounds {
			if state, err := word.State(r.Election); word.Number == r.Election.Round.Number && state == want {
				return word, err
			}
		}
		return meetingapi.Round{}, errors.Join(fmt.Errorf("the round is not in the state %d", want), err)
	})
	r.hall.Check(err)
	return word
}

func (r round) client(slot int) *voter.Client {
	r.hall.t.Helper()
	e, err := voter.LoadElection(r.Election.Bytes, true)
	r.hall.Check(err)
	client, err := hedge.Retry(r.hall.Ctx, func() (*voter.Client, error) {
		return voter.Connect(r.hall.Ctx, voter.Config{Election: e, Network: r.Network.Public(), Class: r.hall.classOf(slot)})
	})
	r.hall.Check(err)
	return client
}

func (h *hall) code(slot, version int) election.Code {
	codes, err := registrar.NewCodes(h.Election, h.Key(election.Registrar, 0))
	h.Check(err)
	code := codes.Code(slot, version)
	code.Class = h.classOf(slot)
	return code
}

// ballot claims under a code, and returns the ballot with one mark, which it does not cast.
func (r round) ballot(code election.Code, mark int) (*voter.Ballot, error) {
	client := r.client(code.Slot)
	claim, err := client.NewClaim(r.hall.Ctx, voter.NewSecret(), []voter.Code{code})
	if err != nil {
		return nil, err
	}
	credential, err := client.Obtain(r.hall.Ctx, claim, voter.AnyNode)
	if err != nil {
		return nil, err
	}
	encryption, err := client.Encrypt(voter.Marks{{mark}})
	if err != nil {
		return nil, err
	}
	return client.Seal(credential, encryption), nil
}

func (r round) vote(code election.Code, mark int) *voter.Receipt {
	r.hall.t.Helper()
	ballot, err := r.ballot(code, mark)
	r.hall.Check(err)
	receipt, err := r.client(code.Slot).Cast(r.hall.Ctx, ballot, voter.AnyNode)
	r.hall.Check(err)
	return receipt
}

// end returns the kind of the entry that ends the round.
func (r round) end() election.Kind {
	r.hall.t.Helper()
	last, err := r.Board.AwaitEnd(r.hall.Ctx)
	r.hall.Check(err)
	return election.Kind(last.Entry[0])
}

func (h *hall) adjourn() { h.Submit(h.Sign(&election.Adjourn{Rounds: h.rounds})) }

func (h *hall) verify(location string, seen ...[]byte) (*audit.Report, error) {
	return audit.Verify(h.Ctx, location, audit.Options{Election: h.ID.String(), AllowInsecure: true, EveryLink: true, Seen: seen})
}
