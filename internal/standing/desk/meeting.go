package desk

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"

	"hustings/internal/standing/chair"
	"hustings/internal/standing/chairpage"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

func (c *call) minutesFile() string { return c.desk.path(resultsFolder, c.Name+"-minutes.html") }

// conduct serves the pages of one of the desk's own meetings, from its approval until its minutes are stored.
func (c *call) conduct(ctx context.Context) {
	if _, err := os.Stat(c.minutesFile()); !c.Election.IsMeeting() || !c.isOwn() || !errors.Is(err, fs.ErrNotExist) {
		return
	}
	if _, ok := c.notes.Until(ctx, func(n notes) bool { return n.Approved }); !ok {
		return
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		c.notes.Until(ctx, func(n notes) bool { return n.Refusal != "" })
		stop()
	}()
	for err := c.takeChair(ctx); err != nil && ctx.Err() == nil; err = c.takeChair(ctx) {
		c.desk.Log.Warn("cannot follow a meeting for now", "call", c.Name, "error", err)
		c.chairPages.Store(nil)
		wait.Sleep(ctx, 3*often)
	}
}

func (c *call) takeChair(ctx context.Context) error {
	id, err := c.identity(ctx)
	if err != nil {
		return err
	}
	meeting, err := chair.New(id)
	if err != nil {
		return err
	}
	c.chairPages.Store(new(chairpage.New(meeting)))
	if err := errors.Join(meeting.Run(ctx), ctx.Err(), durable.MkdirAll(c.desk.path(resultsFolder), 0o700)); err != nil {
		return err
	}
	defer c.changed.Raise()
	return durable.WriteStream(c.minutesFile(), 0o600, func(w io.Writer) error { return chairpage.WriteMinutes(w, meeting) })
}

// serveMeeting shows the hall's screen and the minutes to anyone, and the chair's page to those who hold the office.
func (d *Desk) serveMeeting(w http.ResponseWriter, r *http.Request) {
	c := d.find(r.PathValue("name"))
	switch {
	case c == nil || !c.Election.IsMeeting():
		http.Error(w, "this desk has no such meeting", http.StatusNotFound)
	case chairpage.IsPublic(r):
		c.serveChair(w, r, person{})
	default:
		r.Body = http.MaxBytesReader(w, r.Body, maxRequestSize)
		d.signedIn(d.ofCall(func(c *call) handler { return c.serveChair }))(w, r)
	}
}

func (c *call) serveChair(w http.ResponseWriter, r *http.Request, p person) {
	if r.Method == http.MethodPost {
		c.desk.Log.Info("an order of the chair", "call", c.Name, "person", p.Name, "order", r.URL.Path)
	}
	if pages := c.chairPages.Load(); pages != nil {
		(*pages).ServeHTTP(w, r)
	} else if r.URL.Path == "/minutes" {
		http.ServeFile(w, r, c.minutesFile())
	} else {
		http.Error(w, "this desk is not chairing that meeting now: its page on the desk says how it stands", http.StatusServiceUnavailable)
	}
}
