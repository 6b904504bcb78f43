package site

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"path/filepath"
	"regexp"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
	"hustings/web"
)

// MaxPageSize is far above the size of any voting page, or of one of its languages.
const MaxPageSize = 8 << 20

// PageFile is a data folder's copy of the election's voting page. With it, a
// replica still supplies that page to the fronts after an upgrade of the program.
const PageFile = "page.html"

var (
	errNoneNamed = errors.New("this election's manifest names no voting page: vote with `hustings vote`")
	errOtherPage = errors.New("this program has a different voting page from the one that the manifest names")
)

// Page is a voting page, with those of its languages that were found.
type Page struct {
	HTML      []byte
	languages map[election.Hash][]byte
}

var languageTag = regexp.MustCompile(`<meta name="language-([a-z]+)" content="([0-9a-f]{64})">`)

// Languages returns the hash of each language that a voting page loads as a file of its own, by its tag.
func Languages(html []byte) map[string]election.Hash {
	head, _, _ := bytes.Cut(html, []byte("<style>"))
	hashes := map[string]election.Hash{}
	for _, match := range languageTag.FindAllSubmatch(head, -1) {
		hashes[string(match[1])], _ = election.ParseHash(string(match[2])) // The pattern has checked it.
	}
	return hashes
}

// FindPage returns the voting page or the meeting page with a hash, from this program or from files that Save
// wrote. It passes over a copy that is missing or damaged.
func FindPage(hash election.Hash, files ...string) (Page, error) {
	if hash == (election.Hash{}) {
		return Page{}, errNoneNamed
	}
	own, err := web.VotingPage()
	if hash == web.MeetingHash() {
		own, err = web.MeetingPage()
	}
	page := Page{firstWith(hash, own, files), map[election.Hash][]byte{}}
	if page.HTML == nil {
		return Page{}, cmp.Or(err, errOtherPage)
	}
	for _, hash := range Languages(page.HTML) {
		var beside []string
		for _, file := range files {
			beside = append(beside, filepath.Join(filepath.Dir(file), FilePath(hash)))
		}
		own, _ := web.File(FilePath(hash)) // Another release's page has other languages.
		if data := firstWith(hash, own, beside); data != nil {
			page.languages[hash] = data
		}
	}
	return page, nil
}

// firstWith returns own or the contents of a file, whichever has a hash, or else nil.
func firstWith(hash election.Hash, own []byte, files []string) []byte {
	if sha256.Sum256(own) == hash {
		return own
	}
	for _, file := range files {
		if data, err := durable.ReadFile(file, MaxPageSize); err == nil && sha256.Sum256(data) == hash {
			return data
		}
	}
	return nil
}

// Whole reports whether all of the page's languages were found.
func (p Page) Whole() bool { return len(p.languages) == len(Languages(p.HTML)) }

// Save writes the page to a file, and its languages to a folder beside it, where the page looks for them.
func (p Page) Save(file string) error {
	for hash, data := range p.languages {
		if err := update(filepath.Join(filepath.Dir(file), FilePath(hash)), data); err != nil {
			return err
		}
	}
	return update(file, p.HTML)
}

// update replaces a public file in one step, unless it holds data already.
func update(path string, data []byte) error {
	if held, err := durable.ReadFile(path, int64(len(data))); err == nil && bytes.Equal(held, data) {
		return nil
	}
	if err := durable.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o644)
}
