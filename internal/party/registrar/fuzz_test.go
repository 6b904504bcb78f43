package registrar_test

import (
	"context"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"hustings/internal/party/registrar/importing"
	"hustings/internal/testkit/electiontest"
)

// FuzzBook gives a registrar any members file and journal of an earlier release.
func FuzzBook(f *testing.F) {
	id := offlineIdentity(electiontest.New(f, electiontest.Config{}), 0)
	rows, events := releasedFiles(id, 2, "a\tA\t\t\nb\tB\t\t\nc\tC\t\t\n", "owned@1 3 0 ", "failed@1 2 1 550 no")
	f.Add(rows, events)
	f.Fuzz(func(t *testing.T, rows, events string) {
		dir := t.TempDir()
		write(filepath.Join(dir, "members"), rows)
		write(filepath.Join(dir, "journal"), events)
		if book, err := openWithJournal(t, dir, t.TempDir(), id); err == nil && (book.Close() != nil || book.Len() != 3) {
			t.Fatalf("a book of 3 members now has %d", book.Len())
		}
	})
}

// ended returns a context in which nothing waits for a board.
func ended(t *testing.T) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return ctx
}

// FuzzSlotFile gives the second registrar any slots from the first.
func FuzzSlotFile(f *testing.F) {
	id := offlineIdentity(electiontest.New(f, electiontest.Config{}), 1)
	f.Add("m2\nm0\nm1\n")
	f.Fuzz(func(t *testing.T, slots string) {
		book := must(openWithJournal(t, t.TempDir(), t.TempDir(), id))
		defer book.Close()
		file := []byte("hustings-slots 1 " + id.Election.ID.String() + "\n" + slots)
		if _, err := importing.New(book).Import(ended(t), list(numbered(0, 3)), importing.ImportOptions{Slots: importing.SlotsIn(file)}); (err == nil) != (book.Len() == 3) {
			t.Fatalf("3 members have %d slots, with the error %v", book.Len(), err)
		}
	})
}

// ownScript is the one with which each page ends.
var ownScript = regexp.MustCompile(`</main>\s*<script>onpageshow[^<]*</script>\s*$`)

// FuzzDesk has a clerk and a stranger send any search and any form.
func FuzzDesk(f *testing.F) {
	o := startPoll(f, numbered(0, 3)).first
	deskURL := o.openDesk()
	ann, stranger := o.signIn(deskURL, "Ann"), o.signIn(deskURL, "Bo")
	check(o.clerks().RemoveClerk("Bo"))
	f.Add(`find=m0@example.org+"+OR+*&id=m0&done=mail`, "action=print")
	f.Add("find=<script>&id=m1", "action=correct&email=zo%C3%AB@b%C3%BCcher.example&address=<script>%0D%0A1+Quay+St")
	f.Add("id=m2", "action=mail&sure-mail=&email=m2@example.org&shown-email=m2@example.org&credential=x")
	f.Fuzz(func(t *testing.T, rawQuery, rawForm string) {
		query, _ := url.ParseQuery(rawQuery) // A browser sends only the fields that are well formed.
		form, _ := url.ParseQuery(rawForm)
		for path, form := range map[string]url.Values{"/?": nil, "/member?": nil, "/letter?": nil, "/member?&": form} {
			if text := ann.visit(path+query.Encode(), form); strings.Contains(ownScript.ReplaceAllString(text, ""), "<script") {
				t.Fatalf("a clerk's text became markup: %s", text)
			}
			if text := stranger.visit(path+query.Encode(), form); strings.Contains(text, "Member ") {
				t.Fatalf("a stranger got %s", text)
			}
		}
		if _, err := o.Search(t.Context(), query.Get("find"), 1); err != nil {
			t.Fatalf("the search failed: %v", err)
		}
	})
}

// FuzzSlotHeading gives the second registrar any end of a slot file's first line, which has the name of the draw.
func FuzzSlotHeading(f *testing.F) {
	id := offlineIdentity(electiontest.New(f, electiontest.Config{}), 1)
	f.Add(uint8(3), " 0 000102030405060708090a0b0c0d0e0f\nm2\nm0\nm1\n")
	f.Add(uint8(2), "\nm2\nm0\nm1\n")
	f.Fuzz(func(t *testing.T, version uint8, rest string) {
		book := must(openWithJournal(t, t.TempDir(), t.TempDir(), id))
		defer book.Close()
		file := []byte("hustings-slots " + string(rune('0'+version%5)) + " " + id.Election.ID.String() + rest)
		if _, err := importing.New(book).Import(ended(t), list(numbered(0, 3)), importing.ImportOptions{Slots: importing.SlotsIn(file)}); (err == nil) != (book.Len() == 3) {
			t.Fatalf("3 members have %d slots, with the error %v", book.Len(), err)
		}
	})
}
