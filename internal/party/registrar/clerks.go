package registrar

import "context"

// As returns the same book, which names a clerk in what it records.
func (b *Book) As(clerk string) *Book {
	named := *b
	named.clerk = clerk
	return &named
}

// Clerks is who may use the help desk.
type Clerks interface {
	AddClerk(name string) (credential string, err error)
	RemoveClerk(name string) error
	Clerk(credential string) (name string, err error)
	Clerks() ([]string, error)
}

// Clerks returns the book's clerks.
func (b *Book) Clerks() (Clerks, error) {
	_, err := b.facts()
	return b.db, err
}

// Index reads the board, and prepares the book for Search. The first time, it calls begin
// and takes a while, during which nothing else can be recorded.
func (b *Book) Index(ctx context.Context, begin func()) error {
	if err := b.sync(ctx); err != nil {
		return err
	}
	return b.db.Index(begin)
}

// Title names the election and this registrar.
func (b *Book) Title() string {
	return b.id.Election.Title + " (" + b.id.Election.Registrars[b.id.Self.Index].Name + ")"
}
