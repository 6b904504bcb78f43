package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// These are the steps of TestNothingConfirmedIsForgotten, and its checks against the ledger.

// pollScripts end with ten ballots online, of which one is against, and two envelopes that count.
func (h *history) pollScripts() [][]step {
	m := h.members
	return [][]step{
		{h.vote(m[0], "for")},
		{h.claim(m[1]), h.vote(m[1], "against")},
		{h.correct(m[2]), h.mailCode(m[2]), h.vote(m[2], "for")},
		{h.print(m[3]), h.recordEnvelope(m[3])},
		{h.print(m[4]), h.recordEnvelope(m[4]), h.cancel(m[4])},
		{h.print(m[5]), h.recordEnvelope(m[5]), h.vote(m[5], "for")},
		{h.print(m[6]), h.cancel(m[6]), h.mailCode(m[6]), h.print(m[6]), h.recordEnvelope(m[6])},
		{h.crowd(m[7:])},
		{h.addClerk("Sam")},
		{h.addClerk("Una"), h.removeClerk("Una")},
		{h.extend()},
	}
}

// countScript takes two papers that are against the motion.
func (h *history) countScript() []step {
	return []step{
		h.stopPoll(), h.markEnvelopes(),
		h.key("Pat", 1), h.key("Sam", 1), h.key("Sam", 2), h.key("Pat", 2),
		{name: "attest the papers", do: func(ctx context.Context, m *machine) error {
			_, err := h.asRegistrar(ctx, m, "paper keyed --out "+h.world.path("papers.csv"), "paper attest --yes "+h.world.path("papers.csv"))
			return err
		}},
		{name: "publish the papers", atBoard: true, do: func(ctx context.Context, m *machine) error {
			return h.asOfficer(ctx, m, "papers "+h.world.path("papers.csv"))
		}},
	}
}

// asRegistrar gives some commands, and returns what the last wrote.
func (h *history) asRegistrar(ctx context.Context, m *machine, commands ...string) (out string, err error) {
	for _, command := range commands {
		folder, keys := h.registrar(m)
		if out, err = m.try(ctx, folder, "hustings "+command+" --keys "+keys); err != nil {
			break
		}
	}
	return out, err
}

func (h *history) asOfficer(ctx context.Context, m *machine, command string) error {
	folder, keys := h.officer(m)
	_, err := m.try(ctx, folder, "hustings officer "+command+" --yes --keys "+keys)
	return err
}

func (h *history) asVoter(ctx context.Context, device, command string) (string, error) {
	return h.world.tryUntil(ctx, "devices/"+device, "hustings "+command+h.board())
}

// note changes the ledger if a step was confirmed.
func (h *history) note(err error, change func()) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil {
		change()
	}
	return err
}

const voting = "vote --yes --gap 0 --dir . --code "

func (h *history) claim(who *listedMember) step {
	return step{name: who.id + " claims", atBoard: true, do: func(ctx context.Context, _ *machine) error {
		_, err := h.asVoter(ctx, who.id, voting+who.code+" --claim-only")
		return h.note(err, func() { who.claimed = true })
	}}
}

func (h *history) vote(who *listedMember, answer string) step {
	return step{name: who.id + " votes", atBoard: true, do: func(ctx context.Context, _ *machine) error {
		out, err := h.asVoter(ctx, who.id, voting+who.code+" --mark rules="+answer)
		if strings.Contains(out, "your earlier ballot is saved") {
			err = nil // An earlier try was ended after it had stored its receipt.
		}
		return h.note(err, func() { who.claimed, who.answer = true, answer })
	}}
}

func (h *history) crowd(members []*listedMember) step {
	return step{name: "a crowd votes", atBoard: true, do: func(ctx context.Context, m *machine) error {
		var voters errgroup.Group
		for _, who := range members {
			voters.Go(func() error { return h.vote(who, "for").do(ctx, m) })
		}
		return voters.Wait()
	}}
}

// replaceCode notes a step after which a member's code is dead.
func (h *history) replaceCode(who *listedMember, do func() error) error {
	h.mu.Lock()
	old, mails := slices.Concat(who.deadCodes, h.codesMailed(who, 0)), len(h.mail.Messages())
	who.code = ""
	h.mu.Unlock()
	return h.note(do(), func() { who.deadCodes, who.mailedFrom = old, mails })
}

func (h *history) codesMailed(who *listedMember, from int) (codes []string) {
	for _, mail := range h.mail.Messages()[from:] {
		if mail.To == who.email && mail.Code() != "" {
			codes = append(codes, mail.Code())
		}
	}
	return codes
}

func (h *history) correct(who *listedMember) step {
	address := "right-" + who.email
	h.world.write("fix.csv", fmt.Sprintf("id,email\n%s,%s\n", who.id, address))
	return step{name: "correct " + who.id, do: func(ctx context.Context, m *machine) error {
		who.correcting = address
		err := h.replaceCode(who, func() error {
			_, err := h.asRegistrar(ctx, m, "roll correct --yes --replace 1 "+h.world.path("fix.csv"))
			return err
		})
		return h.note(err, func() { who.email, who.mailedFrom = address, 0 })
	}}
}

