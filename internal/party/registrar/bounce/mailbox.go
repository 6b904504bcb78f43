package bounce

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// MaxMailSize is the most that is read of one mail. A report's fields and the headers that it returns come well within it.
const MaxMailSize = 1 << 20

// Read gives each mail at a path to use, with the name of its file. The path is one mail, an mbox file,
// a folder of those, or a Maildir. use must not keep the mail.
func Read(path string, use func(file string, mail []byte) error) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return readFile(path, use)
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	isMaildir := slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.IsDir() && e.Name() == "cur" })
	for _, e := range entries {
		// A Maildir's own files are its server's indexes, and tmp holds mail that is still arriving.
		if isMaildir && (!e.IsDir() || e.Name() == "tmp") || !e.IsDir() && strings.HasPrefix(e.Name(), ".") {
			continue
		}
		inner := filepath.Join(path, e.Name())
		switch target, err := os.Stat(inner); {
		case err != nil:
			return err
		case target.IsDir() && !e.IsDir():
			return fmt.Errorf("%s is a link to a folder: name that folder itself, and move the link away", inner)
		case !target.IsDir() && !target.Mode().IsRegular():
			continue
		}
		if err := Read(inner, use); err != nil {
			return err
		}
	}
	return nil
}

func readFile(path string, use func(file string, mail []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := split(file, func(mail []byte) error { return use(path, mail) }); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// split yields the mails of an mbox file (RFC 4155), in which each follows a line that begins with "From ".
// A file that does not begin so is one mail.
func split(file io.Reader, use func(mail []byte) error) error {
	const separator = "From "
	lines := bufio.NewReaderSize(file, 64<<10)
	var mail []byte
	isMbox, atLineStart := false, true
	for {
		line, err := lines.ReadSlice('\n')
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
		if len(mail) == 0 {
			line = bytes.TrimLeft(line, "\ufeff\r\n")
		}
		if atLineStart && err == nil && bytes.HasPrefix(line, []byte(separator)) && (isMbox || len(mail) == 0) {
			if len(mail) > 0 {
				if err := use(mail); err != nil {
					return err
				}
			}
			isMbox = true
			mail = mail[:0]
		} else {
			mail = append(mail, line[:min(len(line), MaxMailSize-len(mail))]...)
		}
		atLineStart = err == nil
		if errors.Is(err, io.EOF) || !isMbox && len(mail) == MaxMailSize {
			break
		}
	}
	if len(mail) == 0 {
		return nil
	}
	return use(mail)
}
