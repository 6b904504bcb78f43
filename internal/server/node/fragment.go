package node

import (
	"net/http"
	"net/url"
	"path"
	"strings"
)

// withFragments sends a member on whose link has had its # turned into %23, as some mail programs do.
func withFragments(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || !strings.HasPrefix(path.Base(r.URL.Path), "#") || strings.HasSuffix(r.URL.Path, "/") {
			next.ServeHTTP(w, r)
			return
		}
		// The address is relative, since a proxy may have taken a prefix off the path.
		w.Header().Set("Location", "./"+(&url.URL{Fragment: path.Base(r.URL.Path)[1:]}).String())
		w.Header().Set("Cache-Control", "no-store")
		http.Error(w, "Your mail program has changed this link. Put # in place of %23, and open it again.", http.StatusSeeOther)
	})
}
