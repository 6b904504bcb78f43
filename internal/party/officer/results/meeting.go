package results

import (
	"html/template"
	"io"
	"strings"

	"hustings/audit"
)

var roundsPage = template.Must(template.New("rounds").Parse(`<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<title>{{.Title}}</title>
<h1>{{.Title}}</h1>
<p>This is what <code>hustings verify</code> prints for this folder. Run it on this address to check the record yourself.</p>
<pre style="white-space: pre-wrap">{{.Text}}</pre>
`))

// writeRounds writes the page of a meeting's record.
func writeRounds(w io.Writer, r *audit.Report) error {
	var text strings.Builder
	if err := r.WriteText(&text, false); err != nil {
		return err
	}
	return roundsPage.Execute(w, struct{ Title, Text string }{r.Title, text.String()})
}
