package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestALinkWithAnEscapedFragmentLeadsToThePage(t *testing.T) {
	for path, want := range map[string]string{
		"/%23e=AB&c=CD": "./#e=AB&c=CD", "/poll/%23e%3DAB%26c%3DCD": "./#e=AB&c=CD", "/%23//elsewhere.example": "", "/claim": "",
	} {
		answer := httptest.NewRecorder()
		withFragments(http.NotFoundHandler()).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		if got := answer.Header().Get("Location"); got != want {
			t.Errorf("%s leads to %q, want %q", path, got, want)
		}
	}
}
