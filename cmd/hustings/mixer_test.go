package main

import (
	"errors"
	"path/filepath"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/setup/join"
)

func TestEraseFindsTheMixerFromItsGroupsFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	progress, err := join.OpenProgress("mixer")
	if err != nil {
		t.Fatal(err)
	}
	progress.Role = election.Mixer
	if err := errors.Join(progress.Save(), progress.Close()); err != nil {
		t.Fatal(err)
	}
	for given, want := range map[string]string{"--wait=1s": filepath.Join("mixer", "data"), "--keys=other": "data"} {
		cmd := newEraseCommand()
		if err := errors.Join(cmd.ParseFlags([]string{given}), cmd.PreRunE(cmd, nil)); err != nil || cmd.Flag("data").Value.String() != want {
			t.Errorf("with %s, the data folder is %s: %v", given, cmd.Flag("data").Value, err)
		}
	}
}
