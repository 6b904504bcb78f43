package chairpage

import (
	"bytes"
	_ "embed" // for the template
	"html/template"
	"io"
	"net/http"
	"slices"

	"hustings/audit"
	"hustings/internal/standing/chair"
)

//go:embed minutes.html
var minutesSource string

var minutes = template.Must(template.New("minutes").Funcs(template.FuncMap{
	"less":    func(a, b int) int { return a - b },
	"forgery": func() string { return audit.ForgeryCaveat },
}).Parse(minutesSource))

// WriteMinutes writes, as a page that needs no other file, each vote so far with its result or the reason why it has none.
func WriteMinutes(w io.Writer, c *chair.Chair) error {
	e, s := c.Meeting(), c.State.Load()
	unchecked := slices.ContainsFunc(s.Rounds, func(r chair.Round) bool { return !r.Stage.Ended() })
	return minutes.Execute(w, struct {
		view
		Officer, Began string
		Records        []string
		Unchecked      bool
	}{viewOf(e, s), e.Officer.Name, (&audit.Report{Manifest: &e.Manifest}).FormatTime(e.Opens), c.RecordURLs(), unchecked})
}

func (s *server) serveMinutes(w http.ResponseWriter, _ *http.Request) {
	var content bytes.Buffer
	if err := WriteMinutes(&content, s.chair); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = w.Write(content.Bytes()) // Only a browser that has left can fail this.
}
