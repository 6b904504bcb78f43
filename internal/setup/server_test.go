package setup

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got the error %v, want one with %q", err, words)
	}
}

const electionFile = `version = 2
title = "Quay election"
opens = "2020-01-01 09:00 UTC"
closes = "2090-01-01 09:00 UTC"
group = [{name = "North", roles = ["registrar", "board", "issuer", "intake", "mixer"]}, {name = "South", roles = ["registrar"]}]
contest = [{id = "way", rule = "motion", title = "Which way", text = "That we go north."}]
`

// The parties of electionFile, in the manifest's order.
const registrar1, registrar2, replica, mixer = 0, 1, 2, 5

// desk is a running server, and the parties that it has invited. No node ever runs at their addresses.
type desk struct {
	testing.TB
	*Server
	draft   *officer.Draft
	parties []party
}

type party struct {
	*Client
	key  *partykey.Key
	card officer.Card
}

func newDesk(t testing.TB) *desk {
	file := filepath.Join(t.TempDir(), "election.toml")
	check(t, os.WriteFile(file, []byte(electionFile), 0o600))
	d := &desk{TB: t, Server: must(OpenServer(t.TempDir(), partykey.Generate("Officer"), nil)), draft: must(officer.ReadDraft(file))}
	listener, served := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
	must(d.Invite(d.draft.Groups, listener.Addr().String()))
	for _, g := range d.guests {
		d.parties = append(d.parties, newParty(Invitation{g.Party.Role, listener.Addr().String(), pinOf(d.key.Card().SigningKey), g.Secret}, g.Name))
	}
	go func() { served <- d.Serve(t.Context(), listener) }()
	t.Cleanup(func() { check(t, errors.Join(<-served, d.Close())) })
	return d
}

func newParty(v Invitation, name string) party {
	key, address := partykey.Generate(name), addressbook.Address{}
	if addressbook.ServesVoters(v.Role) {
		address.Public = fmt.Sprintf("https://%s.invalid", v.Role)
	}
	if node.HasData(v.Role) {
		address.Peer = fmt.Sprintf("%s.invalid:7443", v.Role)
	}
	return party{must(NewClient(v, key)), key, officer.NewCard(key, v.Role, address)}
}

func (d *desk) handInAll() []officer.Card {
	for _, p := range d.parties {
		check(d, p.HandIn(d.Context(), p.card))
	}
	return must(d.Cards())
}

func (d *desk) seal(cards []officer.Card) (*election.Election, *addressbook.Network) {
	e, network, err := d.draft.Seal(cards, election.Hash{}, time.Now())
	check(d, err)
	return e, network
}

// fix makes the manifest, and returns each party in it.
func (d *desk) fix() (ids []*node.Identity) {
	cards := d.handInAll()
	e, network := d.seal(cards)
	must(d.Fix(cards, func() (*node.Identity, error) { return identity.New(e, network, d.key, election.Officer) }))
	for _, p := range d.parties {
		ids = append(ids, must(identity.New(e, network, p.key, p.card.Role)))
	}
	return ids
}

// ask makes one request, and does not wait if it is refused.
func (p party) ask(ctx context.Context, path string, body []byte) error {
	_, err := remote.Call(ctx, &http.Client{Transport: p.Client}, "https://"+p.invitation.Address+path, body, 1<<20, time.Minute)
	return err
}

func TestALaterManifestHasTheAddressToWhichAPartyMoved(t *testing.T) {
	d := newDesk(t)
	ids, p := d.fix(), d.parties[mixer]
	moved := officer.NewCard(p.key, election.Mixer, addressbook.Address{Peer: "moved.invalid:7443"})
	wantError(t, p.HandIn(t.Context(), moved), "give the same addresses as before")
	check(t, p.Confirmed(t.Context(), ids[mixer].Election.ID))
	check(t, p.HandIn(t.Context(), moved))
	if _, network := d.seal(must(d.Cards())); network.Nodes[ids[mixer].Self] != moved.Address {
		t.Errorf("the next address book has %+v", network.Nodes[ids[mixer].Self])
	}
	_, _, err := p.Election(t.Context(), p.card)
	check(t, err)
}

