package service

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/setup/join"
)

// A sender's name and a password hold every character that means something to systemd.
func TestTheRollsUnit(t *testing.T) {
	m := newMachine(t, func(*join.Steps) {})
	m.units = t.TempDir()
	m.run = func(context.Context, string, ...string) error { return nil }
	_, err := m.InstallRoll(t.Context(), []string{"--contact=a\nUser=0"}, nil)
	if err == nil {
		t.Error("a flag can add a line to the unit")
	}
	_, err = m.InstallRoll(t.Context(), []string{`--from="A\B" 100%s $HOME <a@b.test>`}, map[string]string{"PASSWORD": `hunter2 "\$`})
	m.check(err)
	path := filepath.Join(m.units, "hustings-roll.service")
	if unit := m.read(path); !strings.Contains(unit, ` "roll" "serve" "--from=\"A\\B\" 100%%s $$HOME <a@b.test>"`+"\n") || strings.Contains(unit, "hunter2") {
		t.Error(unit)
	}
	secrets, err := os.Stat(filepath.Join(m.config, "roll.env"))
	m.check(err)
	if text := m.read(m.config, "roll.env"); text != `PASSWORD="hunter2 \"\\\$"`+"\n" || secrets.Mode().Perm() != 0o600 {
		t.Errorf("%s with the mode %v", text, secrets.Mode())
	}
	t.Run("systemd", func(t *testing.T) {
		analyze, err := exec.LookPath("systemd-analyze")
		if err != nil {
			t.Skip("there is no systemd-analyze")
		}
		if out, err := exec.Command(analyze, "verify", path).CombinedOutput(); err != nil || strings.Contains(string(out), "hustings-roll") {
			t.Errorf("%v: %s", err, out)
		}
	})
}
