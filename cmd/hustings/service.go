package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

func init() { register(newServiceCommand) }

// service installs a node where the unit hustings@.service expects it.
type service struct {
	// state holds a folder for each role, and config a file of its flags.
	state, config string
	// system runs one of the system's programs.
	system func(name string, args ...string) error
	// settle is how long a node that is going to fail is given to do so.
	settle time.Duration
}

func newServiceCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "service",
		Short: "Let systemd run the node that has joined in this folder",
		Long: "Moves the node's key and data to /var/lib/hustings/ROLE, writes its flags to /etc/hustings/ROLE.env, and\n" +
			"enables and starts hustings@ROLE. Stop 'hustings join' first, and run this as root. It can be repeated.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := os.Stat("/run/systemd/system"); err != nil {
				return withHint(errors.New("systemd is not running on this machine"), "have its own service manager run the node's command, such as 'hustings board', in this folder")
			} else if os.Geteuid() != 0 {
				return withHint(errors.New("only root can install a service"), "run 'sudo hustings service'")
			}
			s := service{state: "/var/lib/hustings", config: "/etc/hustings", settle: 3 * time.Second, system: func(name string, args ...string) error {
				if out, err := exec.CommandContext(cmd.Context(), name, args...).CombinedOutput(); err != nil {
					return fmt.Errorf("%s %s: %w: %s", name, strings.Join(args, " "), err, strings.TrimSpace(string(out)))
				}
				return nil
			}}
			role, err := s.install(cmd.Context())
			if err == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "hustings@%s is running, and starts with the machine. Its log: journalctl -u hustings@%[1]s\n"+
					"The node's folder is now %s. Run later commands there, with 'sudo -u hustings'.\n", role, filepath.Join(s.state, string(role)))
			}
			return err
		},
	}
}

// install moves the node in the working folder. The old key is destroyed before the service
// starts, so that no two nodes can run with it, and so that a mixer's erasure leaves no copy.
func (s service) install(ctx context.Context) (election.Role, error) {
	if _, err := os.Stat(joinFolder); err != nil {
		return "", withHint(errors.New("no party has joined in this folder"), "run this in the folder where you ran 'hustings join'")
	}
	progress, err := setup.OpenProgress(joinFolder)
	if err != nil {
		return "", err
	}
	defer progress.Close()
	role := progress.Role
	if role != "" && nodeRuns[role] == nil {
		return "", fmt.Errorf("the role %s runs no server", role)
	} else if !progress.Done {
		return "", withHint(errors.New("this party has steps left"), "run 'hustings join' until it says that the node is set up")
	}
	// A node that was started by its own command holds this.
	lock, err := durable.Lock("data")
	if err != nil {
		return "", err
	}
	defer lock.Close()
	options, local, err := serviceOptions(progress.Options)
	if err != nil {
		return "", err
	}
	unit, home := "hustings@"+string(role), filepath.Join(s.state, string(role))
	if err := errors.Join(s.system("systemctl", "daemon-reload"), s.system("systemctl", "cat", unit), s.system("systemd-sysusers", "hustings.conf")); err != nil {
		return "", withHint(err, "install.sh, or 'make install', installs the unit and its user")
	}
	if err := copyNode(home, progress.Election, local); err != nil {
		return "", err
	}
	if err := errors.Join(s.system("chown", "-R", "hustings:", home), durable.MkdirAll(s.config, 0o755)); err != nil {
		return "", err
	}
	if err := durable.WriteFile(filepath.Join(s.config, string(role)+".env"), []byte("OPTIONS="+options+"\n"), 0o644); err != nil {
		return "", err
	}
	if err := errors.Join(eachFile(usualFiles.KeyDir, durable.Shred), os.RemoveAll("data")); err != nil {
		return "", err
	}
	if err := errors.Join(s.system("systemctl", "enable", unit), s.system("systemctl", "restart", unit)); err != nil {
		return "", err
	}
	for range 10 { // A node that fails is active for a moment after each restart.
		wait.Sleep(ctx, s.settle/10)
		if err := s.system("systemctl", "is-active", unit); err != nil {
			return "", withHint(err, "'journalctl -u "+unit+"' says why; the user hustings must be able to read any certificate outside the node's folder")
		}
	}
	return role, nil
}

// serviceOptions returns a node's flags as systemd reads them, and the files in its folder that they name.
func serviceOptions(flags map[string]string) (options string, local []string, err error) {
	var words []string
	for _, name := range slices.Sorted(maps.Keys(flags)) {
		value := flags[name]
		if name == "tls-cert" || name == "tls-key" {
			if filepath.IsLocal(value) {
				local = append(local, value)
			} else if value, err = filepath.Abs(value); err != nil {
				return "", nil, err
			}
		}
		if strings.ContainsAny(value, " \t\r\n\"'\\$") {
			return "", nil, fmt.Errorf("systemd would misread --%s %q: join again with a value that has no space, quote, backslash or dollar sign", name, value)
		}
		words = append(words, "--"+name+"="+value)
	}
	return strings.Join(words, " "), local, nil
}

// copyNode makes home a whole copy of the node, unless an earlier run did.
func copyNode(home string, id election.Hash, more []string) error {
	if entries, _ := os.ReadDir(home); len(entries) > 0 { // The rename below fails on one that cannot be read.
		e, err := node.Files{Manifest: filepath.Join(home, usualFiles.Manifest)}.Election()
		key, keyErr := partykey.Load(filepath.Join(home, usualFiles.KeyDir))
		own, ownErr := partykey.Load(usualFiles.KeyDir)
		if err != nil || keyErr != nil || e.ID != id || ownErr == nil && own.Card() != key.Card() {
			return withHint(fmt.Errorf("%s holds another node", home), "once its election is over, stop its service and move that folder away")
		}
		return nil
	}
	staged := home + ".new"
	if err := errors.Join(eachFile(staged, durable.Shred), os.RemoveAll(staged), durable.MkdirAll(filepath.Dir(home), 0o755)); err != nil {
		return err
	}
	if _, err := partykey.Load(usualFiles.KeyDir); err != nil {
		return err
	}
	for _, root := range append([]string{usualFiles.KeyDir, usualFiles.Manifest, usualFiles.Network, "data"}, more...) {
		if err := eachFile(root, func(path string) error { return copyFile(filepath.Join(staged, path), path) }); err != nil {
			return err
		}
	}
	if err := os.Remove(home); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(staged, home); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(home))
}

// eachFile visits the file root, or the files under the folder root, if there is one.
func eachFile(root string, visit func(path string) error) error {
	if _, err := os.Lstat(root); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return visit(path)
	})
}

func copyFile(to, from string) error {
	source, err := durable.Open(from, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := durable.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	return durable.WriteStream(to, 0o600, func(w io.Writer) error {
		_, err := io.Copy(w, source)
		return err
	})
}
