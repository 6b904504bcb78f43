package registrar_test

import (
	"strings"
	"sync"
	"testing"

	"hustings/internal/party/registrar/smtptest"
)

func TestANoticeOutlivesALostLetter(t *testing.T) {
	p := newPostalPoll(t)
	o, member := p.first, []string{"m0"}
	o.letterFor("m0")
	must(o.CancelPaper(t.Context(), member))
	o.letterFor("m0")
	must(o.Reissue(t.Context(), member))
	next, code := o.letterFor("m0")
	if !strings.Contains(next, "vote again") {
		t.Error("the letter that replaces the lost one has no notice")
	}
	p.counts(code)
	must(o.Reissue(t.Context(), member))
	if last, _ := o.letterFor("m0"); strings.Contains(last, "vote again") {
		t.Error("a member whose new envelope has come is told to vote again")
	}
}

func TestAMailFromBeforeACancellationIsNoNotice(t *testing.T) {
	o := newPostalPoll(t).first
	o.letterFor("m0")
	must(o.Reissue(t.Context(), []string{"m0"}))
	other := o.another()
	correct := sync.OnceFunc(func() { other.correct("id,address\nm0,9 New Road\n") })
	o.smtp = smtptest.Start(t, smtptest.Options{Screen: func(m smtptest.Message) error {
		if m.To == "m0@example.org" {
			correct()
		}
		return nil
	}})
	o.send(only("m0"))
	wantText(t, o.exported(only("m0"))[0]["notice"], "will not count")
}

func TestAnExportOfTheFifthReleaseIsNoNotice(t *testing.T) {
	o := newPostalPoll(t).first
	o.exported(everyone)
	must(o.CancelPaper(t.Context(), []string{"m0"}))
	check(o.NoteOldExport("m0"))
	check(o.NoteUpgrade())
	o.reopen()
	if rows := o.exported(everyone); len(rows) != 1 || !strings.Contains(rows[0]["notice"], "will not count") {
		t.Errorf("the next export has %v", rows)
	}
	if rows := o.exported(everyone); len(rows) != 0 {
		t.Errorf("the one after it has %v", rows)
	}
}
