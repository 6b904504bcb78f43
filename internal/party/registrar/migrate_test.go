package registrar_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
)

// releasedFiles returns the members file and the journal as a release wrote them.
func releasedFiles(id *node.Identity, version int, rows string, events ...string) (members, journal string) {
	owner := fmt.Sprintf("%d %s %s\n", version, id.Election.ID, id.Self)
	members = "hustings-members " + owner + rows
	journal = "hustings-journal " + owner
	for _, event := range events {
		journal += fmt.Sprintf("\n%08x %s", crc32.ChecksumIEEE([]byte(event)), event)
	}
	return fmt.Sprintf("%s%x\n", members, sha256.Sum256([]byte(members))), journal
}

func TestAReleasedBookKeepsItsCodesAndItsHistory(t *testing.T) {
	p := newPoll(t, numbered(0, 4))
	p.first.send(everyone)
	slots := p.first.slots()
	var rows string
	for _, id := range slots {
		rows += fmt.Sprintf("%s\tMember %s\t%s@example.org\t1 Quay St\tLeith\x1f\x1fes\n", id, id[1:], id)
	}
	event := func(kind, id, rest string) string { return fmt.Sprint(kind, " ", slices.Index(slots, id), " ", rest) }
	members, journal := releasedFiles(p.first.id, 2, rows, "owned@1 4 0 ", "tested@1 0 0 ", event("mailed", "m0", "0 "),
		event("reminded@1800000000", "m0", "1 "), event("failed@2", "m1", "0 550 no such user"), event("printed@3", "m2", "0 "), event("mailed@4", "m3", "0 "))
	dir := t.TempDir()
	restore := func(members string) {
		write(filepath.Join(dir, "members"), members)
		write(filepath.Join(dir, "journal"), journal[:len(journal)-2]) // A crash tore the last line.
	}
	for _, damaged := range []string{strings.Replace(members, "m1@", "m2@", 1), members[:len(members)-65], members + "x\t\t\t\n"} {
		restore(damaged)
		_, err := openWithJournal(t, dir, t.TempDir(), p.first.id)
		wantError(t, err, "damaged")
	}
	restore(members)
	_, err := openWithJournal(t, dir, t.TempDir(), p.second.id)
	wantError(t, err, "another election or registrar")

	keys := t.TempDir()
	o := &office{t: t, id: p.first.id, dir: dir, keys: keys, smtp: p.second.smtp}
	o.use(must(openWithJournal(t, dir, keys, p.first.id)))
	if got := o.undelivered(); !slices.Equal(got, []string{"m1 failed 550 no such user", "m3 waiting"}) {
		t.Errorf("undelivered: %q", got)
	}
	if h := must(o.History(t.Context(), "m0")); len(h.Events) != 2 || !h.Events[0].Time.IsZero() || h.Events[1].Time.Unix() != 1800000000 || h.Address != "1 Quay St\nLeith" || h.Language != "es" {
		t.Errorf("got %+v", h)
	}
	wantTally(t, o.send(everyone), 1, 0)
	if len(o.smtp.All()) != 1 || o.code("m3") != p.first.code("m3") {
		t.Errorf("got the mails %v", o.smtp.All())
	}
	// A crash before the old files were destroyed must not undo what was done since.
	restore(members)
	o.reopen()
	wantTally(t, o.send(everyone), 0, 0)
	wantTally(t, must(o.Remind(t.Context(), o.server(), 1, letter.Options{})), 2, 0)
	check(o.Close())
	for _, name := range []string{"members", "journal"} {
		if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
			t.Errorf("the file %s is left", name)
		}
	}
}

