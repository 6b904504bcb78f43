package export

import (
	"errors"
	"os"
	"testing"

	"hustings/internal/protocol/chunk"
)

// A club that has moved has such chunks.
func TestAnExportedChunkIsNoMorePrivateThanANewOne(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	source, errSource := chunk.OpenStore(from)
	store, errStore := chunk.OpenStore(to)
	if err := errors.Join(errSource, errStore); err != nil {
		t.Fatal(err)
	}
	private, errPrivate := source.Put([]byte("private"))
	fresh, errFresh := store.Put([]byte("new"))
	errMode := os.Chmod(chunk.Folder(from).Path(private), 0o600)
	_, errCopy := copier{from: Source{Folders: []string{from}}, dir: chunk.Folder(to), store: store}.Get(t.Context(), private)
	got, errGot := os.Stat(chunk.Folder(to).Path(private))
	want, errWant := os.Stat(chunk.Folder(to).Path(fresh))
	if err := errors.Join(errPrivate, errFresh, errMode, errCopy, errGot, errWant); err != nil {
		t.Fatal(err)
	}
	if got.Mode() != want.Mode() {
		t.Errorf("its mode is %v, and not %v", got.Mode(), want.Mode())
	}
}
