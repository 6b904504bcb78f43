package journal

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const markWord = "mark-"

// Marks are names that lie in a place beside its journals. They are not encrypted, so a program that has lost every key can still read them.
type Marks struct{ j *Journal }

// MarksIn returns the set of marks that has a name in a place.
func MarksIn(place Place, name string) Marks { return Marks{attach(Locator{Place: place, Name: name})} }

// Add can be repeated. Like a segment, a mark is refused if the place's folder has gone.
func (m Marks) Add(ctx context.Context, mark string) error {
	if place := m.j.locator.Place; place.Folder != "" {
		if _, err := os.Stat(place.Folder); err != nil {
			return failure(place, ErrUnavailable, err)
		}
	}
	names, err := m.j.prepare(ctx)
	if err != nil || slices.Contains(names, markWord+mark) {
		return err
	}
	return m.j.createSame(ctx, markWord+mark, []byte(header))
}

// List returns the marks in any order.
func (m Marks) List(ctx context.Context) (marks []string, err error) {
	if l := m.j.locator; l.Place.Folder != "" {
		if _, err := os.Stat(filepath.Join(l.Place.Folder, l.Name)); errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
	}
	names, err := m.j.store.List(ctx, markWord)
	for _, name := range names {
		marks = append(marks, strings.TrimPrefix(name, markWord))
	}
	return marks, err
}

// Clear deletes every mark.
func (m Marks) Clear(ctx context.Context) error {
	marks, err := m.List(ctx)
	for _, mark := range marks {
		err = errors.Join(err, m.j.store.Delete(ctx, markWord+mark))
	}
	return err
}
