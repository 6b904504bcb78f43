package setup

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/checklist"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/overload"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
)

// Server is the officer's side. It stores each change before it answers.
type Server struct {
	// Warn is told of failures on this machine.
	Warn func(error)
	// Documents, if set, makes this a charter's server. It returns what a group may fetch under a name, or nil if that is not ready.
	Documents func(group, name string) []byte
	// ConstituencyColumns are those of the election, for a registrar who checks its list before there is a manifest.
	ConstituencyColumns []string

	dir  string
	key  *partykey.Key
	lock io.Closer
	// uploading admits one slot file at a time.
	uploading sync.Mutex

	mu     sync.Mutex
	guests []guest
	// clocks says how far each party's clock was ahead at its last request.
	clocks map[election.Party]time.Duration
	// limits has a rate limit for each sender, so that a thief with an invitation
	// cannot use up the allowance of its real party.
	limits map[sender]*rate.Limiter
	// fixed is the officer in the election, once there is a manifest.
	fixed *node.Identity
	// survey is the latest word from the nodes themselves, for while no replica keeps a checklist.
	survey checklist.Prober
}

// A sender is what a rate limit applies to. Each invitation has two: the key on its
// card, and all other keys together.
type sender struct {
	secret Secret
	owner  bool
}

// A sender may make this many requests a second, and this many at once. An honest one makes one a second.
const requestRate, requestBurst = 5, 50

// OpenServer locks and reads a server's folder. If a manifest has been made, fixed is the officer in it.
func OpenServer(dir string, key *partykey.Key, fixed *node.Identity) (*Server, error) {
	lock, err := durable.Lock(dir)
	if err != nil {
		return nil, err
	}
	guests, err := readGuests(dir)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	s := &Server{
		Warn: func(error) {}, dir: dir, key: key, lock: lock, guests: guests, fixed: fixed,
		clocks: map[election.Party]time.Duration{}, limits: map[sender]*rate.Limiter{},
	}
	if err := s.store(withSecrets(key, guests)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return s, nil
}

// Close frees the folder.
func (s *Server) Close() error { return s.lock.Close() }

// Invite updates the list of invited parties to match the groups, unless there is a
// manifest already. It returns each group's invitations, for a server at address.
func (s *Server) Invite(groups []officer.Group, address string) (map[string]Invitations, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fixed == nil {
		if err := s.store(withSecrets(s.key, invite(s.guests, groups))); err != nil {
			return nil, err
		}
	}
	byGroup := map[string]Invitations{}
	for _, g := range s.guests {
		byGroup[g.Name] = append(byGroup[g.Name], Invitation{g.Party.Role, address, pinOf(s.key.Card().SigningKey), g.Secret})
	}
	return byGroup, nil
}

// store replaces the guests. The caller holds the lock.
func (s *Server) store(guests []guest) error {
	if slices.Equal(s.guests, guests) {
		return nil
	}
	if err := writeGuests(s.dir, guests); err != nil {
		return err
	}
	s.guests = guests
	return nil
}

// ErrWaiting says that a card is missing, or has changed since it was read.
var ErrWaiting = errors.New("not every card is in")

// Cards returns the officer's card and the invited parties'. It fails while one is missing or in doubt.
func (s *Server) Cards() ([]officer.Card, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cards()
}

func (s *Server) cards() ([]officer.Card, error) {
	if err := checkReuse(s.guests); err != nil {
		return nil, err
	}
	cards := []officer.Card{officer.NewCard(s.key, election.Officer, addressbook.Address{})}
	for _, g := range s.guests {
		if g.Card == "" {
			return nil, ErrWaiting
		}
		card, err := officer.ParseCard(g.Party.String(), []byte(g.Card))
		if err != nil {
			return nil, err
		}
		cards = append(cards, card)
	}
	return cards, nil
}

// Fix has the manifest made, if the cards are still those given, and hands it out from then on.
func (s *Server) Fix(cards []officer.Card, makeManifest func() (*node.Identity, error)) (*node.Identity, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, err := s.cards()
	if err != nil {
		return nil, err
	} else if !slices.Equal(now, cards) {
		return nil, ErrWaiting
	}
	s.fixed, err = makeManifest()
	return s.fixed, err
}

// Serve answers the parties until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	certificate, err := identity.KeyCertificate(s.key, "")
	if err != nil {
		return err
	}
	server := node.BoundedServer(ctx, s.routes())
	server.ErrorLog = log.New(io.Discard, "", 0)                  // Strangers' failed handshakes would bury the checklist.
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // Its clients try again.
	anyKey := identity.PinnedTLS(certificate, func(*tls.ConnectionState) error { return nil })
	if err := server.Serve(tls.NewListener(listener, anyKey)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) routes() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /name", s.invited(func(w http.ResponseWriter, _ *http.Request, g guest) error {
		if s.Documents != nil {
			return remote.Problemf(election.Malformed, "this invitation is to a charter: give it to 'hustings group join'")
		}
		return node.Reply(w, node.BinaryType, []byte(g.Name))
	}))
	routes.Handle("GET /document/{name}", s.invited(func(w http.ResponseWriter, r *http.Request, g guest) error {
		if s.Documents == nil {
			return remote.Problemf(election.Malformed, "this invitation is to a single election: give it to 'hustings join'")
		}
		if document := s.Documents(g.Name, r.PathValue("name")); document != nil {
			return node.Reply(w, node.BinaryType, document)
		}
		return remote.Problemf(remote.NotFound, "the secretary has yet to make the charter")
	}))
	routes.Handle("GET /constituency-columns", s.invited(func(w http.ResponseWriter, _ *http.Request, _ guest) error {
		return node.Reply(w, node.BinaryType, []byte(strings.Join(s.ConstituencyColumns, "\n")))
	}))
	routes.Handle("POST /card", s.invited(s.takeCard))
	routes.Handle("GET /manifest", s.joined(func(w http.ResponseWriter, _ *http.Request, _ guest, id *node.Identity) error {
		return node.Reply(w, node.BinaryType, id.Election.Bytes)
	}))
	routes.Handle("GET /network", s.joined(func(w http.ResponseWriter, _ *http.Request, _ guest, id *node.Identity) error {
		return node.Reply(w, node.BinaryType, id.Network.Bytes())
	}))
	routes.Handle("POST /confirmed/{election}", s.joined(s.noteConfirmed))
	routes.Handle("POST /slots/{to}", s.joined(s.takeSlots))
	routes.Handle("GET /slots", s.joined(s.giveSlots))
	routes.Handle("POST /slots-taken/{start}", s.joined(s.dropSlots))
	routes.Handle("GET /roll/{other}", s.joined(s.relayDigest))
	routes.Handle("POST /roll/{other}", s.joined(s.relayDigest))
	return routes
}

