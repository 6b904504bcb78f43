package registrar_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"hustings/internal/party/board/reading"
	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/boardapi"
)

func TestAnAmendmentTellsOfAMemberWhoseClassIsDisputed(t *testing.T) {
	t.Parallel()
	disputeLateMember(t, "")
}

func TestARegistrarsListNamesAMemberWhoseClassIsDisputed(t *testing.T) {
	t.Parallel()
	p := disputeLateMember(t, "also,Other Person,a\n")
	p.Amend()
	byID := map[string]registrar.Standing{}
	for _, s := range p.first.listed(anyState) {
		byID[s.ID] = s
	}
	if late, other := byID["late"], byID["also"]; late.State == other.State && late.Reason == other.Reason {
		t.Errorf("a member who cannot vote is listed as any other member is: %+v", late)
	} else if late.State != registrar.Struck || other.State != registrar.Waiting {
		t.Errorf("got %+v and %+v", late, other)
	}
	// A new folder reads the board afresh, now that the slot has joined the roll.
	check(os.Remove(filepath.Join(p.second.dir, "board")))
	p.second.reopen()
	if status := must(p.second.Status(t.Context())); status.Disputed != 1 {
		t.Errorf("got %+v", status)
	}
}

// With nobody else to add, the officer has nothing to amend, and the slot never joins the roll.
func TestAMemberWhoseClassIsDisputedCanBeAddedAgain(t *testing.T) {
	t.Parallel()
	p := disputeLateMember(t, "")
	var slots []byte
	for _, o := range []*office{p.first, p.second} {
		wantText(t, must(o.History(t.Context(), "late")).Do, "different classes")
		must(o.Import(listOf("id,name,class\n"+p.rows+"late,Late Comer,a\n"), confirmed(slots)))
		check(o.Publish(t.Context()))
		slots = p.first.slotFile()
	}
	if must(p.first.Order().Digest()) != must(p.second.Order().Digest()) {
		t.Error("the registrars can never agree on a later list in 'hustings join'")
	}
	p.Amend()
	if status := must(p.first.Status(t.Context())); status.Disputed != 0 || status.Members[registrar.Waiting] != 40 {
		t.Errorf("got %+v", status)
	}
}

// disputeLateMember has two registrars publish a late member in different classes, beside other late rows, and checks what the officer is told.
func disputeLateMember(t *testing.T, others string) *poll {
	p := &poll{t: t, Poll: votertest.StartWithoutRoll(t, election.TestSmall, func(m *election.Manifest) {
		m.ClassList = []election.ClassSpec{{ID: "a", Title: "A", Weight: 1}, {ID: "b", Title: "B", Weight: 1}}
	})}
	p.first, p.second = newOffice(t, p.Registrar(0)), newOffice(t, p.Registrar(1))
	const heading = "id,name,class\n"
	load := func(rows string) {
		must(p.first.Import(listOf(heading+rows), importing.ImportOptions{}))
		must(p.second.Import(listOf(heading+rows), importing.ImportOptions{Slots: p.first.WriteSlots}))
	}
	publish := func() {
		check(errors.Join(p.first.PublishAgreed(t.Context()), p.second.PublishAgreed(t.Context())))
	}
	effect := func() string {
		return must(officer.Amendment(t.Context(), p.Cluster().Officer)).Effect
	}
	rows := ""
	for i := range 40 {
		rows += fmt.Sprintf("%d,Member %[1]d,%c\n", i+1, "ab"[i%2])
	}
	load(rows)
	publish()
	must(p.first.Strike(t.Context(), []string{"1"}))
	p.Open()
	if said := effect(); strings.Contains(said, "disagree") {
		t.Error(said)
	}
	_, p.rows, _ = strings.Cut(rows+others, "\n")
	load(p.rows + "late,Late Comer,a\n")
	must(p.first.Import(listOf(heading+p.rows+"late,Late Comer,b\n"), importing.ImportOptions{}))
	publish()
	p.Cluster().Await(4, election.KindRoll)
	wantText(t, effect(), "disagree on the class of 1 member,")
	return p
}

func TestARegistrarWaitsForReplicasThatHaveYetToJoin(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, electiontest.Config{Replicas: 1})
	c.Post(&election.Start{})
	files := c.Files()
	var asked atomic.Int32
	c.StartNode(election.Party{Role: election.Board}, func(ctx context.Context, n *node.Node) error {
		n.Private.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) <= 6 {
				boardapi.WriteProblem(w, reading.ErrNotJoined)
			} else {
				files.ServeHTTP(w, r)
			}
		})
		return n.Serve(ctx)
	})
	o := newOffice(t, c.Identity(election.Party{Role: election.Registrar}))
	must(o.Import(list(numbered(0, 2)), importing.ImportOptions{}))
	if _, err := o.Published(c.Ctx); err != nil {
		t.Error(err)
	}
}
