package results

import (
	_ "embed" // for the template
	"errors"
	"html/template"
	"io"
	"path/filepath"

	"hustings/audit"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
)

//go:embed index.html
var indexSource string

var index = template.Must(template.New("index").Parse(indexSource))

// WriteIndex puts into a record's folder a page with its verified result, and how to check it.
func WriteIndex(dir string, r *audit.Report) error {
	if !r.OK {
		return errors.New("the record is not verified, so it has no result")
	}
	return durable.WriteStream(filepath.Join(dir, record.IndexFile), 0o644, func(w io.Writer) error { return index.Execute(w, summarise(r)) })
}