var errUnknown = remote.Problemf(election.Forged, "the officer has withdrawn this invitation, or never made it: ask for a new one")

// invited lets through a request that bears an invitation's secret.
func (s *Server) invited(handle func(http.ResponseWriter, *http.Request, guest) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var secret Secret
		_ = secret.UnmarshalText([]byte(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))) // A damaged one matches nobody's.
		secret = s.secretOf(identity.ProvedKey(r.TLS), secret)
		var found guest
		err := s.change(secret, func(g *guest) error {
			found = *g
			return s.limit(sender{secret, g.Card != "" && g.Key == identity.ProvedKey(r.TLS)})
		})
		if err == nil {
			err = handle(w, r, found)
		}
		if err == nil {
			return
		}
		if !errors.As(err, new(*remote.Problem)) && r.Context().Err() == nil {
			s.Warn(err)
		}
		w.Header().Set("Connection", "close") // The rest of a refused body is not waited for.
		boardapi.WriteProblem(w, err)
	}
}

// secretOf is for a restored officer, who has lost the invitations. It knows a party by its key, and anyone else by their invitation's seal.
func (s *Server) secretOf(key election.PublicKey, given Secret) Secret {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.guests, func(g guest) bool { return g.Restored && (g.Key == key || g.wasGiven(s.key, given)) }); i >= 0 {
		return s.guests[i].Secret
	}
	return given
}

// limit refuses a sender who asks too often. The caller holds the lock.
func (s *Server) limit(from sender) error {
	if s.limits[from] == nil {
		s.limits[from] = rate.NewLimiter(requestRate, requestBurst)
	}
	if !s.limits[from].Allow() {
		return remote.Problemf(remote.Busy, "an invitation is good for %d requests a second", requestRate)
	}
	return nil
}

