package main

import (
	"bytes"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"hustings/internal/party/registrar/smtptest"
)

const watchHeading = "The night watch"

func TestTheNightWatch(t *testing.T) {
	g := openByHand(t)
	mail := smtptest.Start(t, smtptest.Options{})
	command := strings.Replace(strings.TrimSpace(g.guide("operator", watchHeading, "north")), "smtps://me@mail.north.example", mail.URL, 1) + " --after 0s"
	if out, err := g.try("north/board", command+" --run false"); err == nil {
		t.Errorf("a watch began although its command fails:\n%s", out)
	}
	g.write("north/board/alerts", "")
	watch := g.start("north/board", command+` --run 'echo "$HUSTINGS_ALERT $HUSTINGS_STATE: $HUSTINGS_MESSAGE" >>alerts' >/dev/null &`)
	hears := func(alerts ...string) {
		for _, alert := range alerts {
			g.await(alert, func() bool {
				return strings.Contains(g.read("north/board/alerts"), alert) &&
					slices.ContainsFunc(mail.Messages(), func(m smtptest.Message) bool {
						return strings.Contains(strings.Join(strings.Fields(m.Body), " "), alert)
					})
			})
		}
	}
	hears("watch began")
	metrics := func() string { return g.get("http://" + g.hosts["board.north"] + metricsPort + "/metrics") }
	g.contains(metrics(), "hustings_board_can_vote 1")

	g.check(g.nodes["issuer.east"].stop())
	g.check(g.nodes["issuer.south"].stop())
	hears("cannot-vote began: The election is held up. No member can vote now", "down issuer:3 began")
	g.await("the metric", func() bool { return strings.Contains(metrics(), `hustings_board_party_up{party="issuer:3"} 0`) })
	g.contains(metrics(), "hustings_board_can_vote 0", `hustings_board_party_up{party="issuer:2"} 1`)
	g.startNode("south", "issuer")
	hears("cannot-vote ended", "down issuer:3 ended: This trouble is over")

	// The test's certificate ends before the poll does, so every metric that the rules use has a value.
	exported := metrics()
	g.run("officer", "hustings officer stop --yes")
	g.check(watch.wait())
	hears("down issuer:1 ended", "watch ended: The result is final")
	rules, err := os.ReadFile("../../packaging/prometheus/alerts.yml")
	g.check(err)
	rules, _, _ = bytes.Cut(rules, []byte(groupRules)) // TestCharter checks those.
	exported += "hustings_board_page_changed"          // This one has a value only once a host has changed the page.
	g.contains(exported+g.get("http://"+g.hosts["mixer.north"]+metricsPort+"/metrics"), regexp.MustCompile(`hustings_\w+`).FindAllString(string(rules), -1)...)
}
