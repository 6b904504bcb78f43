package officerpage

import (
	"cmp"
	"context"
	"crypto/sha256"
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

// picturesFolder stands beside the election file, and holds the pictures that were chosen on the page.
const picturesFolder = "pictures"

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

func (s *Server) open(context.Context, struct{}) (content, error) { return readFile(s.file) }

// save writes a text, with or without mistakes, in UTF-8 and with the file's own line ends.
func (s *Server) save(_ context.Context, edited content) (content, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	path, errPath := filepath.EvalSymlinks(s.file)
	info, errInfo := os.Stat(s.file)
	stored, err := readFile(s.file)
	switch err := cmp.Or(err, errPath, errInfo); {
	case err != nil || stored.Text == edited.Text:
		return stored, err
	case stored.Version != edited.Version:
		return content{}, fmt.Errorf("nothing was saved, since something else has changed %s: copy what you need from this page, and then reload it", s.file)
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

// keepPicture stores a logo or photograph under its hash, so that it replaces no other. It returns the name for the election file.
func (s *Server) keepPicture(_ context.Context, data []byte) (string, error) {
	if _, err := picture.Logo(data); err != nil {
		return "", err
	}
	name := fmt.Sprintf("%s/%.8x.%s", picturesFolder, sha256.Sum256(data), strings.TrimPrefix(http.DetectContentType(data), "image/"))
	path := filepath.Join(filepath.Dir(s.file), name)
	if err := durable.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	return name, durable.WriteFile(path, data, 0o644)
}