func (h *history) cancel(who *listedMember) step {
	return step{name: "cancel the paper of " + who.id, do: func(ctx context.Context, m *machine) error {
		err := h.replaceCode(who, func() error {
			_, err := h.asRegistrar(ctx, m, "roll reissue --yes --cancel-paper "+who.id)
			return err
		})
		return h.note(err, func() { who.returnCode = "" })
	}}
}

func (h *history) mailCode(who *listedMember) step {
	return step{name: "mail " + who.id, do: func(ctx context.Context, m *machine) error {
		_, err := h.asRegistrar(ctx, m, "roll send --yes --member "+who.id+h.mailFlags())
		return h.note(err, func() { h.readCode(who) })
	}}
}

func (h *history) mailFlags() string {
	return " --rate 1000 --from vote@club.test --smtp " + h.mail.URL
}

func (h *history) readCode(who *listedMember) {
	codes := slices.Compact(h.codesMailed(who, who.mailedFrom))
	if len(codes) != 1 || slices.Contains(who.deadCodes, codes[0]) {
		h.Errorf(forgotten+"%s was mailed the codes %q, after %q were replaced", who.id, codes, who.deadCodes)
		return
	}
	who.code = codes[0]
}

var (
	exportedReturnCode = regexp.MustCompile(`,(\w{4}(?:-\w{4}){5})[,\r]`)
	envelopeNumber     = regexp.MustCompile(`(?:Recorded\. Write|already recorded, as envelope) (\d+)`)
)

func (h *history) print(who *listedMember) step {
	return step{name: "print for " + who.id, do: func(ctx context.Context, m *machine) error {
		folder := h.TempDir() + "/merge"
		if _, err := h.asRegistrar(ctx, m, "roll export --yes --member "+who.id+" --out "+folder); err != nil {
			return err
		}
		file, err := h.world.tryUntil(ctx, "", "cat "+folder+"/*.csv")
		return h.note(err, func() { who.returnCode = exportedReturnCode.FindStringSubmatch(file)[1] })
	}}
}

// scan records an envelope at the desk, and returns its number.
func (h *history) scan(ctx context.Context, m *machine, code string) (number int, isNew bool, err error) {
	page, err := h.atDesk(ctx, m, "Pat", "/envelopes", url.Values{"code": {code}})
	if found := envelopeNumber.FindStringSubmatch(page); found != nil {
		number, err = strconv.Atoi(found[1])
		return number, strings.HasPrefix(found[0], "Recorded"), err
	}
	return 0, false, errors.Join(err, errors.New(page))
}

func (h *history) recordEnvelope(who *listedMember) step {
	return step{name: "record the envelope of " + who.id, do: func(ctx context.Context, m *machine) error {
		number, _, err := h.scan(ctx, m, who.returnCode)
		return h.note(err, func() {
			if number != len(h.envelopes)+1 {
				h.Errorf(forgotten+"the envelope after number %d has the number %d", len(h.envelopes), number)
			}
			h.envelopes = append(h.envelopes, postedEnvelope{number, who, who.returnCode})
		})
	}}
}

func (h *history) key(clerk string, paper int) step {
	return step{name: fmt.Sprint(clerk, " keys paper ", paper), do: func(ctx context.Context, m *machine) error {
		page, err := h.atDesk(ctx, m, clerk, "/papers", url.Values{"number": {fmt.Sprint(paper)}, "m1.2": {"1"}})
		if !strings.Contains(page, "two clerks agree") && !strings.Contains(page, "Another clerk must key it too") {
			return errors.Join(err, errors.New(page))
		}
		return h.note(nil, func() { h.keyings++ })
	}}
}

func (h *history) addClerk(name string) step {
	return step{name: "add the clerk " + name, do: func(ctx context.Context, m *machine) error {
		folder, keys := h.registrar(m)
		out, err := m.try(ctx, folder, fmt.Sprintf("hustings roll desk add '%s' --keys %s 2>errors || { cat errors; false; }", name, keys))
		return h.note(err, func() { h.passwords[name], h.isClerk[name] = strings.TrimSpace(out), true })
	}}
}

func (h *history) removeClerk(name string) step {
	return step{name: "remove the clerk " + name, do: func(ctx context.Context, m *machine) error {
		_ = h.note(nil, func() { delete(h.isClerk, name) }) // It returns its argument.
		out, err := h.asRegistrar(ctx, m, "roll desk remove "+name)
		if strings.Contains(out, "no clerk has the name") {
			err = nil // An earlier try was stored.
		}
		return h.note(err, func() { h.isClerk[name] = false })
	}}
}

func (h *history) extend() step {
	until := time.Now().AddDate(0, 0, 30).UTC().Truncate(time.Hour)
	return step{name: "extend the poll", atBoard: true, do: func(ctx context.Context, m *machine) error {
		err := h.asOfficer(ctx, m, fmt.Sprintf("extend --until '%s UTC'", until.Format("2006-01-02 15:04")))
		return h.note(err, func() { h.extendedUntil = until })
	}}
}

