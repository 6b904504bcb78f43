// Package service hands the nodes that have joined in the working folder over to systemd.
//
// A node is moved, not copied: its old key is destroyed before the service starts, so that
// no two nodes can run with it, and so that a mixer's erasure leaves no copy behind.
package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/setup/join"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// acmeCache is the flag that names the folder of certificates which a group's nodes share.
const acmeCache = "acme-cache"

// misread holds the characters that cannot stand in a word of a unit's OPTIONS.
const misread = " \t\r\n\"'\\$"

// Systemd is a machine on which the unit hustings@.service can run.
type Systemd struct {
	// LeaveRunning keeps Install from restarting a node that is running already, and from touching a front.
	LeaveRunning bool

	// state holds a folder for each role, and config a file of its flags. units is for the unit that InstallRoll writes.
	state, config, units string
	// run runs one of the system's programs.
	run func(ctx context.Context, name string, args ...string) error
	// settle is how long a node that is going to fail is given to do so.
	settle time.Duration
}

// ThisMachine fails unless systemd is running, and this process may install a service. Outside tests, root is "/".
func ThisMachine(root string) (*Systemd, error) {
	if _, err := os.Stat(filepath.Join(root, "run/systemd/system")); err != nil {
		return nil, errors.New("systemd is not running on this machine: have its own service manager run each node's command, such as 'hustings board', in that node's folder")
	} else if os.Geteuid() != 0 && root == "/" {
		return nil, errors.New("only root can install a service: give the command with sudo")
	}
	return &Systemd{
		state: filepath.Join(root, "var/lib/hustings"), config: filepath.Join(root, "etc/hustings"), units: filepath.Join(root, "etc/systemd/system"),
		run: runProgram, settle: 3 * time.Second,
	}, nil
}

func runProgram(ctx context.Context, name string, args ...string) error {
	if out, err := exec.CommandContext(ctx, name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", name, strings.Join(args, " "), err, strings.TrimSpace(string(out)))
	}
	return nil
}

// A Unit is an installed service.
type Unit struct {
	Name, Home string
	// Copies are the files of its certificate that it reads in Home, and no longer where they were.
	Copies []string
}

func (s *Systemd) unit(name string) Unit {
	return Unit{Name: "hustings@" + name, Home: filepath.Join(s.state, name)}
}

// ErrNoNode is the error of Install in a folder that has none.
var ErrNoNode = errors.New("there is no node to install")

// Install moves every node, and any front that was restored beside them, and starts their units. It can be repeated.
func (s *Systemd) Install(ctx context.Context) (units []Unit, err error) {
	joined, errJoined := join.FindJoined()
	front, errFront := join.ReadSteps(join.FrontFolder)
	if err := errors.Join(errJoined, errFront); err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(slices.Clone(joined), func(j join.Joined) bool { return !node.IsOnline(j.Role) || j.Left || j.IsErased() })
	switch {
	case slices.ContainsFunc(nodes, func(j join.Joined) bool { return !j.Done }):
		return nil, errors.New("this party has steps left: run 'hustings join' until it says that the node is set up")
	case front.Done:
	case len(joined) == 0:
		return nil, fmt.Errorf("%w, since no party has joined in this folder: run this where you ran 'hustings join'", ErrNoNode)
	case len(nodes) == 0:
		return nil, fmt.Errorf("%w, since the role %s runs no server here", ErrNoNode, joined[0].Role)
	}
	for _, j := range nodes {
		moved, err := setup.FilesIn(cmp.Or(j.Service, j.Dir)).IsSuperseded()
		if err != nil {
			return nil, err
		} else if moved {
			continue
		}
		unit := s.unit(string(j.Role))
		if err := s.installNode(ctx, j.Dir, &unit); err != nil {
			return nil, err
		}
		units = append(units, unit)
	}
	if len(units) == 0 && !front.Done {
		return nil, fmt.Errorf("%w, since each that joined in this folder %w", ErrNoNode, identity.ErrSuperseded)
	}
	if front.Done && !s.LeaveRunning {
		unit, err := s.copyFront(ctx, join.FrontFolder, front.Options)
		if err != nil {
			return nil, err
		}
		units = append(units, unit)
	}
	return units, s.start(ctx, units...)
}

func (s *Systemd) installNode(ctx context.Context, dir string, unit *Unit) error {
	progress, err := join.OpenProgress(dir)
	if err != nil {
		return fmt.Errorf("%w\nStop 'hustings join' first", err)
	}
	defer progress.Close()
	if err := s.prepare(ctx, unit.Name); err != nil {
		return err
	}
	return s.move(ctx, dir, progress, unit)
}

// prepare makes sure of the unit and its user.
func (s *Systemd) prepare(ctx context.Context, unit string) error {
	if err := errors.Join(s.run(ctx, "systemctl", "daemon-reload"), s.run(ctx, "systemctl", "cat", unit), s.run(ctx, "systemd-sysusers", "hustings.conf")); err != nil {
		return fmt.Errorf("%w\nRun install.sh, or 'make install', which installs the unit and its user", err)
	}
	return durable.MkdirAll(s.config, 0o755)
}

func (s *Systemd) writeOptions(name, options string) error {
	return durable.WriteFile(filepath.Join(s.config, name+".env"), []byte("OPTIONS="+options+"\n"), 0o644)
}

