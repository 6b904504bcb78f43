package addressbook_test

import (
	"strings"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
)

// moving is an election's first address book, and one in which an issuer has moved.
func moving(t testing.TB) (p *electiontest.Poll, issuer election.Party, first, moved *addressbook.Network) {
	p = electiontest.New(t, electiontest.Config{})
	issuer = election.Party{Role: election.Issuer, Index: 1}
	first = &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{}}
	for role, url := range map[election.Role]string{election.Board: "https://board.example", election.Issuer: "https://old.example"} {
		for i := range p.Cards(role) {
			first.Nodes[election.Party{Role: role, Index: i}] = addressbook.Address{Public: url}.Signed(role, p.Key(role, i).Signing())
		}
	}
	first.Nodes[election.Party{Role: election.Intake}] = addressbook.Address{Public: p.IntakeAddresses[0]}.Signed(election.Intake, p.Key(election.Intake, 0).Signing())
	moved, err := first.Move(p.Election, issuer, p.Key(election.Issuer, 1).Signing(), addressbook.Address{Public: "https://new.example/"}, time.Unix(2000, 0))
	if err != nil {
		t.Fatal(err)
	}
	return p, issuer, first, moved
}

func TestOnlyAPartysOwnLatestMoveIsFollowed(t *testing.T) {
	p, issuer, first, moved := moving(t)
	key := p.Key(election.Issuer, 1).Signing()
	sent, err := addressbook.ParseNetwork(moved.Moves().Bytes())
	if now := first.Follow(p.Election, sent); err != nil || now.Nodes[issuer].Public != "https://new.example" || now.Verify(p.Election) != nil || first.Nodes[issuer].Moved != 0 {
		t.Fatalf("after a move the book is %s (%v)", now.Bytes(), err)
	}
	if public := string(moved.Public().Bytes()); strings.Contains(public, "move") || !strings.Contains(public, `"version": 1`) {
		t.Errorf("voters' pages of earlier releases get %s", public)
	}
	// The party's clock has been put back since.
	back, err := moved.Move(p.Election, issuer, key, addressbook.Address{Public: "https://old.example"}, time.Unix(1000, 0))
	if err != nil || moved.Follow(p.Election, back).Nodes[issuer].Public != "https://old.example" || back.Follow(p.Election, moved) != back {
		t.Errorf("a second move does not replace the first: %v", err)
	}

	other := electiontest.New(t, electiontest.Config{}).Election
	other.Issuers = p.Issuers
	if first.Follow(other, moved) != first {
		t.Error("a move in one election counts in another")
	}
	for name, spoil := range map[string]func(*addressbook.Address){
		"another URL": func(a *addressbook.Address) {
			a.Public, a.Signature = "https://old.example", first.Nodes[issuer].Signature
		},
		"a later number":          func(a *addressbook.Address) { a.Moved++ },
		"no signature on its URL": func(a *addressbook.Address) { a.Signature = "" },
		"capitals":                func(a *addressbook.Address) { a.Signature = strings.ToUpper(a.Signature) },
	} {
		forged := moved.Moves()
		a := forged.Nodes[issuer]
		spoil(&a)
		forged.Nodes[issuer] = a
		if first.Follow(p.Election, forged) != first {
			t.Errorf("a move with %s was followed", name)
		}
	}
	for _, to := range []addressbook.Address{
		{Public: "http://new.example"}, {Public: "https://new.example/x?"}, {Public: "https://" + strings.Repeat("a", 400)}, {Public: "https://bücher.example"}, {Peer: "new.example:1"},
		{Public: p.IntakeAddresses[0] + ":8443"},
	} {
		if signed, err := first.Move(p.Election, issuer, key, to, time.Now()); err == nil || first.Follow(p.Election, signed) != first {
			t.Errorf("a move to %.60v was accepted", to)
		}
	}
}

func TestAnIntakeNodeMovesOnlyInAnOlderElection(t *testing.T) {
	for version, moves := range map[int]bool{3: true, 4: false} {
		p, intake := electiontest.New(t, electiontest.Config{Version: version}), election.Party{Role: election.Intake}
		first := &addressbook.Network{Nodes: map[election.Party]addressbook.Address{intake: {Public: "https://intake0.example"}}}
		signed, err := first.Move(p.Election, intake, p.Key(election.Intake, 0).Signing(), addressbook.Address{Public: "https://intake0.example/tag"}, time.Now())
		if followed := first.Follow(p.Election, signed) != first; followed != moves || (err == nil) != moves {
			t.Errorf("version %d: the move gave %v, and was followed: %v", version, err, followed)
		}
	}
}

// FuzzMoves shows that no message makes a book that voters' devices would refuse.
func FuzzMoves(f *testing.F) {
	p, issuer, first, moved := moving(f)
	f.Add(moved.Moves().Bytes())
	f.Add(must(first.TakeOver(p.Election, issuer, p.Key(election.Issuer, 1).Signing(), addressbook.Address{}, time.Unix(2000, 0))).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if sent, err := addressbook.ParseNetwork(data); err == nil {
			if served, err := addressbook.ParseNetwork(first.Follow(p.Election, sent).Public().Bytes()); err != nil || served.Verify(p.Election) != nil {
				t.Fatalf("voters get a bad book after %s", data)
			}
		}
	})
}

