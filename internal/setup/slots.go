package setup

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"hustings/internal/party/registrar/importing"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/spill"
)

const (
	// slotsTimeout allows the file of 60 million members a link of 1 Mbit/s.
	slotsTimeout = 5 * time.Hour
	// A sealed file begins with a nonce, so its first nameSize bytes tell it from any other.
	nameSize = 16
)

var firstRegistrar = election.Party{Role: election.Registrar}

// SendSlots leaves the first registrar's slot file at the server, sealed for each other registrar but those whose indexes are in done.
func (c *Client) SendSlots(ctx context.Context, id *node.Identity, slots importing.SlotFile, done ...int) error {
	for _, to := range counterparts(id) {
		if slices.Contains(done, to.Index) {
			continue
		}
		if err := c.sendSlotsTo(ctx, id, to, slots); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) sendSlotsTo(ctx context.Context, id *node.Identity, to election.Party, slots importing.SlotFile) error {
	channel, err := id.Channel(to)
	if err != nil {
		return err
	}
	sealed, err := spill.NewScratch("")
	if err != nil {
		return err
	}
	defer sealed.Close()
	if err := SealSlots(sealed, channel, slots); err != nil {
		return err
	}
	size, err := sealed.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	return c.persist(ctx, func() error {
		_, err := c.transfer(ctx, "/slots/"+to.String(), io.NewSectionReader(sealed, 0, size), io.Discard, 0)
		return err
	})
}

// transfer is callOnce for a body, which may be nil, or an answer that is too large for the memory. It cuts the answer at the limit, and returns its size.
func (c *Client) transfer(ctx context.Context, path string, body *io.SectionReader, answer io.Writer, limit int64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, slotsTimeout)
	defer cancel()
	request, err := remote.NewRequest(ctx, c.url(path), nil)
	if err != nil {
		return 0, err
	}
	if body != nil {
		request.Method = http.MethodPost
		request.Body = io.NopCloser(body)
		request.ContentLength = body.Size()
	}
	response, err := c.http().Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return 0, remote.Refusal(response)
	}
	return io.Copy(answer, io.LimitReader(response.Body, limit))
}

// ReceiveSlots waits for the first registrar's slot file. Once use has accepted it, the server is asked to delete its copy.
func (c *Client) ReceiveSlots(ctx context.Context, id *node.Identity, use func(file importing.SlotFile, slots int) error) error {
	return c.useSlots(ctx, id, c.persist, use)
}

// DropSpentSlots has the server delete this registrar's slot file, unless it has more than the slots that are settled.
// The first registrar sends one on every run, and one that nobody needs would outlast every registrar's erasure.
func (c *Client) DropSpentSlots(ctx context.Context, id *node.Identity, settled int) error {
	return c.TakeSlots(ctx, id, func(_ importing.SlotFile, slots int) (bool, error) { return slots <= settled, nil })
}

// TakeSlots is ReceiveSlots without the wait. It does nothing if there is no file, and leaves one that use does not take.
func (c *Client) TakeSlots(ctx context.Context, id *node.Identity, use func(file importing.SlotFile, slots int) (taken bool, err error)) error {
	errNone := errors.New("there is no file to take")
	once := func(_ context.Context, request func() error) error {
		err := request()
		if problem, answered := errors.AsType[*remote.Problem](err); answered && problem.Code == remote.NotFound {
			return errNone
		}
		return err
	}
	err := c.useSlots(ctx, id, once, func(file importing.SlotFile, slots int) error {
		if taken, err := use(file, slots); err != nil || taken {
			return err
		}
		return errNone
	})
	if errors.Is(err, errNone) {
		return nil
	}
	return err
}