func (s *Systemd) move(ctx context.Context, dir string, progress *join.Progress, unit *Unit) error {
	home, keys, data := unit.Home, setup.FilesIn(dir).KeyDir, filepath.Join(dir, join.DataFolder)
	lock, err := durable.Lock(data) // A node that was started by its own command holds this.
	if err != nil {
		return err
	}
	defer lock.Close()
	options, local, err := unitOptions(progress.Options)
	if err != nil {
		return err
	}
	unit.Copies = local
	copied, err := holdsNode(home, keys, progress)
	if err != nil {
		return err
	}
	// From here on 'hustings join' refuses to run the node, so the copy cannot fall behind.
	progress.Service = home
	if err := progress.Save(); err != nil {
		return err
	}
	if !copied {
		if err := errors.Join(s.shareCertificates(ctx, progress.Options), copyNode(home, dir, local)); err != nil {
			return err
		}
	}
	unowned, err := renewCopies(home, progress.Options)
	if err != nil {
		return err
	}
	// The operator may have edited the flags since an earlier run finished.
	if _, err := partykey.Load(keys); err == nil {
		if err := s.writeOptions(string(progress.Role), options); err != nil {
			return err
		}
		unowned = []string{"."}
	}
	for _, name := range unowned {
		if err := s.run(ctx, "chown", "-R", "hustings:", filepath.Join(home, name)); err != nil {
			return err
		}
	}
	return errors.Join(eachFile(keys, durable.Shred), os.RemoveAll(data))
}

// shareCertificates gives the services the certificates that a group's nodes have got so far.
func (s *Systemd) shareCertificates(ctx context.Context, flags map[string]string) error {
	if flags[acmeCache] == "" {
		return nil
	}
	shared := filepath.Join(s.state, join.ACMEFolder)
	if err := errors.Join(durable.MkdirAll(s.state, 0o755), durable.MkdirAll(shared, 0o700), copyAll(shared, flags[acmeCache], ".")); err != nil {
		return err
	}
	return s.run(ctx, "chown", "-R", "hustings:", shared)
}

func (s *Systemd) start(ctx context.Context, units ...Unit) error {
	verb := "restart"
	if s.LeaveRunning {
		verb = "start"
	}
	for _, unit := range units {
		if err := errors.Join(s.run(ctx, "systemctl", "enable", unit.Name), s.run(ctx, "systemctl", verb, unit.Name)); err != nil {
			return err
		}
	}
	for range 10 { // A node that fails is active for a moment after each restart.
		wait.Sleep(ctx, s.settle/10)
		for _, unit := range units {
			if err := s.run(ctx, "systemctl", "is-active", unit.Name); err != nil {
				return fmt.Errorf("%w\n'journalctl -u %s' says why. The user hustings must be able to read any certificate outside the node's folder", err, unit.Name)
			}
		}
	}
	return nil
}

// unitOptions returns a node's flags as systemd reads them, and the files in its folder that they name.
func unitOptions(flags map[string]string) (options string, local []string, err error) {
	var words []string
	for _, name := range slices.Sorted(maps.Keys(flags)) {
		value := flags[name]
		switch {
		case name == "public" || name == "peer":
			continue // The address book has them, and they would undo any later move.
		case name == acmeCache:
			value = filepath.Join("..", join.ACMEFolder) // The unit lets a node write there.
		case slices.Contains(certificateFlags, name):
			if value, err = followOut(value); err != nil {
				return "", nil, err
			} else if filepath.IsLocal(value) {
				local = append(local, value)
			}
		}
		if strings.ContainsAny(value, misread) {
			return "", nil, fmt.Errorf("systemd would misread --%s %q: join again with a value that has no space, quote, backslash or dollar sign", name, value)
		}
		words = append(words, "--"+name+"="+value)
	}
	return strings.Join(words, " "), local, nil
}

// holdsNode reports whether an earlier run has copied the node to home. It refuses a home that holds anything else.
func holdsNode(home, keys string, progress *join.Progress) (bool, error) {
	if entries, _ := os.ReadDir(home); len(entries) == 0 { // The copy fails on one that cannot be read.
		return false, nil
	}
	e, err := node.Files{Manifest: filepath.Join(home, setup.Files.Manifest)}.Election()
	key, keyErr := partykey.Load(filepath.Join(home, setup.Files.KeyDir))
	own, ownErr := partykey.Load(keys)
	if progress.Service != home || err != nil || keyErr != nil || e.ID != progress.Election || ownErr == nil && own.Card() != key.Card() {
		return false, fmt.Errorf("%s holds another node: once its election is over, stop its service and move that folder away", home)
	}
	return true, nil
}

// copyNode makes home a whole copy of the node, with some more files, or leaves it empty.
func copyNode(home, dir string, more []string) error {
	staged := home + ".new"
	if err := errors.Join(eachFile(staged, durable.Shred), os.RemoveAll(staged), durable.MkdirAll(filepath.Dir(home), 0o755)); err != nil {
		return err
	}
	if _, err := partykey.Load(setup.FilesIn(dir).KeyDir); err != nil {
		return err
	}
	if err := errors.Join(copyAll(staged, dir, setup.Files.KeyDir, setup.Files.Manifest, setup.Files.Network, join.DataFolder), copyAll(staged, ".", more...)); err != nil {
		return err
	}
	if err := os.Remove(home); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(staged, home); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(home))
}