// change edits the guest who has a secret, and stores the edit even if it returns an error.
func (s *Server) change(secret Secret, edit func(*guest) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.guests, func(g guest) bool { return subtle.ConstantTimeCompare(g.Secret[:], secret[:]) == 1 })
	if i < 0 || secret == (Secret{}) {
		return errUnknown
	}
	guests := slices.Clone(s.guests)
	refusal := edit(&guests[i])
	if err := s.store(guests); err != nil {
		return err
	}
	return refusal
}

// admit refuses a request from another key than the one that first used the invitation.
func (s *Server) admit(g *guest, r *http.Request) error {
	if identity.ProvedKey(r.TLS) != g.Key {
		return remote.Problemf(election.Taken, "THIS INVITATION HAS BEEN USED, by a key that begins %.16s. If that key is not yours, "+
			"someone has stolen the invitation: phone the officer", election.Hash(g.Key))
	}
	if clock, stamped := node.ReadClock(r.Header); stamped {
		s.clocks[g.Party] = time.Until(clock)
	}
	return nil
}

// joined lets through a request from the key on a card, once there is a manifest.
func (s *Server) joined(handle func(http.ResponseWriter, *http.Request, guest, *node.Identity) error) http.HandlerFunc {
	return s.invited(func(w http.ResponseWriter, r *http.Request, found guest) error {
		var fixed *node.Identity
		err := s.change(found.Secret, func(g *guest) error {
			fixed = s.fixed
			if g.Card == "" {
				return remote.Problemf(election.OutOfOrder, "no card was handed in with this invitation: give the command again")
			}
			return s.admit(g, r)
		})
		if err != nil {
			return err
		} else if fixed == nil {
			return remote.Problemf(remote.NotFound, "the officer has yet to make the manifest")
		}
		overload.Release(r.Context())
		return handle(w, r, found, fixed)
	})
}

func (s *Server) takeCard(w http.ResponseWriter, r *http.Request, found guest) error {
	data, err := io.ReadAll(http.MaxBytesReader(w, r.Body, officer.MaxCardSize))
	if errors.As(err, new(*http.MaxBytesError)) {
		return remote.Problemf(election.TooLarge, "a card has at most %d bytes", officer.MaxCardSize)
	} else if err != nil {
		return remote.Problemf(remote.Busy, "the card did not arrive whole")
	}
	card, err := officer.ParseCard("the card", data)
	switch {
	case err != nil:
		return remote.Problemf(election.Malformed, "%v", err)
	case card.SigningKey != identity.ProvedKey(r.TLS) || card.SigningKey == election.PublicKey{}:
		return remote.Problemf(election.Forged, "the card is not that of the key which sent it")
	case card.Role != found.Party.Role || card.Name != found.Name:
		return remote.Problemf(election.Malformed, "the invitation is for the %s of %q, and the key in this folder is that of %q: use an empty folder", found.Party.Role, found.Name, card.Name)
	}
	text := string(card.Bytes())
	return s.change(found.Secret, func(g *guest) error {
		if g.Card != "" {
			if err := s.admit(g, r); err != nil {
				g.Reused = true // Only a second card shows that. A folder of another election asks for the manifest with its old key.
				return err
			}
		}
		if err := card.CheckPlainURL(); err != nil && (s.fixed == nil || s.fixed.Election.Rules().IntakeAddresses) {
			return remote.Problemf(election.Malformed, "%v", err)
		}
		// A party that has confirmed the manifest may have moved since, which a later manifest has to know.
		if s.fixed != nil && g.Card != text && g.Confirmed != s.fixed.Election.ID {
			return remote.Problemf(election.TooLate, "the manifest has been made, with another card: give the same addresses as before, and once you have joined, give the command again with the new ones")
		}
		if i := slices.IndexFunc(s.guests, func(other guest) bool { return other.Key == card.SigningKey && other.Party != g.Party }); i >= 0 {
			return remote.Problemf(election.Taken, "the key in this folder has joined as %s: each role needs a folder of its own", s.guests[i].Party)
		}
		g.Card = text
		g.Key = card.SigningKey
		return nil
	})
}

func (s *Server) noteConfirmed(_ http.ResponseWriter, r *http.Request, found guest, id *node.Identity) error {
	if r.PathValue("election") != id.Election.ID.String() {
		return remote.Problemf(election.OutOfOrder, "the officer now has another manifest than the one that you confirmed: phone the officer and the other groups")
	}
	return s.change(found.Secret, func(g *guest) error {
		g.Confirmed = id.Election.ID
		return nil
	})
}
