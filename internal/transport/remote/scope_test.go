package remote

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

const global, private, machine = "203.0.113.7", "10.1.2.3", "127.0.0.1"

// The dialer's check is called by itself, so nothing is dialled.
func TestAMoveMayLeadNoNearerThanTheElectionIsHeld(t *testing.T) {
	for _, c := range []struct {
		others  []string
		target  string
		allowed bool
	}{
		{[]string{global, global, global, global}, global, true},
		{[]string{global, global, global, global}, "[fd00::1]", false},
		{[]string{global, global, global, global}, "100.64.0.1", false},
		{[]string{private, machine, global, global}, private, false},
		{[]string{private, private, private, global}, private, true},
		{[]string{private, private, private, private}, "[::ffff:127.0.0.1]", false},
		{[]string{machine, machine, machine, machine}, machine, true},
		{[]string{machine, machine, machine, machine}, "[fe80::1]", false},
		{[]string{machine, machine, machine, machine}, "0.0.0.0", false},
		{[]string{machine, "", "", ""}, machine, false},
	} {
		err := NewDialerAmong(c.others).ControlContext(t.Context(), "tcp", c.target+":80", nil)
		if errors.Is(err, ErrTooLocal) == c.allowed {
			t.Errorf("a move to %s, with the others at %v: %v", c.target, c.others, err)
		}
	}
}

func TestAGuardJudgesOnlyListedHostsThatNobodyHasApproved(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	named := strings.Replace(server.URL, machine, "localhost", 1)
	for _, c := range []struct {
		Guard
		want error
	}{
		{Guard{Listed: []string{global, named, global}}, ErrTooLocal},
		{Guard{Listed: []string{global, named, global}, Approved: []string{named}}, nil},
		{Guard{Listed: []string{machine, named, machine}}, nil},
		{Guard{Listed: []string{global, global}}, nil},
	} {
		if _, err := Call(t.Context(), c.Direct(), named, nil, 1, time.Minute); !errors.Is(err, c.want) {
			t.Errorf("%+v gave %v", c.Guard, err)
		}
	}
}
