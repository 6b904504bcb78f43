package issuer_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/hashtree"
	"hustings/internal/party/issuer"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// lyingBoard is five real issuers before replicas that all lie. They sign any log,
// and show each issuer the one that the test picks. Three liars can do no more than
// that, whichever replicas and witnesses they win over.
type lyingBoard struct {
	*clustertest.Cluster
	t *testing.T
	// opened is the honest log up to the opening.
	opened [][]byte
	shown  [5]atomic.Pointer[branch]
	// ended holds the error with which each issuer stopped by itself.
	ended [5]atomic.Pointer[error]
	// stalls says that the issuers are meant to hold a claim until their time runs out.
	stalls bool
	// options are those of the next start.
	options issuer.Options
}

type branch struct {
	entries [][]byte
	files   electiontest.Files
}

func newLyingBoard(t *testing.T, config electiontest.Config) *lyingBoard {
	t.Parallel()
	config.Issuers = 5
	b := &lyingBoard{Cluster: clustertest.New(t, config), t: t}
	b.Open()
	b.opened = slices.Clip(b.Entries)
	b.show(b.opened, 0, 1, 2, 3, 4)
	for i := range b.Replicas {
		b.StartNode(election.Party{Role: election.Board, Index: i}, func(ctx context.Context, n *node.Node) error {
			n.Private.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
				caller, _ := n.Caller(r)
				b.shown[caller.Index].Load().serve(w, r)
			})
			return n.Serve(ctx)
		})
	}
	for i := range b.Issuers {
		b.start(i)
	}
	b.awaitIssuers(0, 1, 2, 3, 4)
	return b
}

func (br *branch) serve(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path != "/submit" {
		br.files.ServeHTTP(w, r)
		return
	}
	tree := tlog.Tree{N: int64(len(br.entries))}
	var hashes hashtree.Hashes
	hashes.Add(br.entries...)
	body, _ := io.ReadAll(r.Body)
	raws, _ := record.SplitBundle(body, boardapi.MaxSubmissionEntries)
	answers := make([]boardapi.Answer, len(raws))
	for i, raw := range raws {
		if index := int64(slices.IndexFunc(br.entries, func(e []byte) bool { return bytes.Equal(e, raw) })); index >= 0 {
			answers[i] = boardapi.Answer{Index: index, Proof: hashes.Prove(tree.N, index)}
		} else {
			answers[i].Refusal = &election.Refusal{Reason: election.TooLate}
		}
	}
	_, _ = w.Write(boardapi.EncodeAnswers(br.files[record.CheckpointFile], answers))
}

// show makes the replicas show some issuers a log. They keep serving the files of its beginnings.
func (b *lyingBoard) show(entries [][]byte, issuers ...int) {
	br := &branch{entries, b.FilesOf(entries)}
	for size := len(b.opened); size < len(entries); size++ {
		for path, data := range b.FilesOf(entries[:size]) {
			if br.files[path] == nil {
				br.files[path] = data
			}
		}
	}
	for _, i := range issuers {
		b.shown[i].Store(br)
	}
}

// after returns the opened log with more entries.
func (b *lyingBoard) after(entries ...election.Entry) [][]byte {
	log := b.opened
	for _, entry := range entries {
		log = append(log, b.Sign(entry))
	}
	return log
}

func party(index int) election.Party { return election.Party{Role: election.Issuer, Index: index} }

func (b *lyingBoard) start(index int) {
	b.ended[index].Store(nil)
	options := b.options
	b.StartNode(party(index), func(ctx context.Context, n *node.Node) error {
		if err := options.Run(ctx, n); err != nil && ctx.Err() == nil {
			b.ended[index].Store(&err)
		}
		return nil
	})
}

// restart starts issuers again, with nothing but their keys if wipe is set.
func (b *lyingBoard) restart(wipe bool, between func(), issuers ...int) {
	for _, i := range issuers {
		b.StopNode(party(i))
		if keys, _ := b.Folders(party(i)); wipe {
			b.Check(os.RemoveAll(keys))
		}
	}
	between()
	for _, i := range issuers {
		b.start(i)
	}
	b.awaitIssuers(issuers...)
}

// awaitIssuers waits until each is ready to sign, or never will be.
func (b *lyingBoard) awaitIssuers(issuers ...int) {
	for _, i := range issuers {
		for try := 0; b.ended[i].Load() == nil && !b.halted(i) && b.Officer.AskHealth(b.Ctx, party(i)) != nil; try++ {
			b.Check(hedge.Pause(b.Ctx, try))
		}
	}
}

func (b *lyingBoard) halted(index int) bool {
	err := b.Officer.AskHealth(b.Ctx, party(index))
	return err != nil && strings.Contains(err.Error(), "signs nothing more")
}

// request returns a new request for a credential.
func (b *lyingBoard) request() *blindsig.Request {
	return b.Blind.BlindBatch(b.ID, [][32]byte{{}}, [][32]byte{{byte(rand.Uint32()), byte(rand.Uint32()), byte(rand.Uint32()), byte(rand.Uint32())}})[0]
}

func (b *lyingBoard) claim(slot int, r *blindsig.Request) *election.Claim {
	return must(b.NewClaim(b.Codes(slot), r.Blinded()))
}

// ask returns an issuer's answer to a claim, which is empty if the issuer refuses or is stopped.
// A refusal that takes as long as one of the issuer's time limits shows nothing, so it then asks again.
func (b *lyingBoard) ask(url string, claim *election.Claim) []byte {
	const shortestLimit, tries = 4 * time.Second, 4
	for try := 1; ; try++ {
		began := time.Now()
		body, err := remote.Call(b.Ctx, http.DefaultClient, url+"/claim", b.Encode(claim), 1<<10, time.Minute)
		if err == nil || time.Since(began) < shortestLimit || b.stalls {
			return body
		} else if try == tries {
			b.t.Errorf("%s neither signs nor refuses: %v", url, err)
			return nil
		}
	}
}

// credential sends claims for one request to every issuer, and reports whether
// all the shares that come back make a credential. It returns their number too.
func (b *lyingBoard) credential(r *blindsig.Request, claims ...*election.Claim) (made bool, count int) {
	var (
		mu     sync.Mutex
		asking sync.WaitGroup
		shares = map[int]blindsig.Share{}
	)
	for _, url := range b.Network.URLs(b.Election, election.Issuer) {
		for _, claim := range claims {
			asking.Go(func() {
				body := b.ask(url, claim)
				mu.Lock()
				defer mu.Unlock()
				for part := range slices.Chunk(body, 49) {
					shares[int(part[0])+1] = blindsig.Share(part[1:])
				}
			})
		}
	}
	asking.Wait()
	if len(shares) < b.IssuerThreshold {
		return false, len(shares)
	}
	_, errs := b.State.Keys().Class(claims[0].Class).Verifier.UnblindBatch([]blindsig.Answer{{Request: r, Shares: shares}})
	return errs[0] == nil, len(shares)
}