func TestASecondKeyIsRefusedAndShows(t *testing.T) {
	d := newDesk(t)
	cards, owner := d.handInAll(), d.parties[mixer]
	check(t, owner.HandIn(t.Context(), owner.card))
	check(t, CheckReuse(d.dir))

	// The owner's folder of an earlier election asks only this, and must not stop the set-up.
	wantError(t, newParty(owner.invitation, "North").ask(t.Context(), "/manifest", nil), "HAS BEEN USED")
	check(t, CheckReuse(d.dir))

	thief := newParty(owner.invitation, "North")
	wantError(t, thief.HandIn(t.Context(), owner.card), "not that of the key which sent it")
	wantError(t, thief.HandIn(t.Context(), thief.card), "HAS BEEN USED")
	wantError(t, thief.ask(t.Context(), "/manifest", nil), "HAS BEEN USED")
	wantError(t, CheckReuse(d.dir), fmt.Sprintf("mixer:1 (North) was used by two keys; the one that got in begins %.16s", election.Hash(owner.card.SigningKey)))
	_, err := d.Fix(cards, nil)
	wantError(t, err, "two keys")
	if list := d.Checklist(t.Context()).String(); strings.Count(list, "INVITATION USED TWICE") != 1 {
		t.Errorf("the checklist is:\n%s", list)
	}
}

func TestARestoredOfficerStillSeesASecondKey(t *testing.T) {
	d := newDesk(t)
	d.fix()
	t.Chdir(t.TempDir())
	check(t, RestoreOfficer(d.fixed))
	restored, listener := must(OpenServer(Folder, d.key, d.fixed)), must(net.Listen("tcp", "127.0.0.1:0"))
	served := make(chan error)
	go func() { served <- restored.Serve(t.Context(), listener) }()
	t.Cleanup(func() { check(t, errors.Join(<-served, restored.Close())) })
	invitation := d.parties[mixer].invitation
	invitation.Address = listener.Addr().String()
	madeUp := invitation
	madeUp.Secret[0]++
	wantError(t, newParty(madeUp, "North").ask(t.Context(), "/manifest", nil), "never made it")
	check(t, CheckReuse(Folder))
	second := newParty(invitation, "North")
	wantError(t, second.HandIn(t.Context(), second.card), "HAS BEEN USED")
	wantError(t, CheckReuse(Folder), "mixer:1 (North) was used by two keys")
}

func TestAnInvitationAdmitsOnlyItsOwnParty(t *testing.T) {
	d := newDesk(t)
	p, ctx := d.parties[mixer], t.Context()
	for _, secret := range []Secret{{}, {1}} {
		v := p.invitation
		v.Secret = secret
		_, err := newParty(v, "North").Name(ctx)
		wantError(t, err, "never made it")
	}
	wantError(t, p.HandIn(ctx, officer.NewCard(p.key, election.Custodian, addressbook.Address{})), "the invitation is for the mixer")
	renamed := newParty(p.invitation, "South")
	wantError(t, renamed.HandIn(ctx, renamed.card), `the mixer of "North"`)
	wantError(t, p.ask(ctx, "/manifest", nil), "no card was handed in")

	check(t, p.HandIn(ctx, p.card))
	twice := must(NewClient(d.parties[registrar1].invitation, p.key))
	wantError(t, twice.HandIn(ctx, officer.NewCard(p.key, election.Registrar, addressbook.Address{})), "has joined as mixer:1")
}

func TestNoManifestIsMadeFromACardThatHasSinceChanged(t *testing.T) {
	d := newDesk(t)
	previewed, p := d.handInAll(), d.parties[mixer]
	check(t, p.HandIn(t.Context(), officer.NewCard(p.key, election.Mixer, addressbook.Address{Peer: "moved.invalid:7443"})))
	if _, err := d.Fix(previewed, nil); !errors.Is(err, ErrWaiting) {
		t.Errorf("got %v", err)
	}
}