// useSlots fetches the slot file through ask, and checks all of it before use sees any.
func (c *Client) useSlots(ctx context.Context, id *node.Identity, ask func(context.Context, func() error) error, use func(importing.SlotFile, int) error) error {
	channel, err := id.Channel(firstRegistrar)
	if err != nil {
		return err
	}
	sealed, err := spill.NewScratch("")
	if err != nil {
		return err
	}
	defer sealed.Close()
	var size int64
	err = ask(ctx, func() (err error) {
		size, err = c.transfer(ctx, "/slots", nil, io.NewOffsetWriter(sealed, 0), importing.MaxSlotsSize(&id.Election.Manifest))
		return err
	})
	if err != nil {
		return err
	}
	file := importing.SlotFile(func(w io.Writer) error { return OpenSlots(w, channel, io.NewSectionReader(sealed, 0, size)) })
	slots, err := file.Count()
	if err != nil {
		return fmt.Errorf("the slot file from the set-up server is not one that %s sealed for this registrar: %w", firstRegistrar, err)
	}
	if err := use(file, slots); err != nil {
		return err
	}
	name := make([]byte, nameSize)
	if _, err := sealed.ReadAt(name, 0); err != nil {
		return err
	}
	_, err = c.call(ctx, "/slots-taken/"+hex.EncodeToString(name), []byte{}, 0, askTimeout)
	return err
}

func (s *Server) slotsPath(id *node.Identity, to election.Party) string {
	return filepath.Join(s.dir, fmt.Sprintf("slots-%.16s-%s-%d", id.Election.ID, to.Role, to.Index+1))
}

func (s *Server) takeSlots(w http.ResponseWriter, r *http.Request, from guest, id *node.Identity) error {
	to, err := election.ParseParty(r.PathValue("to"))
	limit := importing.MaxSlotsSize(&id.Election.Manifest)
	switch _, known := id.Election.Card(to); {
	case from.Party != firstRegistrar || err != nil || !known || to.Role != election.Registrar:
		return remote.Problemf(election.Forged, "only the first registrar sends a slot file, and only to another registrar")
	case r.ContentLength < 0 || r.ContentLength > limit:
		return remote.Problemf(election.TooLarge, "a slot file must state its length, which is at most %d bytes", limit)
	case !s.uploading.TryLock():
		return remote.Problemf(remote.Busy, "another slot file is arriving")
	}
	defer s.uploading.Unlock()
	return durable.WriteStream(s.slotsPath(id, to), 0o600, func(file io.Writer) error { return copySteadily(w, file, r.Body) })
}

// copySteadily moves a large body at any pace above 16 KiB a second, and gives up on one that stalls.
func copySteadily(w http.ResponseWriter, to io.Writer, from io.Reader) error {
	const piece, patience = 512 << 10, 32 * time.Second
	for control := http.NewResponseController(w); ; {
		deadline := time.Now().Add(patience)
		if err := errors.Join(control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline.Add(patience))); err != nil {
			return err
		}
		if _, err := io.CopyN(to, from, piece); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (s *Server) giveSlots(w http.ResponseWriter, _ *http.Request, to guest, id *node.Identity) error {
	file, err := durable.Open(s.slotsPath(id, to.Party), os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return remote.Problemf(remote.NotFound, "%s has yet to send its slot file, which it does whenever it runs 'hustings join' with members who are not yet on the roll", firstRegistrar)
	} else if err != nil {
		return err
	}
	defer file.Close()
	if copySteadily(w, w, file) != nil {
		panic(http.ErrAbortHandler) // The client must not take a part for the whole.
	}
	return nil
}

// dropSlots deletes a slot file that has been imported, unless a later one has replaced it.
func (s *Server) dropSlots(_ http.ResponseWriter, r *http.Request, to guest, id *node.Identity) error {
	if !s.uploading.TryLock() {
		return remote.Problemf(remote.Busy, "another slot file is arriving")
	}
	defer s.uploading.Unlock()
	path := s.slotsPath(id, to.Party)
	file, err := durable.Open(path, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	start, err := io.ReadAll(io.LimitReader(file, nameSize))
	if err = errors.Join(err, file.Close()); err != nil || hex.EncodeToString(start) != r.PathValue("start") {
		return err
	}
	return durable.Shred(path)
}
