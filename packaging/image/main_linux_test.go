package main

import (
	"bytes"
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/validate"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestImageIsReproducible(t *testing.T) {
	packed := func(mode os.FileMode, content string) []byte {
		path := filepath.Join(t.TempDir(), mode.String())
		must(0, os.WriteFile(path, []byte(content), mode))
		must(0, os.Chtimes(path, epoch, epoch.AddDate(0, 0, int(mode))))
		return must(pack("amd64", []string{path, path, path}))
	}
	if first := packed(0o600, "a"); !bytes.Equal(first, packed(0o755, "a")) || bytes.Equal(first, packed(0o600, "b")) {
		t.Error("the image does not depend on its files' contents alone")
	}
}

// The demo runs from the release's unpacked image. Where this user may make
// namespaces, it runs as the image's user and sees nothing else, but for the /proc and /dev that an engine adds.
func TestImageRunsTheDemo(t *testing.T) {
	if os.Getenv("IMAGE") == "" {
		t.Skip("'make release' runs this, with the image's path in IMAGE")
	}
	image := must(tarball.ImageFromPath(os.Getenv("IMAGE"), nil))
	must(0, validate.Image(image))
	config, root := must(image.ConfigFile()).Config, t.TempDir()
	unpack := exec.Command("sh", "-ec", "tar -xp; chmod 755 .; mkdir proc dev; touch dev/null")
	unpack.Dir = root
	unpack.Stdin = mutate.Extract(image)
	must(0, unpack.Run())
	if !x509.NewCertPool().AppendCertsFromPEM(must(os.ReadFile(root + "/etc/ssl/certs/ca-certificates.crt"))) {
		t.Error("the image trusts no authority")
	}

	confined := func(args ...string) *exec.Cmd {
		const script = `mount -t proc proc "$0/proc"; mount --bind /dev/null "$0/dev/null"; user=$1; shift; exec chroot --userspec "$user" "$0" "$@"`
		return exec.CommandContext(t.Context(), "unshare", append([]string{"--mount", "--pid", "--kill-child", "sh", "-ec", script, root, config.User, config.Entrypoint[0]}, args...)...)
	}
	demo := confined("demo", "--dir", config.WorkingDir+"/demo")
	demo.Env = []string{"PATH=/usr/bin:/usr/sbin", "HOME=" + config.WorkingDir}
	if out, err := exec.Command("unshare", "--mount", "--pid", "--fork", "--mount-proc", "true").CombinedOutput(); err != nil {
		t.Logf("the demo can see this machine's files too: %s", out)
		demo = exec.CommandContext(t.Context(), root+config.Entrypoint[0], "demo", "--dir", root+config.WorkingDir+"/demo")
		demo.Env = []string{"HOME=" + root + config.WorkingDir}
	}
	out, err := demo.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "Verified") {
		t.Errorf("%v:\n%s", err, out)
	}
}