func (h *history) stopPoll() step {
	return step{name: "stop the poll", atBoard: true, do: func(ctx context.Context, m *machine) error {
		if err := h.asOfficer(ctx, m, "stop"); err != nil {
			return err
		}
		_, err := h.world.tryUntil(ctx, "", "until hustings status "+h.url()+" | grep -q 'stay sealed'; do sleep 0.2; done")
		return err
	}}
}

func (h *history) markEnvelopes() step {
	return step{name: "mark the envelopes", do: func(ctx context.Context, m *machine) error {
		if _, err := h.asRegistrar(ctx, m, "paper mark --yes --out "+h.world.path("marked.csv")); err != nil {
			return err
		}
		file, err := h.world.tryUntil(ctx, "", "cat marked.csv")
		return h.note(err, func() {
			for _, e := range h.envelopes {
				action := map[bool]string{true: "open", false: "set aside"}[e.code == e.member.returnCode && !e.member.claimed]
				if !strings.Contains(file, fmt.Sprintf("\n%d,%s,", e.number, action)) {
					h.Errorf(forgotten+"the envelope of %s is not marked %q:\n%s", e.member.id, action, file)
				}
			}
		})
	}}
}

// ask gives a command that only reads.
func (h *history) ask(m *machine, command string) string {
	out, err := h.asRegistrar(h.Context(), m, command)
	if err != nil {
		h.Fatalf("%v\n%s", err, m.said())
	}
	return out
}

// checkBook compares a machine that has recovered with the ledger.
func (h *history) checkBook(m *machine) {
	listing, clerks := h.ask(m, "roll list"), h.ask(m, "roll desk clerks")
	for _, who := range h.members {
		row := regexp.MustCompile(`(?m)^.*\b` + who.id + `,.*$`).FindString(listing)
		if !strings.Contains(row, ","+who.email) && (who.correcting == "" || !strings.Contains(row, ","+who.correcting)) {
			h.Errorf(forgotten+"the address of %s is %s:\n%s", who.id, who.email, listing)
		}
		if who.code != "" && !regexp.MustCompile(`,(mailed|exported|claimed)\b`).MatchString(row) {
			h.Errorf(forgotten+"%s has been mailed:\n%s", who.id, listing)
		}
	}
	for name, isClerk := range h.isClerk {
		if strings.Contains(clerks, name) != isClerk {
			h.Errorf(forgotten+"whether %s is a clerk is %t:\n%s", name, isClerk, clerks)
		}
	}
	for _, who := range h.members {
		if who.answer != "" && h.holdsBoard() && !who.isChecked {
			h.checkReceipt(who)
		}
	}
	if h.keyings > 0 {
		// It refuses while a paper has only one keying. A keying that was not confirmed may be there too.
		out, _ := h.asRegistrar(h.Context(), m, "paper keyed --out "+h.TempDir()+"/papers.csv")
		stages := []string{"such as number 1", "Papers written: 1", "such as number 2", "Papers written: 2"}
		if !slices.ContainsFunc(stages[h.keyings-1:], func(stage string) bool { return strings.Contains(out, stage) }) {
			h.Errorf(forgotten+"clerks have made %d keyings:\n%s", h.keyings, out)
		}
	}
	if h.Failed() {
		h.FailNow()
	}
}

func (h *history) checkReceipt(who *listedMember) {
	who.isChecked = true
	if _, err := h.asVoter(h.Context(), who.id, "receipt */*/receipt"); err != nil {
		h.Errorf(forgotten+"the receipt of %s: %v", who.id, err)
	}
}

// checkResult ends the test. Every receipt must be on the record, no code may work twice, and old copies must give the same result.
func (h *history) checkResult() {
	result := h.declaration()
	for _, want := range []string{"Credentials  10 (0 unused)", "9  For", "3  Against", "Extended to " + h.extendedUntil.Format("2 January 2006")} {
		if !strings.Contains(result, want) {
			h.Errorf(forgotten+"the result lacks %q:\n%s", want, result)
		}
	}
	for _, who := range h.members {
		if who.answer != "" {
			h.checkReceipt(who)
		}
		for _, code := range slices.Compact(who.deadCodes) {
			if out, _ := h.asVoter(h.Context(), "check", voting+code+" --check"); !strings.Contains(out, "has been replaced") {
				h.Errorf(forgotten+"a code of %s was replaced:\n%s", who.id, out)
			}
		}
	}
	if page, _ := h.atDesk(h.Context(), h.machine, "Una", "/", nil); !strings.Contains(page, "no clerk") {
		h.Errorf(forgotten+"a clerk who was removed signs in:\n%s", page)
	}
	if !h.holdsBoard() {
		return
	}
	for _, snapshot := range []string{h.snapshots[0], h.snapshots[len(h.snapshots)-1]} {
		h.machine.kill()
		h.copyTo(h.machine, snapshot)
		h.boot(h.machine)
		if again := h.declaration(); again != result {
			h.Errorf(forgotten+"%s gives another result:\n%s\nThe first was:\n%s", snapshot, again, result)
		}
	}
}

func (h *history) declaration() string {
	return h.world.run("", "hustings verify --follow "+h.url()+" 2>errors || { cat errors; false; }")
}
