package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"
	"time"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/overload"
	"hustings/internal/standing/enrol"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/meetingapi"
	"hustings/internal/transport/remote"
	"hustings/web"
)

// A route leads to one node's local sockets.
type route struct {
	public, peer string
	transport    *http.Transport
	proxy        *httputil.ReverseProxy
	news         sharedNews
}

func (r *route) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet && request.URL.Path == meetingapi.Path {
		r.news.ServeHTTP(w, request)
		return
	}
	r.proxy.ServeHTTP(w, request)
}

var errNoCall = remote.Problemf(remote.NotFound, "this group has no such call")

// giveNoAnswer is for a node that is down. A device then turns to the other groups at once, and keeps its stored copy of the voting page.
func giveNoAnswer(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }

func newRoute(public, peer string) *route {
	r := &route{public: public, peer: peer, transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", public)
		},
		MaxIdleConnsPerHost: 1024, IdleConnTimeout: time.Minute, DisableCompression: true,
	}}
	r.news.issuer, r.news.asked = r.transport, map[string]*question{}
	r.proxy = &httputil.ReverseProxy{
		// No member's address is passed on.
		Rewrite:    func(p *httputil.ProxyRequest) { p.Out.URL.Scheme, p.Out.URL.Host = "http", "node" },
		Transport:  r.transport,
		BufferPool: buffers{},
		ErrorLog:   log.New(io.Discard, "", 0), // It would time each member who leaves.
		ModifyResponse: func(answer *http.Response) error {
			answer.Header.Del("Access-Control-Allow-Origin") // This server has set both, and a browser refuses two.
			answer.Header.Del("X-Content-Type-Options")
			return nil
		},
		ErrorHandler: giveNoAnswer,
	}
	return r
}

// buffers spares the proxy 32 KiB of garbage for each request.
type buffers struct{}

const bufferSize = 32 << 10

var bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

func (buffers) Get() []byte  { return bufferPool.Get().(*[bufferSize]byte)[:] }
func (buffers) Put(b []byte) { bufferPool.Put((*[bufferSize]byte)(b)) }

// serveRole passes on the requests for a role's nodes. Once an election's have stopped, it serves what is left of it.
func (d *daemon) serveRole(life context.Context, n *node.Node, role election.Role) {
	path := "/" + charter.Paths[role] + "/"
	n.Public.HandleFunc(path+"{name}/", n.Answer(func(w http.ResponseWriter, r *http.Request) error {
		name := r.PathValue("name")
		to := role
		if strings.HasSuffix(r.URL.Path, boardapi.LostReceiptPath) { // A device gives it to the intake node, and only a club's replica takes it.
			to = election.Board
		}
		if found, ok := d.routes.Load(groupapi.ServerName(name, to)); ok {
			http.StripPrefix(path+name, found.(*route)).ServeHTTP(w, r)
			return nil
		}
		c, found := d.ledger.State().Cases[name]
		switch {
		case !found:
			return errNoCall
		case role == election.Board && c.Phase == election.Final && isPublished(d.ledger, name):
			finished := n.Answer(func(w http.ResponseWriter, r *http.Request) error { return d.serveFinished(life, n, w, r, name) })
			http.StripPrefix(path+name, finished).ServeHTTP(w, r)
			return nil
		case c.Adjournment != nil && r.URL.Path == path+name+meetingapi.Path:
			return node.ReplyJSON(w, r, meetingapi.News{Rounds: []meetingapi.Round{}, Adjournment: c.Adjournment})
		case c.Phase == election.Final && role != election.Board && r.URL.Path == path+name+"/":
			// The empty fragment keeps a browser from taking a member's code along.
			http.Redirect(w, r, d.recordURL(c)+"board#", http.StatusSeeOther)
			return nil
		case c.Phase == election.Final && role == election.Intake && isLookUp(strings.TrimPrefix(r.URL.Path, path+name)):
			return relayLookUp(w, r, c, strings.TrimPrefix(r.URL.Path, path+name))
		case c.Ended != 0 && c.Phase != election.Final && role == election.Issuer && r.URL.Path == path+name+"/":
			http.Redirect(w, r, "/#", http.StatusSeeOther) // The page of elections says why.
			return nil
		case c.Ended != 0 && c.Phase != election.Final:
			return remote.Problemf(remote.NotFound, "this group has called the election off")
		case c.Phase == election.Final && role != election.Board:
			return remote.Problemf(remote.NotFound, "this election is over, and its record is at %s", d.recordURL(c))
		}
		giveNoAnswer(w, r, nil)
		return nil
	}))
}

