package service

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"hustings/internal/setup"
	"hustings/internal/util/durable"
)

// InstallFront is Install for the front in the working folder, which will run with some flags.
// Two copies of a front do no harm, so it leaves that folder, and can be repeated with other flags.
func (s *Systemd) InstallFront(ctx context.Context, flags map[string]string) (Unit, error) {
	unit, err := s.copyFront(ctx, ".", flags)
	if err != nil {
		return unit, err
	}
	return unit, s.start(ctx, unit)
}

// InstallCodePage is InstallFront for the code page at an address. It takes only the manifest from the working folder.
func (s *Systemd) InstallCodePage(ctx context.Context, address string, flags map[string]string) (Unit, error) {
	if strings.ContainsAny(address, misread) {
		return Unit{}, fmt.Errorf("systemd would misread the address %q", address)
	}
	unit, err := s.copyStateless(ctx, stateless{name: "code-page", argument: address, dir: ".", files: []string{setup.Files.Manifest}, flags: flags})
	if err != nil {
		return unit, err
	}
	return unit, s.start(ctx, unit)
}

func (s *Systemd) copyFront(ctx context.Context, dir string, flags map[string]string) (Unit, error) {
	if _, err := setup.FilesIn(dir).LoadFront(); err != nil {
		return Unit{}, err
	}
	files := []string{setup.Files.KeyDir, setup.Files.Manifest, setup.Files.Network}
	return s.copyStateless(ctx, stateless{name: "front", dir: dir, files: files, flags: flags})
}

// stateless is a command that stores nothing, and the files in a folder that it needs.
type stateless struct {
	name, argument, dir string
	files               []string
	flags               map[string]string
}

// copyStateless leaves the unit stopped, so that it starts with these files and flags.
func (s *Systemd) copyStateless(ctx context.Context, c stateless) (Unit, error) {
	unit := s.unit(c.name)
	options, local, err := unitOptions(c.flags)
	if err != nil {
		return unit, err
	}
	unit.Copies = local
	if err := s.prepare(ctx, unit.Name); err != nil {
		return unit, err
	}
	if err := errors.Join(s.run(ctx, "systemctl", "stop", unit.Name), durable.MkdirAll(s.state, 0o755)); err != nil {
		return unit, err
	}
	if err := errors.Join(copyAll(unit.Home, c.dir, c.files...), copyAll(unit.Home, ".", local...)); err != nil {
		return unit, err
	}
	if err := s.writeOptions(c.name, strings.TrimSpace(c.argument+" "+options)); err != nil {
		return unit, err
	}
	return unit, s.run(ctx, "chown", "-R", "hustings:", unit.Home)
}