func TestTheFactsInAReleasedKeyFolderGoToTheJournal(t *testing.T) {
	id := offlineIdentity(electiontest.New(t, electiontest.Config{}), 0)
	o := &office{t: t, id: id, dir: t.TempDir(), keys: t.TempDir()}
	members, _ := releasedFiles(id, 2, "a\tA\t\t\n")
	write(filepath.Join(o.dir, "members"), members)
	prefix := filepath.Join(o.keys, id.Election.ID.String())
	check(errors.Join(os.Mkdir(prefix+".desk", 0o700), os.Mkdir(prefix+".roll", 0o700)))
	write(prefix+".desk/clerks", fmt.Sprintf("hustings-clerks 1 %s\n%x Bo Lee\n", id.Election.ID, sha256.Sum256([]byte("SECRET"))))
	write(prefix+".roll/attestations", fmt.Sprintf("hustings-commits 1 %020d %010d\n", 3, crc32.ChecksumIEEE([]byte{7: 3})))
	write(prefix+".papers", "intended")
	write(prefix+".held-papers", "held")
	write(prefix+".salts.json", `{"version": 1, "restores": [{"slots": 1}]}`)
	o.use(must(openWithJournal(t, o.dir, o.keys, id)))
	if _, err := os.Stat(prefix + ".held-papers"); err == nil {
		t.Error("the papers are left in the key folder")
	}
	o.restore()
	got := must(o.clerks().Clerk("secret"))
	for _, name := range []string{"attestations", paper.IntentionNote, paper.HeldNote, "salts"} {
		got += fmt.Sprintf(", %.8s", must(o.Note(name)))
	}
	if want := `Bo Lee, 3, intended, held, {"versio`; got != want || o.Close() != nil {
		t.Errorf("got %s", got)
	}
}

func TestTheClerksOfTheThirdReleaseSignInUnlessALaterOneHasItsOwn(t *testing.T) {
	for hasFile, want := range map[bool]string{false: "Bo", true: ""} {
		id := offlineIdentity(electiontest.New(t, electiontest.Config{}), 0)
		dir, keys := t.TempDir(), t.TempDir()
		path, desk := filepath.Join(dir, "members.db"), filepath.Join(keys, id.Election.ID.String()+".desk")
		check(store.CreateMigrated(path, fmt.Sprint(id.Election.ID, " ", id.Self), store.Change{}))
		db := must(sqlite3.Open((&url.URL{Scheme: "file", OmitHost: true, Path: filepath.ToSlash(path), RawQuery: "vfs=hustings"}).String()))
		check(errors.Join(db.Exec(fmt.Sprintf("INSERT INTO clerks VALUES ('Bo', x'%x')", sha256.Sum256([]byte("SECRET")))), db.Close(), os.Mkdir(desk, 0o700)))
		if hasFile {
			write(filepath.Join(desk, "clerks"), fmt.Sprintf("hustings-clerks 1 %s\n", id.Election.ID))
		}
		book := must(openWithJournal(t, dir, keys, id))
		if name := must(book.Clerks().Clerk("secret")); name != want || book.Close() != nil {
			t.Errorf("the clerk is %q, want %q", name, want)
		}
	}
}

func TestAnUpgradeForgetsNoCorrectedTitleAndNoStrike(t *testing.T) {
	p := newPoll(t, "post,P,\nleft,L,\n")
	must(p.first.Strike(t.Context(), []string{"left"}))
	o, officer := p.first, p.Cluster().Identity(election.Party{Role: election.Officer})
	const title = "The right title"
	receipt := must(officer.Board.Post(t.Context(), officer.Sign(&election.Correct{Number: 1, Place: election.Place{Contest: election.WholeElection}, Text: title})))
	for must(o.Status(t.Context())); !o.HasRead(receipt.Index); {
		must(o.Status(t.Context()))
	}
	// The third release read that entry and kept nothing of it.
	path := filepath.Join(o.dir, "board")
	lines, view := strings.Split(read(path), "\n"), map[string]any{}
	check(json.Unmarshal([]byte(lines[1]), &view))
	delete(view, "titles")
	delete(view, "draws")
	old := fmt.Appendf(nil, "%s\n%s", lines[0], must(json.Marshal(view)))
	check(os.WriteFile(path, fmt.Appendf(old, "\n%x", sha256.Sum256(old)), 0o600))

	o.reopen()
	if got := must(o.Members([]string{"left"}))[0].State; got != registrar.Struck {
		t.Errorf("a struck member is %s", got)
	}
	files, _, err := o.Letters(t.Context(), t.TempDir(), everyone, letter.Options{})
	check(err)
	wantText(t, read(files[0]), title)
}
