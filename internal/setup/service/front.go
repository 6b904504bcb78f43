package service

import (
	"context"
	"errors"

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

// copyFront leaves the unit stopped, so that it starts with these files and flags.
func (s *Systemd) copyFront(ctx context.Context, dir string, flags map[string]string) (Unit, error) {
	const name = "front"
	unit := s.unit(name)
	if _, err := setup.FilesIn(dir).LoadFront(); err != nil {
		return unit, err
	}
	options, local, err := unitOptions(flags)
	if err != nil {
		return unit, err
	}
	if err := s.prepare(ctx, unit.Name); err != nil {
		return unit, err
	}
	if err := errors.Join(s.run(ctx, "systemctl", "stop", unit.Name), durable.MkdirAll(s.state, 0o755)); err != nil {
		return unit, err
	}
	if err := errors.Join(copyAll(unit.Home, dir, setup.Files.KeyDir, setup.Files.Manifest, setup.Files.Network), copyAll(unit.Home, ".", local...)); err != nil {
		return unit, err
	}
	return unit, errors.Join(s.writeOptions(name, options), s.run(ctx, "chown", "-R", "hustings:", unit.Home))
}