func TestAChangeOfGroupsKeepsTheOthersInvitations(t *testing.T) {
	d := newDesk(t)
	d.handInAll()
	after := invite(d.guests, []officer.Group{{Name: "West", Roles: []election.Role{election.Mixer}}, d.draft.Groups[0]})
	west, north := after[len(after)-2], after[len(after)-1]
	if len(after) != 6 || west.Card != "" || north.Party.Index != 1 || north.Secret != d.guests[mixer].Secret || north.Card != d.guests[mixer].Card {
		t.Errorf("the guests are %+v", after)
	}
}

func TestRequestsAreLimitedInSizeAndRate(t *testing.T) {
	d := newDesk(t)
	d.fix()
	ctx, owner := t.Context(), d.parties[registrar1]
	wantError(t, owner.ask(ctx, "/card", make([]byte, officer.MaxCardSize+1)), "a card has at most")

	huge := httptest.NewRequest(http.MethodPost, "/", nil)
	huge.SetPathValue("to", "registrar:2")
	for _, huge.ContentLength = range []int64{-1, importing.MaxSlotsSize(&d.fixed.Election.Manifest) + 1} {
		wantError(t, d.takeSlots(httptest.NewRecorder(), huge, guest{Party: firstRegistrar}, d.fixed), "must state its length")
	}

	// With no refill, the test does not depend on its pace.
	thief := newParty(owner.invitation, "North")
	check(t, thief.ask(ctx, "/name", nil))
	d.mu.Lock()
	d.limits[sender{secret: owner.invitation.Secret}].SetLimit(1e-9)
	d.mu.Unlock()
	for range requestBurst {
		_ = thief.ask(ctx, "/name", nil) // The last few may be refused already.
	}
	wantError(t, thief.ask(ctx, "/name", nil), "requests a second")
	check(t, owner.ask(ctx, "/name", nil))
}

// FuzzRequests shows that, once there is a manifest, no request changes a card or gets the manifest for another key.
func FuzzRequests(f *testing.F) {
	d := newDesk(f)
	owner := d.parties[registrar1]
	d.fix()
	for _, path := range []string{"/name", "/card", "/manifest", "/network", "/confirmed/00", "/slots", "/slots/registrar:2", "/slots-taken/00"} {
		f.Add(path, "", owner.card.Bytes(), true, true)
		f.Add(path, "9", []byte{}, false, false)
	}
	routes, invited := d.routes(), slices.Clone(d.guests)
	f.Fuzz(func(t *testing.T, path, clock string, body []byte, post, own bool) {
		clear(d.limits)
		method, key := map[bool]string{true: http.MethodPost, false: http.MethodGet}[post], map[bool]*partykey.Key{true: owner.key, false: d.key}[own]
		request, answer := httptest.NewRequest(method, "/", bytes.NewReader(body)), unhurried{httptest.NewRecorder()}
		request.URL.Path, request.TLS = path, &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{PublicKey: key.Signing().Public()}}}
		request.Header.Set("Authorization", "Bearer "+string(must(owner.invitation.Secret.MarshalText())))
		request.Header.Set(node.ClockHeader, clock)
		routes.ServeHTTP(answer, request)
		if !own && answer.Code == http.StatusOK && answer.Body.String() != "North" {
			t.Fatalf("another key got %.100q", answer.Body)
		}
		if !slices.EqualFunc(d.guests, invited, func(a, b guest) bool { return a.Card == b.Card }) {
			t.Fatal("a card has changed")
		}
	})
}

type unhurried struct{ *httptest.ResponseRecorder }

func (unhurried) SetReadDeadline(time.Time) error  { return nil }
func (unhurried) SetWriteDeadline(time.Time) error { return nil }

// pretend returns p with a server that has a key and gives fixed answers, and counts the requests that reach it.
func pretend(t *testing.T, p party, key *partykey.Key, answers map[string][]byte) (party, chan string) {
	asked := make(chan string, 10)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- r.URL.Path
		_, _ = w.Write(answers[r.URL.Path])
	}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{must(identity.KeyCertificate(key, ""))}}
	server.StartTLS()
	t.Cleanup(server.Close)
	v := p.invitation
	v.Address = server.Listener.Addr().String()
	return party{must(NewClient(v, p.key)), p.key, p.card}, asked
}

