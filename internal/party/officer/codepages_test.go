package officer

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"
)

// The template's examples are switched on, in an election of three groups. Each case changes some of their words.
func TestCodePagesInTheFile(t *testing.T) {
	examples := regexp.MustCompile(`(?m)^# (reminders =|\[\[resend|\[\[sign_in|registrar =|address =|portal =|portal_owner =)`)
	file := examples.ReplaceAllString(exampleGroups.ReplaceAllString(string(Template(today)), ""), "$1") + `
[[group]]
name = 'The Society'
roles = ['registrar', 'board', 'issuer', 'mixer']
[[group]]
name = 'The Scrutineer'
roles = ['registrar', 'issuer']
[[group]]
name = 'Outsider'
roles = ['intake']
`
	m, err := withParties(t, file)
	if err != nil {
		t.Fatal(err)
	}
	var preview strings.Builder
	if err := (Preview{Manifest: m, Zone: time.UTC}).Write(&preview); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{`ask "The Scrutineer" to send`, `a code from "The Society", members sign in at https://login.society.example`, "Reminder 1"} {
		if !strings.Contains(preview.String(), want) {
			t.Errorf("the preview lacks %q", want)
		}
	}
	for _, c := range []struct{ from, to, want string }{
		{`portal_owner = "The Society"`, `portal_owner = "the scrutineer."`, "portal alone"},
		{"[[resend]]", "[[sign_in]]\nportal = 'https://other.example'\nportal_owner = 'Other'", "portal alone"},
		{`['registrar', 'issuer']`, `['issuer']`, "portal alone"},
		{`portal_owner = "The Society"`, `portal_owner = "OUTSIDER"`, "both claim and cast"},
		{`portal_owner = "The Society"`, "", "portal_owner"},
		{`registrar = "The Scrutineer"`, `registrar = "The Society"`, "only one"},
		{`registrar = "The Scrutineer"`, `registrar = "Outsider"`, "no registrar has the name"},
		{`address = "https://codes.scrutineer.example"`, "", "address is missing"},
		{"https://login", "http://login", "must begin with https://"},
		{"https://codes", "http://codes", "must begin with https://"},
		{`reminders = [`, `reminders = ["2001-01-01 09:00 UTC", `, "reminder 1 must come after the poll opens"},
		{`reminders = [`, `reminders = ["soon", `, "soon"},
	} {
		text := strings.Replace(file, c.from, c.to, 1)
		_, err := parseDraft("e.toml", []byte(text))
		if err == nil {
			_, err = withParties(t, text)
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%q for %q: got %v, want %q", c.to, c.from, err, c.want)
		}
	}
}