// recordURL is where a finished election's record is: with this group if it has a copy, and otherwise with the first replica's.
func (d *daemon) recordURL(c ledger.Case) string {
	if _, group := d.ledger.Group(c.Charter); isPublished(d.ledger, c.Name) {
		return group.Public(election.Board, c.Name) + "/"
	}
	return groupapi.Replicas(c.Called)[0].URL + "/"
}

// serveGroup adds the routes of the group's own URL.
func (d *daemon) serveGroup(life context.Context, n *node.Node) {
	d.serveRole(life, n, election.Board)
	d.serveRole(life, n, election.Issuer)
	handle := func(pattern string, h node.Handler) { n.Public.HandleFunc(pattern, n.Answer(h)) }
	ofCase := func(pattern string, h func(http.ResponseWriter, *http.Request, ledger.Case) error) {
		handle("GET /calls/{name}"+pattern, func(w http.ResponseWriter, r *http.Request) error {
			if c, found := d.ledger.State().Cases[r.PathValue("name")]; found {
				return h(w, r, c)
			}
			return errNoCall
		})
	}
	handle("GET /{$}", d.serveCalendar)
	handle("GET /charter", func(w http.ResponseWriter, r *http.Request) error {
		id, _ := election.ParseHash(r.URL.Query().Get("id")) // Anything else asks for the present one.
		return node.Reply(w, node.JSONType, d.ledger.State().Under(id).Bytes)
	})
	handle("GET /calls", func(w http.ResponseWriter, r *http.Request) error {
		return node.ReplyJSON(w, r, d.ledger.State().Listing())
	})
	handle("POST /calls", func(w http.ResponseWriter, r *http.Request) error {
		if r.ContentLength < 0 || r.ContentLength > charter.MaxCallSize {
			return remote.Problemf(election.TooLarge, "a call must state its length, which is at most %d bytes", charter.MaxCallSize)
		}
		overload.Charge(r.Context(), 2*int(r.ContentLength))
		return node.Answering(charter.MaxCallSize, d.take)(w, r)
	})
	ofCase("", func(w http.ResponseWriter, r *http.Request, c ledger.Case) error {
		return node.ReplyJSON(w, r, groupapi.Accepted{Call: c.Call, Acceptances: c.Acceptances})
	})
	ofCase("/decision", func(w http.ResponseWriter, r *http.Request, c ledger.Case) error {
		if asked := r.URL.Query().Get("call"); asked != "" && asked != c.ID.String() {
			return errNoCall
		}
		return node.ReplyJSON(w, r, d.ledger.Decision(c))
	})
	handle("POST /calls/{name}/slots/{index}", d.serveSlots)
}

// serveSlots gives a registrar its slot file. That is sealed under standing keys, so a stranger's copy would outlive the roll's erasure.
func (d *daemon) serveSlots(w http.ResponseWriter, r *http.Request) error {
	c := d.caseOf(r.PathValue("name"))
	if c.Called == nil {
		return errNoCall
	}
	index, err := node.Number("the registrar", r.PathValue("index"))
	if err != nil {
		return err
	}
	first := node.Identity{Election: c.Election, Key: ledger.RoleKey(d.ledger.Key, election.Registrar), Self: election.Party{Role: election.Registrar}}
	channel, errChannel := first.Channel(election.Party{Role: election.Registrar, Index: index})
	request, err := io.ReadAll(io.LimitReader(r.Body, identity.ChannelOverhead))
	if err = errors.Join(err, errChannel); err == nil {
		_, err = channel.Open(request, nil)
	}
	if err != nil {
		return remote.Problemf(election.Forged, "only that registrar may ask for its slot file")
	}
	w.Header().Set("Content-Type", node.BinaryType)
	http.ServeFile(w, r, enrol.SlotsFile(Folder(d.ledger.Dir, c.Name, election.Registrar), index))
	return nil
}

// take answers a call. A call that no officer has signed gets no signed answer.
func (d *daemon) take(ctx context.Context, body []byte) (charter.Decision, error) {
	var call charter.Call
	if err := json.Unmarshal(body, &call); err != nil {
		return charter.Decision{}, remote.Problemf(election.Malformed, "this is not a call: %.200v", err)
	}
	called, err := d.ledger.State().Under(call.Charter).Open(call)
	if err != nil {
		return charter.Decision{}, remote.Problemf(election.Forged, "%v", err)
	}
	if c := d.caseOf(called.Name); c.Called != nil && c.ID == called.ID { // Anyone can send a call again, and must not keep the journal busy.
		return d.ledger.Decision(c), nil
	}
	page := d.Page
	if called.Election.IsMeeting() {
		page = web.MeetingHash()
	}
	c, err := d.ledger.Take(ctx, called, page, time.Now())
	if err != nil {
		d.note(ctx, "the journal", err)
		return charter.Decision{}, remote.Problemf(remote.Busy, "this group cannot store a call now")
	}
	return d.ledger.Decision(c), nil
}
