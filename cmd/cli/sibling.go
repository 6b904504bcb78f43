package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// Sibling returns the path of a program in the folder of this one.
func Sibling(name string) (string, error) {
	self, err := os.Executable()
	if err == nil {
		self, err = filepath.EvalSymlinks(self)
	}
	if err != nil {
		return "", err
	}
	path, err := exec.LookPath(filepath.Join(filepath.Dir(self), name))
	if err != nil {
		return "", WithHint(fmt.Errorf("this command needs the program %s beside %s", name, self),
			"'make build' and the release's archive have both programs: keep them in one folder")
	}
	return path, nil
}
