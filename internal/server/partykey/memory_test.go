package partykey

import (
	"runtime"
	"testing"
)

// A party makes its backup and reads it, and may then wait for days at a question.
func TestBackupsKeepNoMemory(t *testing.T) {
	const passphrase = "correct horse battery staple"
	backup, err := Ring{AnyRole: Generate("North")}.Backup(passphrase)
	if err == nil {
		_, err = parseBackup(backup, func() (string, error) { return passphrase, nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	if held := (m.HeapSys - m.HeapReleased) >> 20; held > 128 {
		t.Errorf("the process holds %d MiB", held)
	}
}
