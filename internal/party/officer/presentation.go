package officer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"hustings/internal/party/officer/picture"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/wording"
	"hustings/internal/server/node"
	"hustings/internal/transport/relay"
	"hustings/internal/util/durable"
)

// ImagesFolder stands beside the officer's manifest, and holds each image under its hash.
const ImagesFolder = "manifest-images"

// image reads the file that a setting names, if any, and returns the hash of what shrink makes of it.
func (d *Draft) image(setting, name string, shrink func([]byte) ([]byte, error)) election.Hash {
	if name == "" {
		return election.Hash{}
	}
	original, err := durable.ReadFile(d.locate(name), picture.MaxFileSize)
	if err != nil {
		d.doc.failf(setting, "%v: check the name, or save it in less than %d MiB", err, picture.MaxFileSize>>20)
		return election.Hash{}
	}
	data, err := shrink(original)
	if err != nil {
		d.doc.failf(setting, "%.80q: %v", name, err)
		return election.Hash{}
	}
	hash := sha256.Sum256(data)
	if len(d.images) == election.MaxImages && d.images[hash] == nil {
		d.doc.failf(setting, "an election has at most %d images", election.MaxImages)
	} else {
		d.images[hash], d.originals[hash] = data, sha256.Sum256(original)
	}
	return hash
}

// pageAddresses returns addresses as the manifest spells them.
func (d *Draft) pageAddresses(written []string) (addresses []string) {
	const setting = "page_addresses"
	for _, address := range written {
		address = strings.TrimSpace(address)
		if !strings.Contains(address, "://") {
			address = "https://" + address
		}
		if u, err := url.Parse(address); err == nil {
			if u.Scheme == "http" && !node.IsLoopback(u.Hostname()) {
				d.doc.failf(setting, "anyone on a member's network could change a page from %.80q: use https", address)
			}
			folder := strings.TrimRight(strings.TrimSuffix(u.Path, "/index.html"), "/")
			if strings.HasSuffix(folder, ".html") || strings.HasSuffix(folder, ".htm") {
				d.doc.failf(setting, "%.80q is a file: give the folder that will hold the page's files", address)
			}
			u.Host = strings.ToLower(u.Host)
			u.Path = folder + "/"
			address = u.String()
		}
		addresses = append(addresses, address)
	}
	d.doc.check(setting, election.CheckPageAddresses(addresses))
	return addresses
}

func (d *Draft) addMail(languages map[string]wording.Phrases) {
	for _, language := range slices.Sorted(maps.Keys(languages)) {
		at, phrases := "mail/"+language, languages[language]
		d.doc.check(at, election.CheckLanguage(language))
		for name, text := range phrases {
			phrases[name] = strings.TrimSpace(text)
			if phrases[name] == "" {
				d.doc.failf(at+"/"+name, "the phrase is empty: fill it in, or remove the line")
			}
			d.doc.check(at+"/"+name, wording.Check(name, phrases[name]))
			d.doc.check(at+"/"+name, election.CheckText("the phrase", phrases[name]))
		}
		if len(phrases) == 0 {
			delete(languages, language)
		}
	}
	if len(languages) > 0 {
		d.Manifest.Mail = languages
	}
}

// SaveImages keeps the election's images beside the manifest at a path, for PostImages.
func (d *Draft) SaveImages(manifest string) error {
	for _, data := range d.images {
		if err := SaveImage(manifest, data); err != nil {
			return err
		}
	}
	return nil
}

// SaveImage is SaveImages for one image.
func SaveImage(manifest string, data []byte) error {
	path := imagePath(manifest, sha256.Sum256(data))
	if err := durable.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o644)
}

func imagePath(manifest string, hash election.Hash) string {
	return filepath.Join(filepath.Dir(manifest), ImagesFolder, hash.String())
}

// PostImages puts on the board the images that SaveImages kept. It follows Start,
// and can safely be repeated.
func PostImages(ctx context.Context, id *node.Identity, manifest string) error {
	for _, hash := range id.Election.Images() {
		data, err := record.ReadFile(imagePath(manifest, hash), election.MaxImageSize)
		if err == nil && sha256.Sum256(data) != hash {
			err = fmt.Errorf("%s has changed", imagePath(manifest, hash))
		}
		if err != nil {
			return fmt.Errorf("an image that the manifest names: %w", err)
		}
		file, err := chunk.Cut(data, 1)
		if err != nil {
			return err
		}
		post := func() (*record.Receipt, error) { return id.Board.Post(ctx, id.Sign(&election.Image{File: file.Blob})) }
		if _, err := relay.Publish(ctx, id.Peers(election.Board), 0, file.Over(nil), file.Blob, post); err != nil {
			return err
		}
	}
	return nil
}

// writePresentation shows what the manifest has for members beside the ballot.
func (p Preview) writePresentation(out io.Writer) {
	m := &p.Manifest
	if m.Introduction != "" {
		fmt.Fprintf(out, "\n%s\n", p.translate(m.Introduction))
	}
	if n := len(m.Images()); n > 0 {
		fmt.Fprintf(out, "\nImages, as the logo and candidates' photographs: %d.\n", n)
	}
	for _, language := range m.Languages() {
		if phrases := m.Mail[language]; len(phrases) > 0 {
			fmt.Fprintf(out, "\nThe officer's wording for members' mail in %s:\n", language)
			for _, name := range slices.Sorted(maps.Keys(phrases)) {
				fmt.Fprintf(out, "  %s: %s\n", name, strings.ReplaceAll(phrases[name], "\n", "\n    "))
			}
		}
		missing := wording.Missing(language, m.Mail)
		if len(m.PortalOwners()) == 0 {
			missing = slices.DeleteFunc(missing, func(name string) bool { return name == "sign_in" })
		}
		if m.TakesPaper() {
			missing = append(missing, wording.MissingForPaper(language, m.Mail)...)
		}
		if len(missing) > 0 {
			fmt.Fprintf(out, "\nMembers' mail in %s has these phrases in another language: %s.\n", language, strings.Join(missing, ", "))
		}
	}
}
