package service

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// certificateFlags name the files that another program renews.
var certificateFlags = []string{"tls-cert", "tls-key"}

// followOut follows the links in a path until it leaves the working folder. It follows none beyond, since a renewal may replace those.
func followOut(path string) (string, error) {
	if !filepath.IsLocal(path) {
		return filepath.Abs(path)
	}
	_, err := os.Stat(path) // This fails on a loop.
	if errors.Is(err, fs.ErrNotExist) {
		return path, nil
	} else if err != nil {
		return "", err
	}
	parts := strings.Split(filepath.Clean(path), string(filepath.Separator))
	for i := range parts {
		start := filepath.Join(parts[:i+1]...)
		target, err := os.Readlink(start)
		if err != nil {
			continue // It exists, so it is no link.
		}
		if !filepath.IsAbs(target) {
			target = filepath.Join(filepath.Dir(start), target)
		}
		return followOut(filepath.Join(target, filepath.Join(parts[i+1:]...)))
	}
	return path, nil
}

// renewCopies replaces each certificate's copy in home with the working folder's file, if that is the newer. It returns the copies that it has replaced.
func renewCopies(home string, flags map[string]string) (renewed []string, err error) {
	for _, flag := range certificateFlags {
		name := flags[flag]
		if !filepath.IsLocal(name) {
			continue
		}
		own, errOwn := os.Stat(name)
		served, errServed := os.Stat(filepath.Join(home, name))
		switch err := errors.Join(errOwn, errServed); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, err
		case own.ModTime().After(served.ModTime()):
			renewed = append(renewed, name)
		}
	}
	return renewed, copyAll(home, ".", renewed...)
}
