// Command image packs a container image, with no container engine: image OUT.tar ARCH HUSTINGS HUSTINGS-LAB LICENSE
//
// The image has no base. Its bytes depend only on the contents of those files, and on go.mod.
package main

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// user is the number that images without a base usually take in place of root.
const user = 65532

// epoch is the time of the release's archives too.
var epoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// sources are the places of the files that the command is given.
var sources = []tar.Header{{Name: "usr/bin/hustings", Mode: 0o755}, {Name: "usr/bin/hustings-lab", Mode: 0o755}, {Name: "LICENSE", Mode: 0o644}}

var folders = []tar.Header{
	{Name: "data/", Mode: 0o755, Uid: user, Gid: user},
	{Name: "etc/", Mode: 0o755}, {Name: "etc/ssl/", Mode: 0o755}, {Name: "etc/ssl/certs/", Mode: 0o755},
	{Name: "tmp/", Mode: 0o1777},
	{Name: "usr/", Mode: 0o755}, {Name: "usr/bin/", Mode: 0o755},
}

func main() {
	if len(os.Args) != 3+len(sources) {
		log.Fatal("usage: image OUT.tar ARCH HUSTINGS HUSTINGS-LAB LICENSE")
	}
	data, err := pack(os.Args[2], os.Args[3:])
	if err == nil {
		err = os.WriteFile(os.Args[1], data, 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%x  %s\n", sha256.Sum256(data), filepath.Base(os.Args[1]))
}

// pack returns the image as 'docker load' and 'podman load' read it.
func pack(architecture string, paths []string) ([]byte, error) {
	files, err := fileSystem(paths)
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil })
	if err != nil {
		return nil, err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		Architecture: architecture, OS: "linux", Created: v1.Time{Time: epoch}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/usr/bin/hustings"}, Cmd: []string{"--help"},
			Env: []string{"PATH=/usr/bin", "HOME=/data"}, WorkingDir: "/data", User: fmt.Sprintf("%d:%[1]d", user),
			// Keys and ballots must outlast the container, even if its operator has named no volume.
			Volumes: map[string]struct{}{"/data": {}},
		},
	})
	if err != nil {
		return nil, err
	}
	image, err = mutate.AppendLayers(image, layer)
	if err != nil {
		return nil, err
	}
	var out bytes.Buffer
	err = tarball.Write(name.MustParseReference("hustings:latest"), image, &out)
	return out.Bytes(), err
}

// fileSystem returns the image's one layer, as a tar file.
func fileSystem(paths []string) ([]byte, error) {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for _, folder := range folders {
		if err := add(w, folder, nil); err != nil {
			return nil, err
		}
	}
	for i, path := range paths {
		data, err := os.ReadFile(path)
		if err == nil {
			err = add(w, sources[i], data)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := add(w, tar.Header{Name: "etc/ssl/certs/ca-certificates.crt", Mode: 0o644}, authorities()); err != nil {
		return nil, err
	}
	err := w.Close()
	return out.Bytes(), err
}

func add(w *tar.Writer, header tar.Header, data []byte) error {
	header.Size = int64(len(data))
	header.ModTime = epoch
	if err := w.WriteHeader(&header); err != nil {
		return err
	}
	_, err := w.Write(data)
	return err
}

// authorities leaves out those that Mozilla trusts only on a condition, which a PEM file cannot state.
func authorities() (file []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			file = append(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return file
}
