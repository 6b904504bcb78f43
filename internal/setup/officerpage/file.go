package officerpage

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"hustings/internal/party/officer/picture"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// These folders stand beside the election file, and hold the files that were chosen on the page.
const (
	picturesFolder = "pictures"
	sheetsFolder   = "sheets"
	MembersFolder  = "members"
	// maxChosenSize bounds each.
	maxChosenSize = 512 << 20
)

// A content is the election file as the page holds it.
type content struct {
	// Text has no byte-order mark, and line feeds alone.
	Text string `json:"text"`
	// Version is the hash of the bytes from which Text was first read.
	Version election.Hash `json:"version"`

	marked, crlf bool
}

func readFile(path string) (content, error) {
	data, err := durable.ReadFile(path, election.MaxManifestSize)
	if err != nil {
		return content{}, err
	}
	text, _, err := transform.String(unicode.BOMOverride(unicode.UTF8.NewDecoder()), string(data))
	// To save such a text would lose the bytes that could not be read.
	if err != nil || strings.ContainsAny(text, "\x00\ufffd") {
		return content{}, fmt.Errorf("%s is not UTF-8 text: save the file again as plain text in UTF-8", path)
	}
	return content{
		Text: strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), Version: sha256.Sum256(data),
		marked: text != string(data), crlf: strings.Contains(text, "\r\n"),
	}, nil
}

func (e *Editor) open(context.Context, struct{}) (content, error) { return readFile(e.file) }

// Saved returns the file's text, unless that has changed since the page had a version of it.
func (e *Editor) Saved(version election.Hash) (string, error) {
	stored, err := readFile(e.file)
	if err == nil && stored.Version != version {
		err = errors.New("somebody else has changed this election meanwhile: reload the page, and read it again")
	}
	return stored.Text, err
}

// save writes a text, with or without mistakes, in UTF-8 and with the file's own line ends.
func (e *Editor) save(_ context.Context, edited content) (content, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	path, errPath := filepath.EvalSymlinks(e.file)
	info, errInfo := os.Stat(e.file)
	stored, err := readFile(e.file)
	switch err := cmp.Or(err, errPath, errInfo); {
	case err != nil || stored.Text == edited.Text:
		return stored, err
	case stored.Version != edited.Version:
		return content{}, fmt.Errorf("nothing was saved, since something else has changed %s: copy what you need from this page, and then reload it", filepath.Base(e.file))
	}
	text := edited.Text
	if stored.crlf {
		text = strings.ReplaceAll(text, "\n", "\r\n")
	}
	if stored.marked {
		text = "\ufeff" + text
	}
	if len(text) > election.MaxManifestSize || strings.ContainsAny(text, "\x00\ufffd") {
		return content{}, fmt.Errorf("nothing was saved, since the text has more than %d MiB, or a damaged character", election.MaxManifestSize>>20)
	}
	edited.Version = sha256.Sum256([]byte(text))
	return edited, durable.WriteFile(path, []byte(text), info.Mode().Perm())
}

func (e *Editor) keepPicture(_ context.Context, data []byte) (string, error) {
	if _, err := picture.Logo(data); err != nil {
		return "", err
	}
	return e.keep(picturesFolder, strings.TrimPrefix(http.DetectContentType(data), "image/"), data)
}

// keepSheet takes any spreadsheet into a folder, since its mistakes are those of the draft that names it.
func (e *Editor) keepSheet(folder string) http.Handler {
	return Answer(func(_ context.Context, data []byte) (string, error) { return e.keep(folder, "csv", data) })
}

// keep stores a file under its hash, so that it replaces no other. It returns the name for the election file.
func (e *Editor) keep(folder, extension string, data []byte) (string, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	dir := filepath.Join(filepath.Dir(e.file), folder)
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return "", err
	}
	size := int64(len(data))
	for _, file := range files {
		info, err := file.Info()
		if err != nil {
			return "", err
		}
		size += max(info.Size(), 64<<10) // This bounds their number too.
	}
	if size > maxChosenSize {
		return "", fmt.Errorf("one election's %s may have %d MiB in all, counting those that were replaced", folder, maxChosenSize>>20)
	}
	name := fmt.Sprintf("%.8x.%s", sha256.Sum256(data), extension)
	return folder + "/" + name, durable.WriteFile(filepath.Join(dir, name), data, 0o644)
}
