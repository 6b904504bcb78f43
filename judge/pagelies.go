package main

// False answers to start and ready. Only the page asks for those, so members meet them in Chromium.

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
)

// A pageLie changes a front's true answer at one path.
type pageLie struct {
	path, title string
	change      func(*http.Response) error
}

// The places of two parts in a start.
const keysPart, pollPart = 2, 3

var pageLies = []pageLie{
	{"/start", "the member is struck", withSlot(`{"on_roll":true,"struck":true,"versions":[0,0]}`)},
	{"/start", "the codes were replaced", withSlot(`{"on_roll":true,"struck":false,"versions":[1,1]}`)},
	{"/start", "the codes were used", withSlot(`{"on_roll":true,"struck":false,"versions":[0,0],"claimed":true}`)},
	{"/start", "the keys are a false receipt", withPart(keysPart, `["junk"]`)},
	{"/start", "the poll has not opened", withPart(pollPart, `[]`)},
	{"/start", "the poll's news is a false receipt", withPart(pollPart, `["junk"]`)},
	{"/stamp", "a stamp that nobody has signed", withBody(strings.Repeat("\x00", stampSize))},
	{"/ready", "all is shut", withBody(`{"turn":"shut"}`)},
	{"/ready", "others always come first", withBody(`{"turn":"wait"}`)},
	{"/ready", "go, with a false receipt as news", withBody(`{"turn":"go","poll":["junk","junk"]}`)},
}

func withSlot(status string) func(*http.Response) error {
	return func(answer *http.Response) error {
		answer.Header.Set("Hustings-Slot", status)
		return nil
	}
}

func withBody(body string) func(*http.Response) error {
	return func(answer *http.Response) error { return replaceBody(answer, []byte(body)) }
}

func replaceBody(answer *http.Response, body []byte) error {
	err := answer.Body.Close()
	answer.Header.Del("Content-Length")
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return err
}

func withPart(place int, text string) func(*http.Response) error {
	return func(answer *http.Response) error {
		rest, err := io.ReadAll(answer.Body)
		if err != nil {
			return err
		}
		var start []byte
		for i := 0; len(rest) > 0; i++ {
			part := rest[4:][:binary.BigEndian.Uint32(rest)]
			rest = rest[4+len(part):]
			if i == place {
				part = []byte(text)
			}
			start = binary.BigEndian.AppendUint32(start, uint32(len(part)))
			start = append(start, part...)
		}
		return replaceBody(answer, start)
	}
}

// lieToThePage has members of s1 and s2 vote one after another, and keeps up each lie until one who was told it has finished.
func (c *cluster) lieToThePage(current *atomic.Pointer[pageLie], told *atomic.Int64) {
	defer current.Store(nil)
	for _, lie := range pageLies {
		sayFor(event{K: "promised", Who: "D81"}, "the issuers among them answer %s: %s", lie.path, lie.title)
		told.Store(0)
		current.Store(&lie)
		members := 0
		saved := c.browse(2, func() bool {
			if told.Load() > 0 || members == 5 {
				return false
			}
			members++
			return true
		})
		c.expect(members > 0 && told.Load() > 0, "set-up the falsehood is told")
		c.expect(saved == members, "D81 a member whose front lies to the page gets a receipt")
	}
}
