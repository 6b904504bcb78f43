package officerpage

import (
	"context"
	"encoding/json"
	"net/http"
	"path/filepath"
	"strings"
	"sync"

	"hustings/internal/party/officer"
	"hustings/internal/party/officer/picture"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/wording"
	"hustings/internal/util/recent"
	"hustings/web"
)

// maxRequestSize has room for the largest election file or picture, in JSON.
const maxRequestSize = 2 * picture.MaxFileSize

// Policy is what a server adds to the content security policy that is in the page itself.
const Policy = "connect-src 'self'"

// A Reader says what an election file's text makes, and what is wrong with it. It gives no preview if the ballot has a mistake.
type Reader func(ctx context.Context, text string) (*officer.Draft, *officer.Preview, error)

// An Editor answers the page's requests about one election file. It does not check who asks.
type Editor struct {
	http.Handler
	file string
	read Reader

	// mu guards the file, its folder and images.
	mu sync.Mutex
	// images holds the logos and photographs of the drafts that the page has shown.
	images recent.Map[election.Hash, []byte]
}

// NewEditor returns the editor of a file.
func NewEditor(file string, read Reader) *Editor {
	routes := http.NewServeMux()
	e := &Editor{Handler: routes, file: file, read: read}
	e.images.Size = 2 * election.MaxImages
	routes.Handle("POST /open", Answer(e.open))
	routes.Handle("POST /edit", Answer(e.edit))
	routes.Handle("POST /save", Answer(e.save))
	routes.Handle("POST /picture", Answer(e.keepPicture))
	routes.Handle("POST /sheet", e.keepSheet(sheetsFolder))
	routes.Handle("POST /members", e.keepSheet(MembersFolder))
	routes.Handle("POST /image", Answer(e.image))
	routes.Handle("POST /phrases", Answer(func(_ context.Context, language string) (wording.Phrases, error) {
		return wording.In(language, "en", nil), nil
	}))
	return e
}

// WithoutFolder returns a message with the files' names as the election file gives them.
func (e *Editor) WithoutFolder(message string) string {
	if dir := filepath.Dir(e.file); dir != "." {
		return strings.ReplaceAll(message, dir+string(filepath.Separator), "")
	}
	return message
}

// Page serves one of the built pages.
func Page(name string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		page, err := web.File(name)
		if err != nil {
			http.Error(w, err.Error(), http.StatusNotFound)
			return
		}
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_, _ = w.Write(page) // Only a browser that has left can fail this.
	}
}

// Answer makes a handler of a function from JSON to JSON. The page shows the function's error.
func Answer[In, Out any](handle func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestSize)).Decode(&in); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		out, err := handle(r.Context(), in)
		var body []byte
		if err == nil {
			body, err = json.Marshal(out)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(body) // Only a browser that has left can fail this.
	}
}
