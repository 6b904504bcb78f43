package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
)

func TestRollCommands(t *testing.T) {
	poll := votertest.StartWithoutRoll(t, election.TestSmall)
	term := terminal{t: t, dir: t.TempDir()}
	mail := smtptest.Start(t, smtptest.Options{User: "desk", Password: "secret"})
	mail.Reject("bo@example.org")
	in := func(name string) string { return filepath.Join(term.dir, name) }
	words := strings.NewReplacer(
		"LIST", term.write("members.csv", "id,name,email\n1,Ann,ann@example.org\n2,=Bo,bo@example.org\n3,Cy,\n4,Di,\n"),
		"SLOTS", in("slots.txt"), "OUT", in("out"), "URL", mail.URL, "PASSWORD", term.write("password", "\ufeffsecret\r\n"),
	)
	files := []string{"--allow-insecure", "--manifest", term.write("manifest.json", string(poll.Bytes)), "--network", term.write("network.json", string(poll.Network.Bytes()))}
	for i, name := range []string{"first", "second"} {
		if err := poll.Registrar(i).Key.Save(in(name)); err != nil {
			t.Fatal(err)
		}
	}
	const smtp = " --smtp URL --smtp-no-tls --smtp-password-file PASSWORD --from vote@example.org"
	for _, step := range []struct {
		who, command, want string
		fails              bool
	}{
		{"first", "status", "no members have been imported", true},
		{"first", "import LIST", "Members added: 4.", false},
		{"first", "slots --out SLOTS", "Wrote 4 slots", false},
		{"first", "publish", "all 4 slots", false},
		{"first", "send" + smtp, "registrar:2 must first run", true},
		{"second", "import LIST --slots SLOTS", "Members added: 4.", false},
		{"second", "publish", "all 4 slots", false},
		{"second", "strike 4", "struck off the roll: 1.", false},
		{"first", "send --yes --rate 0.0000001" + smtp, "no member was mailed", true},
		{"first", "bounces LIST", "is not a mail", true},
		{"first", "send" + smtp, "Mails sent: 1 of 2. Refused: 1.", true},
		{"first", "list --undelivered", "reason\r\n2,'=Bo,bo@example.org,,failed,550 5.1.1 no such mailbox\r\n3,Cy,,,waiting,\r\n", false},
		{"first", "letters --out OUT", "Codes written: 2.", false},
		{"first", "reissue 1", "Codes replaced: 1.", false},
		{"first", "send" + smtp, "Mails sent: 1 of 1.", false},
		{"first", "send --member 3" + smtp, "no email address", true},
		{"first", "remind" + smtp, "Mails sent: 1 of 1.", false},
		{"first", "send --test" + smtp, "A test mail went to vote@example.org", false},
		{"first", "list --member 2", "The mail with the code failed: 550", false},
		{"first", "erase", "no result yet", true},
		{"first", "status --json", `"mailed":1,"printed":2,"striking":0,"struck":1`, false},
		{"second", "export --out OUT", "codes-0001.csv", false},
	} {
		args := strings.Fields(step.command)
		for i := range args {
			args[i] = words.Replace(args[i])
		}
		args = append(append(args, files...), "--keys", in(step.who), "--data", in(step.who+"-roll"))
		roll := newRollCommand()
		roll.PersistentFlags().Bool("yes", false, "") // as the program's root has
		out := term.run(roll, "", append(args, "--yes")...)
		if (out.failure != "") != step.fails || !strings.Contains(out.stdout+out.stderr+out.failure, step.want) {
			t.Fatalf("%s: roll %s: got %+v, want %q", step.who, step.command, out, step.want)
		}
	}
}

func TestAMailingThatWouldBeLateSaysSo(t *testing.T) {
	now := time.Date(2040, 5, 1, 9, 0, 0, 0, time.UTC)
	const hour = time.Hour
	for _, c := range []struct {
		opens, closes time.Duration
		relays        int
		want          string
		late          lateness
	}{
		{200 * hour, 272 * hour, 1, "6000000 mails take until Tue 8 May 2040 07:40", inTime},
		{72 * hour, 200 * hour, 1, "give --rate 26 --connections 6", afterOpening},
		{72 * hour, 200 * hour, 3, "take until Thu 3 May", inTime},
		{hour, 72 * hour, 1, "after the poll closes", afterClosing},
		{-hour, hour, 1, "No one server", afterClosing},
	} {
		text, late := describePlan(sending.Plan{Mails: 6_000_000, Opens: now.Add(c.opens), Closes: now.Add(c.closes)}, 10, c.relays, now)
		if !strings.Contains(strings.ReplaceAll(text, "\n", " "), c.want) || late != c.late {
			t.Errorf("%+v: %s", c, text)
		}
	}
}

func TestTheDeskListensOnlyInPrivate(t *testing.T) {
	for address, want := range map[string]string{"0.0.0.0:0": "not a private address", "192.0.2.1:0": "not a private address", ":0": "must be an IP address", "10.0.0.5:0": "--tls-cert"} {
		if _, _, err := listenPrivately(t.Context(), address, "", ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", address, err)
		}
	}
}
