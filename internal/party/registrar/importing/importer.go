// Package importing makes a registrar's book equal to a member list, corrects its members, and reads and writes slot files.
// It posts nothing: what the board must show is stored as duties, which the book then settles.
package importing

import "hustings/internal/party/registrar"

// An Importer does that with one book.
type Importer struct{ *registrar.Book }

// New returns a book's importer.
func New(book *registrar.Book) *Importer { return &Importer{book} }
