package join

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/setup"
	"hustings/internal/testkit/votertest"
)

// The name of a draw makes a file of one slot longer than one of two that has none.
func TestALongerFileWithFewerSlotsDoesNotReplaceTheBackups(t *testing.T) {
	t.Chdir(t.TempDir())
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	p := votertest.StartWithoutRoll(t, election.TestSmall)
	id := p.Registrar(0)
	book, errBook := registrar.Open(rollFolder, setup.Files.KeyDir, id)
	list, errList := members.Read(strings.NewReader("id,name\n1,Ann\n"), members.Options{})
	progress, errProgress := OpenProgress(".")
	own, errChannel := id.Channel(id.Self)
	check(errBook, errList, errProgress, errChannel)
	defer func() { check(book.Close(), progress.Close()) }()
	_, err := book.Import(t.Context(), list, registrar.ImportOptions{Slots: registrar.SlotsIn(fmt.Appendf(nil, "hustings-slots 3 %s 1 %x\n1\n", p.ID, election.Draw{1}))})
	held := fmt.Appendf(nil, "hustings-slots 3 %s 2\n1\n2\n", p.ID)
	progress.Role = election.Registrar
	progress.Election = p.ID
	check(err, os.WriteFile("backup", nil, 0o600), os.WriteFile("backup"+slotsSuffix, own.Seal(nil, held, nil), 0o600), progress.noteBackup("backup"))
	if err := BackUpSlots(book); err == nil || !strings.Contains(err.Error(), "has more slots") {
		t.Errorf("got %v", err)
	}
}

func TestASecondElectionLeavesTheSlotsOfTheFirstBesideTheBackup(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	backup := filepath.Join(t.TempDir(), "backup")
	check(os.WriteFile(backup, nil, 0o600))
	var ids []*node.Identity
	for i := range 2 {
		t.Chdir(t.TempDir())
		p := votertest.StartWithoutRoll(t, election.TestSmall, func(m *election.Manifest) { m.Title = fmt.Sprint("Election ", i) })
		id := p.Registrar(0)
		book, errBook := registrar.Open(rollFolder, setup.Files.KeyDir, id)
		list, errList := members.Read(strings.NewReader("id,name\n1,Ann\n"), members.Options{})
		progress, errProgress := OpenProgress(".")
		check(errBook, errList, errProgress)
		_, err := book.Import(t.Context(), list, registrar.ImportOptions{Slots: registrar.SlotsIn(fmt.Appendf(nil, "hustings-slots 3 %s 1\n1\n", p.ID))})
		progress.Role = election.Registrar
		progress.Election = p.ID
		check(err, progress.noteBackup(backup), BackUpSlots(book), BackUpSlots(book), book.Close(), progress.Close())
		ids = append(ids, id)
	}
	for i, id := range ids {
		if slots, err := backedUpSlots(id, backup).Count(); err != nil || slots != 1 {
			t.Errorf("election %d: %v", i, err)
		}
	}
}
