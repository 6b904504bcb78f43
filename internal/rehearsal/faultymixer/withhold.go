package faultymixer

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"hustings/internal/transport/relay"
	"hustings/internal/util/wait"
)

// WithholdFolder returns the folder that belongs to a mixer's data folder.
func WithholdFolder(dataDir string) string { return filepath.Join(filepath.Dir(dataDir), "withhold") }

// withholding leaves requests for chunks unanswered while the rehearsal says so.
type withholding struct {
	routes relay.Routes
	folder string
}

func (h withholding) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	h.routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if h.ordered() { // The feed would otherwise bring short chunks.
			query := r.URL.Query()
			query.Del("enclose")
			r.URL.RawQuery = query.Encode()
		}
		for strings.HasPrefix(r.URL.Path, "/chunk/") && h.ordered() {
			if !wait.Sleep(r.Context(), 100*time.Millisecond) {
				return
			}
		}
		handler(w, r)
	})
}

func (h withholding) ordered() bool {
	orders, _ := os.ReadDir(h.folder) // A missing folder holds none.
	return len(orders) > 0
}