func TestAServerWithAnotherKeyNeverSeesTheSecret(t *testing.T) {
	p, asked := pretend(t, newDesk(t).parties[mixer], partykey.Generate("Officer"), nil)
	if err := p.HandIn(t.Context(), p.card); !errors.Is(err, ErrImpostor) || len(asked) > 0 {
		t.Errorf("got %v, after %d requests", err, len(asked))
	}
}

func TestADishonestServerGetsNoManifestAccepted(t *testing.T) {
	d := newDesk(t)
	honest, victim := d.handInAll(), d.parties[mixer]
	offer := func(e *election.Election, network *addressbook.Network) error {
		p, _ := pretend(t, victim, d.key, map[string][]byte{"/manifest": e.Bytes, "/network": network.Bytes()})
		_, _, err := p.Election(t.Context(), p.card)
		return err
	}
	check(t, offer(d.seal(honest)))

	const officers, replicas, mixers = 0, replica + 1, mixer + 1
	for want, cheats := range map[string][]func(cards []officer.Card){
		"does not hold this party's card": {
			func(c []officer.Card) { c[mixers] = newParty(victim.invitation, "North").card },
			func(c []officer.Card) { c[mixers].BoxKey = partykey.Generate("").Card().BoxKey },
			func(c []officer.Card) { c[mixers].Card, c[1].Card = c[1].Card, c[mixers].Card },
		},
		"names another officer":                {func(c []officer.Card) { c[officers].Card = partykey.Generate("Officer").Card() }},
		"does not hold this party's addresses": {func(c []officer.Card) { c[mixers].Address.Peer = "elsewhere.invalid:7443" }},
		"board:1":                              {func(c []officer.Card) { c[replicas].Address.Public = "https://elsewhere.invalid" }},
	} {
		for _, cheat := range cheats {
			cards := slices.Clone(honest)
			cheat(cards)
			wantError(t, offer(d.seal(cards)), want)
		}
	}
	d.draft.Manifest.Suite = election.TestSmall
	wantError(t, offer(d.seal(honest)), election.TestSmall)

	p, _ := pretend(t, victim, d.key, map[string][]byte{"/name": []byte("North\x1b[2J")})
	_, err := p.Name(t.Context())
	wantError(t, err, "the invitation's name")
}

func TestTheServerCanNeitherReadNorForgeASlotFile(t *testing.T) {
	d := newDesk(t)
	ids, ctx, slots := d.fix(), t.Context(), bytes.Repeat([]byte("member-000417\n"), 100_000)
	first, second := d.parties[registrar1], d.parties[registrar2]
	wantError(t, second.ask(ctx, "/slots", nil), "has yet to send")
	wantError(t, second.ask(ctx, "/slots/registrar:2", slots[:99]), "only the first registrar")
	wantError(t, first.ask(ctx, "/slots/mixer:1", slots[:99]), "only to another registrar")
	check(t, first.SendSlots(ctx, ids[registrar1], importing.SlotsIn(slots)))
	wantError(t, d.parties[mixer].ask(ctx, "/slots", nil), "has yet to send")

	path := d.slotsPath(d.fixed, ids[registrar2].Self)
	sealed := must(os.ReadFile(path))
	const piece = pieceSize + identity.ChannelOverhead
	seal := func(channel identity.Channel) []byte {
		var file bytes.Buffer
		check(t, SealSlots(&file, channel, importing.SlotsIn(slots)))
		return file.Bytes()
	}
	another := seal(must(ids[registrar1].Channel(ids[registrar2].Self)))
	if _, err := must(d.fixed.Channel(firstRegistrar)).Open(sealed[:piece], nil); err == nil || bytes.Contains(sealed, []byte("member")) {
		t.Error("the officer can read the slot file")
	}
	for _, forged := range [][]byte{
		nil, sealed[:len(sealed)-1], slots,
		sealed[:piece], sealed[piece:], slices.Concat(sealed[:piece], sealed), slices.Concat(sealed[:piece], another[piece:]),
		seal(must(d.fixed.Channel(ids[registrar2].Self))),
		seal(must(ids[registrar2].Channel(firstRegistrar))),
	} {
		check(t, os.WriteFile(path, forged, 0o600))
		wantError(t, second.ReceiveSlots(ctx, ids[registrar2], nil), "is not one that registrar:1 sealed")
	}

	// The file stays until it has been imported, and one that has replaced it meanwhile stays too.
	check(t, os.WriteFile(path, sealed, 0o600))
	wantError(t, second.ReceiveSlots(ctx, ids[registrar2], func(importing.SlotFile, int) error { return errors.New("refused") }), "refused")
	var got [][]byte
	for _, then := range []func() error{func() error { return first.SendSlots(ctx, ids[registrar1], importing.SlotsIn([]byte("later"))) }, func() error { return nil }} {
		check(t, second.ReceiveSlots(ctx, ids[registrar2], func(file importing.SlotFile, _ int) error {
			var data bytes.Buffer
			check(t, file(&data))
			got = append(got, data.Bytes())
			return then()
		}))
	}
	if _, err := os.Stat(path); err == nil || !bytes.Equal(got[0], slots) || string(got[1]) != "later" {
		t.Errorf("the files were %.20q, and looking for the last gives %v", got, err)
	}
}

