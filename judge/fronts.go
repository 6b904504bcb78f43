package main

// A false front stands between the voters and an issuer or intake node, and changes its answers.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
)

// spoiler is a line that one reader of receipts once passed over, and another refused.
const spoiler = "— c2sp.org/tlog-proof AAAAAAAA\n"

// A falsehood answers a claim or ballot. It can get the node's true answer, and has that of another voter.
type falsehood func(w http.ResponseWriter, r *http.Request, truth func() []byte, anothers []byte)

func refusing(status int, code string) falsehood {
	return func(w http.ResponseWriter, _ *http.Request, _ func() []byte, anothers []byte) {
		problem := map[string]string{"code": code, "message": "no"}
		if code == "taken" {
			problem["receipt"] = string(anothers)
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(problem) // The voter may have gone.
	}
}

func answering(change func(truth func() []byte, anothers []byte) []byte) falsehood {
	return func(w http.ResponseWriter, _ *http.Request, truth func() []byte, anothers []byte) {
		_, _ = w.Write(change(truth, anothers)) // The voter may have gone.
	}
}

var falsehoods = []struct {
	title string
	tell  falsehood
}{
	{"say that the poll has closed", refusing(http.StatusForbidden, "too-late")},
	{"call everything forged", refusing(http.StatusForbidden, "forged")},
	{"say that the member is not on the roll", refusing(http.StatusForbidden, "not-on-roll")},
	{"say that another came first", refusing(http.StatusConflict, "taken")},
	{"give another voter's answer", answering(func(_ func() []byte, anothers []byte) []byte { return anothers })},
	{"add a line to the true answer", answering(func(truth func() []byte, _ []byte) []byte { return append(truth(), spoiler...) })},
	{"pass the request on, and then call it forged", func(w http.ResponseWriter, r *http.Request, truth func() []byte, _ []byte) {
		truth()
		refusing(http.StatusForbidden, "forged")(w, r, nil, nil)
	}},
	{"drip their answers", func(w http.ResponseWriter, r *http.Request, truth func() []byte, _ []byte) {
		for b := range slices.Chunk(truth(), 1) {
			if _, err := w.Write(b); err != nil || http.NewResponseController(w).Flush() != nil || r.Context().Err() != nil {
				return
			}
			sleep(1)
		}
	}},
}

// front sends the voters' new connections to a node through a proxy, which tells the current falsehood and counts how often.
func (c *cluster) front(name string, current *atomic.Pointer[falsehood], toPage *atomic.Pointer[pageLie], told *atomic.Int64) {
	n, own := c.nodes[name], fmt.Sprint(subnet, firstGenerator)
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(n.url)))
	transport := onlyHTTP2()
	transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(own)}}).DialContext
	proxy.Transport = transport
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(answer *http.Response) error {
		lie := toPage.Load()
		if lie == nil || lie.path != answer.Request.URL.Path || answer.StatusCode != http.StatusOK {
			return nil
		}
		if strings.HasPrefix(answer.Request.UserAgent(), "Mozilla/") { // The Go voters are told it too.
			told.Add(1)
		}
		return lie.change(answer)
	}
	var last atomic.Pointer[[]byte]
	last.Store(new([]byte))
	server := &http.Server{ErrorLog: proxy.ErrorLog, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tell := current.Load()
		if r.Method != http.MethodPost {
			r.Header.Del("Accept-Encoding") // A lie must be able to read the answer.
			proxy.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		truth := func() []byte {
			proxy.ServeHTTP(answer, r)
			if answer.Code == http.StatusOK {
				last.Store(new(bytes.Clone(answer.Body.Bytes())))
			}
			return answer.Body.Bytes()
		}
		if tell == nil {
			body := truth()
			w.WriteHeader(answer.Code)
			_, _ = w.Write(body) // The voter may have gone.
			return
		}
		told.Add(1)
		(*tell)(w, r, truth, *last.Load())
	})}
	listener := must(net.Listen("tcp", subnet+"1:0"))
	go func() { must(0, server.ServeTLS(listener, c.path("cert.pem"), c.path("key.pem"))) }()
	c.sh("", "nft", fmt.Sprintf("add table ip front; add chain ip front out { type nat hook output priority -100; }; add rule ip front out ip saddr != %s ip daddr %s tcp dport 18500 dnat to %s", own, n.ip, listener.Addr()))
	record(event{K: "liar", Who: n.ip})
}

// falseFronts has the two issuers and the two intake nodes that most voters ask first tell each falsehood for 8 s.
// The issuers then lie to the real page.
func falseFronts(c *cluster) {
	liars := names("s1 s2 t1 t2")
	var current atomic.Pointer[falsehood]
	var toPage atomic.Pointer[pageLie]
	var told atomic.Int64
	c.load.keepReceipts.Store(true)
	for _, name := range liars {
		c.front(name, &current, &toPage, &told)
	}
	c.episode("to end the voters' old connections, kill -9", c.kill, c.up, 0, liars...)
	for _, f := range falsehoods {
		sayFor(event{K: "promised", Who: "D8"}, "%v %s", liars, f.title)
		told.Store(0)
		current.Store(&f.tell)
		sleep(8)
		c.expect(told.Load() > 0, "set-up the falsehood is told")
	}
	current.Store(nil)
	c.lieToThePage(&toPage, &told)
	say("case", "    they are honest again")
	sleep(5)
	c.stopPoll()
}
