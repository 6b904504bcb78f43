package rehearsal

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"hustings/internal/rehearsal/event"
)

func TestASilentMachineIsLostOnlyIfItHasNotHandedInItsPart(t *testing.T) {
	for last, lost := range map[string]bool{eventSettled: true, eventPart: false} {
		synctest.Test(t, func(t *testing.T) {
			c := &coordinator{runner: new(runner), server: event.NewServer("token", t.TempDir())}
			ctx, cancel := context.WithTimeout(t.Context(), 10*lostAfter)
			defer cancel()
			name := strings.ReplaceAll(last, "/", "%2F") + "checker"
			r := httptest.NewRequestWithContext(ctx, http.MethodPut, "/event/"+name, strings.NewReader("{}"))
			r.Header.Set("Authorization", "Bearer token")
			r.Header.Set("Hustings-Host", "checker")
			c.server.ServeHTTP(httptest.NewRecorder(), r)
			if err := c.awaitLoss(ctx, "checker"); errors.Is(err, context.DeadlineExceeded) == lost {
				t.Errorf("after the event %s: %v, but lost should be %v", last, err, lost)
			}
		})
	}
}