func TestACardCannotChangeOnceThereIsAManifest(t *testing.T) {
	d := newDesk(t)
	d.fix()
	p, before := d.parties[mixer], must(d.Cards())
	wantError(t, p.HandIn(t.Context(), officer.NewCard(p.key, election.Mixer, addressbook.Address{Peer: "moved.invalid:7443"})), "the manifest has been made")
	if !slices.Equal(must(d.Cards()), before) {
		t.Error("the server kept the refused card")
	}
}

func TestARegistrarPublishesOnlyOnceTheOtherHasTheSameSlots(t *testing.T) {
	d := newDesk(t)
	ids, first, second := d.fix(), d.parties[registrar1], d.parties[registrar2]
	wantError(t, d.parties[mixer].ask(t.Context(), "/roll/registrar:1", []byte("x")), "only registrars")
	slots, other := election.Hash{1}, election.Hash{2}
	// The second registrar had the same slots once, and has stopped.
	check(t, first.ShowRoll(t.Context(), ids[registrar1], Offer{Slots: slots, List: slots}, false))
	if must(second.AnswerOnRoll(t.Context(), ids[registrar2], slots, slots)) {
		t.Error("the first registrar has not published")
	}
	var told atomic.Bool
	var answering sync.WaitGroup
	first.Waiting = func(err error) {
		if !strings.Contains(err.Error(), "has yet to find the same members") || told.Swap(true) {
			return
		}
		answering.Go(func() {
			if _, err := second.AnswerOnRoll(t.Context(), ids[registrar2], other); !errors.Is(err, ErrOtherSlots) {
				t.Errorf("the second registrar got %v", err)
			}
			for !must(second.AnswerOnRoll(t.Context(), ids[registrar2], slots, slots)) {
				time.Sleep(askEvery)
			}
		})
	}
	check(t, first.AgreeOnRoll(t.Context(), ids[registrar1], Offer{Slots: slots, List: slots}))
	if !told.Load() {
		t.Error("it agreed with a registrar who had stopped")
	}
	check(t, first.ShowRoll(t.Context(), ids[registrar1], Offer{Slots: slots, List: slots}, true))
	answering.Wait()
}

func TestOnlyANewManifestNeedsPlainURLs(t *testing.T) {
	d := newDesk(t)
	p := d.parties[replica]
	card := officer.NewCard(p.key, election.Board, addressbook.Address{Public: "https://Board.invalid", Peer: p.card.Address.Peer})
	wantError(t, p.HandIn(t.Context(), card), "not a plain URL")

	d.fix()
	d.mu.Lock()
	d.fixed.Election.Version = 3
	d.mu.Unlock()
	check(t, errors.Join(card.Check(), p.Confirmed(t.Context(), d.fixed.Election.ID), p.HandIn(t.Context(), card)))
}
