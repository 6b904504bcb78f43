package meeting

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/semaphore"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// A storedRound is a round's record in a replica's folder. Nothing of it stays in memory, so a look-up reads the log's files.
type storedRound struct {
	node *node.Node
	dir  string
}

// searching keeps look-ups in stored rounds from taking more than two cores away from the live ones.
var searching = semaphore.NewWeighted(2)

// ServeRecord answers a request for a path below a round's, from the folder of a meeting that has adjourned.
func ServeRecord(n *node.Node, dir string, w http.ResponseWriter, r *http.Request) error {
	text, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/r/"), "/")
	number, err := node.Number("the round", text)
	if err != nil {
		return err
	}
	path := election.RoundPath(number)
	http.StripPrefix(path, storedRound{n, filepath.Join(dir, path)}.routes()).ServeHTTP(w, r)
	return nil
}

func (s storedRound) routes() http.Handler {
	mux := http.NewServeMux()
	files := http.FileServerFS(os.DirFS(s.dir))
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", node.BinaryType)
		files.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /entries", s.node.Answer(s.serveEntries))
	mux.HandleFunc("GET /entry/{index}", s.node.Answer(func(w http.ResponseWriter, r *http.Request) error {
		wanted, err := node.Number("the index", r.PathValue("index"))
		if err != nil {
			return err
		}
		return s.serveFirst(w, r, func(index int64, _ []byte) bool { return index == int64(wanted) })
	}))
	mux.HandleFunc("GET /ballot/{credential}", s.node.Answer(func(w http.ResponseWriter, r *http.Request) error {
		credential, err := election.ParseHash(r.PathValue("credential"))
		if err != nil {
			return remote.Problemf(election.Malformed, "the credential: %v", err)
		}
		const credentialAt = 3 // It follows the kind and the class.
		return s.serveFirst(w, r, func(_ int64, raw []byte) bool {
			return election.Kind(raw[0]) == election.KindBallot && bytes.HasPrefix(raw[credentialAt:], credential[:])
		})
	}))
	mux.HandleFunc("POST /submit", s.node.Answer(func(w http.ResponseWriter, r *http.Request) error {
		return remote.Problemf(election.TooLate, "the round is over")
	}))
	return mux
}

func (s storedRound) serveFirst(w http.ResponseWriter, r *http.Request, wanted func(int64, []byte) bool) error {
	receipts, err := s.find(r.Context(), wanted)
	if err != nil {
		return err
	} else if len(receipts) == 0 {
		return remote.Problemf(remote.NotFound, "the round's log has no such entry")
	}
	return node.Reply(w, node.TextType, receipts[0].Text())
}

func (s storedRound) serveEntries(w http.ResponseWriter, r *http.Request) error {
	from, err := node.Number("from", "0"+r.FormValue("from"))
	if err != nil {
		return err
	}
	names := strings.Split(r.FormValue("kind"), ",")
	receipts, err := s.find(r.Context(), func(index int64, raw []byte) bool {
		kind := election.Kind(raw[0])
		return index >= int64(from) && kind.Author() != "" && slices.Contains(names, kind.String())
	})
	if err != nil {
		return err
	}
	texts := []string{}
	for _, receipt := range receipts {
		texts = append(texts, string(receipt.Text()))
	}
	return node.ReplyJSON(w, r, texts)
}

func (s storedRound) open(ctx context.Context) (*record.Log, record.Checkpoint, error) {
	e, err := node.Files{Manifest: filepath.Join(s.dir, record.ManifestFile), AllowInsecure: true}.Election()
	if err != nil {
		return nil, record.Checkpoint{}, err
	}
	log := record.OpenFolder(e, s.dir)
	c, err := log.Latest(ctx)
	return log, c, err
}

// find returns receipts for the first entries that are wanted. It fails if the files do not prove them.
func (s storedRound) find(ctx context.Context, wanted func(index int64, raw []byte) bool) (receipts []*record.Receipt, err error) {
	if err := searching.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer searching.Release(1)
	log, c, err := s.open(ctx)
	if err != nil {
		return nil, err
	}
	get := func(_ context.Context, path string, limit int64) ([]byte, error) {
		return record.ReadFile(filepath.Join(s.dir, path), limit)
	}
	hashes := log.Hashes(ctx, get, c.Tree)
	err = log.Read(ctx, c, 0, func(first int64, entries [][]byte) error {
		for i, raw := range entries {
			if index := first + int64(i); len(receipts) < boardapi.MaxListed && wanted(index, raw) {
				proof, err := tlog.ProveRecord(c.N, index, hashes)
				if err != nil {
					return err
				}
				receipts = append(receipts, &record.Receipt{Entry: raw, Index: index, Proof: proof, Checkpoint: c})
			}
		}
		return nil
	})
	return receipts, err
}

// ending names the stored log.
func (s storedRound) ending(ctx context.Context) (election.Ending, error) {
	log, c, err := s.open(ctx)
	if err != nil {
		return election.Ending{}, err
	}
	ending := election.Ending{Size: c.N, Root: election.Hash(c.Hash)}
	err = log.Read(ctx, c, c.N-1, func(_ int64, entries [][]byte) error {
		last := election.Kind(entries[len(entries)-1][0])
		ending.Void = last != election.KindResult
		if !last.Ends() {
			return errors.New("the stored log has neither a result nor a void")
		}
		return nil
	})
	return ending, err
}
