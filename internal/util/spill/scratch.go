package spill

import (
	"cmp"
	"errors"
	"fmt"
	"os"
)

// Scratch is a file that is gone once it is closed, or its process has ended. Only on Windows can a crash leave it behind.
type Scratch struct {
	*os.File
	named bool
}

// NewScratch makes such a file on the disk of a folder, which is the working one if dir is empty.
// The system's temporary folder is no default, since it is often in memory.
func NewScratch(dir string) (*Scratch, error) {
	file, err := os.CreateTemp(cmp.Or(dir, "."), "*"+suffix)
	if err != nil {
		return nil, fmt.Errorf("making a working file: %w", err)
	}
	return &Scratch{File: file, named: os.Remove(file.Name()) != nil}, nil
}

// Close frees the file's room.
func (s *Scratch) Close() error {
	err := s.File.Close()
	if s.named {
		return errors.Join(err, os.Remove(s.Name()))
	}
	return err
}