// A lost machine may boot with the third release, and must still be able to read that it has been replaced.
func TestMovesAreSentInTheVersionThatTheThirdReleaseReads(t *testing.T) {
	p, issuer, first, _ := moving(t)
	after := must(first.TakeOver(p.Election, issuer, p.Key(election.Issuer, 1).Signing(), addressbook.Address{}, time.Unix(3000, 0)))
	if sent := string(after.Moves().Bytes()); strings.Contains(sent, "kept") || !strings.Contains(sent, `"version": 2`) {
		t.Errorf("other nodes are sent %s", sent)
	}
	if stored := string(after.Bytes()); !strings.Contains(stored, `"kept": true`) || !strings.Contains(stored, `"version": 3`) {
		t.Errorf("the node stores %s", stored)
	}
}

func TestOnlyTheFirstURLCountsAsApprovedAfterAMove(t *testing.T) {
	p, issuer, first, moved := moving(t)
	for before, unapproved := range map[*addressbook.Network]bool{first: false, moved: true} {
		after, err := before.TakeOver(p.Election, issuer, p.Key(election.Issuer, 1).Signing(), addressbook.Address{}, time.Unix(3000, 0))
		if err != nil {
			t.Fatal(err)
		}
		sent := after.Nodes[issuer]
		sent.Kept = true // Anyone may say so.
		after.Nodes[issuer] = sent
		stored, err := addressbook.ParseNetwork(before.Follow(p.Election, after).Bytes())
		if err != nil {
			t.Fatal(err)
		}
		if got := stored.Nodes[issuer]; got.Moved != sent.Moved || got.Public != before.Nodes[issuer].Public || got.Unapproved() != unapproved {
			t.Errorf("%+v became %+v", before.Nodes[issuer], got)
		}
	}
}

// onAPrivateNetwork returns a book whose replicas have public URLs on the internet, and private peer addresses.
func onAPrivateNetwork(t *testing.T) (*electiontest.Poll, *addressbook.Network) {
	p, _, book, _ := moving(t)
	for i := range p.Replicas {
		replica := election.Party{Role: election.Board, Index: i}
		a := book.Nodes[replica]
		a.Peer = "10.0.0.1:7443"
		book.Nodes[replica] = a
	}
	return p, book
}

func TestAMoveToLoopbackIsRefused(t *testing.T) {
	p, first := onAPrivateNetwork(t)
	for to, allowed := range map[addressbook.Address]bool{
		{Public: "https://127.0.0.1:8443"}: false, {Public: "https://LocalHost."}: false, {Public: "https://127.1"}: false,
		{Public: "https://0x7f000001"}: false, {Public: "https://[::ffff:10.0.0.2]"}: false, {Public: "https://10.0.0.2"}: false,
		{Peer: "127.0.0.1:7443"}: false, {Peer: "[::1]:7443"}: false, {Peer: ":7443"}: false, {Peer: "0.0.0.0:7443"}: false,
		{Peer: "10.0.0.2:7443"}: true, {Peer: "new.example:7443"}: true, {Public: "https://203.0.113.7"}: true,
	} {
		moved, err := first.Move(p.Election, election.Party{Role: election.Board}, p.Key(election.Board, 0).Signing(), to, time.Unix(2000, 0))
		if followed := first.Follow(p.Election, moved) != first; followed != allowed || (err == nil) != allowed {
			t.Errorf("a move to %s%s gave %v, and is followed: %v", to.Public, to.Peer, err, followed)
		}
	}
}

func TestOnlyAPeersNewNameIsDoubted(t *testing.T) {
	p, book := onAPrivateNetwork(t)
	replica := election.Party{Role: election.Board}
	for _, step := range []addressbook.Address{{}, {Peer: "new.example:1", PeerRenamed: true}, {PeerRenamed: true}, {Peer: "10.0.0.2:1"}} {
		sent := must(book.TakeOver(p.Election, replica, p.Key(election.Board, 0).Signing(), step, time.Unix(2000, 0))).Moves()
		book = must(addressbook.ParseNetwork(book.Follow(p.Election, sent).Bytes()))
		if book.Nodes[replica].PeerRenamed != step.PeerRenamed || sent.Nodes[replica].PeerRenamed {
			t.Errorf("after a move to %q, the book has %+v", step.Peer, book.Nodes[replica])
		}
	}
}

func TestAReplicaCannotMoveToAnIssuersURL(t *testing.T) {
	p, issuer, _, moved := moving(t)
	to := addressbook.Address{Public: moved.Nodes[issuer].Public}
	if _, err := moved.Move(p.Election, election.Party{Role: election.Board}, p.Key(election.Board, 0).Signing(), to, time.Now()); err == nil {
		t.Error("it has moved there")
	}
}

func TestADefaultPortMakesNoOtherURL(t *testing.T) {
	board, issuer := election.Party{Role: election.Board}, election.Party{Role: election.Issuer}
	for urls, isShared := range map[[2]string]bool{
		{"https://a.example", "https://a.example:443"}:   true,
		{"http://a.example:80/x", "http://a.example/x"}:  true,
		{"https://a.example", "https://a.example:4430"}:  false,
		{"https://a.example", "https://a.example:80"}:    false,
		{"https://a.example", "https://a.example:443/x"}: false,
	} {
		network := addressbook.Network{Nodes: map[election.Party]addressbook.Address{board: {Public: urls[0]}, issuer: {Public: urls[1]}}}
		if err := network.CheckUnshared(board); isShared != (err != nil) {
			t.Errorf("%q give %v", urls, err)
		}
	}
}
