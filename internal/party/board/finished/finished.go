// Package finished answers a replica's readers from the record of an election that has its result. With it the board
// page works after the nodes have stopped, and members can still check a receipt or a code. It holds no key.
package finished

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"hustings/audit"
	"hustings/internal/party/board/logstore"
	"hustings/internal/party/board/reading"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/replay"
	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// A Count is what a check of the record has found, and the log does not say.
type Count struct {
	Version  int              `json:"version"`
	Result   *count.Result    `json:"result"`
	Rejected []*audit.Finding `json:"rejected,omitempty"`
	record.Closing
}

const countVersion = 1

// Write stores a count.
func (c Count) Write(path string) error {
	c.Version = countVersion
	return durable.WriteJSON(path, c)
}

// ReadCount reports false unless a file has a count of this release's. Another check of the record gives it again.
func ReadCount(path string) (c Count, found bool) {
	data, err := os.ReadFile(path)
	found = err == nil && json.Unmarshal(data, &c) == nil && c.Version == countVersion
	return c, found
}

// A Record is a folder whose check has given a Count.
type Record struct {
	Dir string
	Count
	Network *addressbook.Network
}

// Serve answers on a node's public listener until ctx ends. scratch is an empty folder for an indexed copy of the log.
func (r Record) Serve(ctx context.Context, n *node.Node, scratch string) (err error) {
	log, err := logstore.Open(filepath.Join(scratch, logstore.FileName), n.Election.ID)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	state, latest := election.NewState(n.Election), new(wait.Value[*record.Checkpoint])
	last, err := r.load(ctx, state, log)
	if err != nil {
		return err
	}
	latest.Set(&last)
	report, err := json.Marshal(r.Result)
	if err != nil {
		return err
	}
	reads := reading.New(reading.Replica{
		Election: n.Election, Log: log, State: state, Checkpoint: latest, Joined: func() bool { return true },
		Applied: log.Size, Report: func() []byte { return report }, Parts: sync.OnceValue(r.Result.Parts),
	})
	routes := reads.Routes()
	status := r.status(n, state)
	routes["GET /status"] = func(w http.ResponseWriter, req *http.Request) error { return node.ReplyJSON(w, req, status) }
	routes["GET "+boardapi.WholeStatusPath] = routes["GET /status"]
	files := site.NewOrigin(n.Election, func() *addressbook.Network { return r.Network }, site.Page{}, source{reads, chunk.Folder(r.Dir)})
	for _, pattern := range site.Patterns {
		routes["GET /"+pattern] = files.Handler(site.DefaultRate)
	}
	for pattern, handler := range routes {
		n.Public.HandleFunc(pattern, n.Answer(handler))
	}
	return n.Serve(ctx)
}

// load checks each entry against the checkpoint. Their proofs were checked with the record.
func (r Record) load(ctx context.Context, state *election.State, log *logstore.Store) (record.Checkpoint, error) {
	stored := record.OpenFolder(state.Election(), r.Dir)
	last, err := stored.Latest(ctx)
	if err != nil {
		return last, err
	}
	applier := replay.Applier{State: state, Chunks: chunk.Folder(r.Dir), Trusts: func(int64, election.Kind) bool { return true }}
	err = applier.Run(ctx, func(ctx context.Context, add func([][]byte) error) error {
		return stored.Read(ctx, last, 0, func(_ int64, entries [][]byte) error {
			log.Append(entries)
			return errors.Join(log.Flush(), add(entries))
		})
	})
	if err != nil {
		return last, err
	}
	return last, log.Commit(logstore.Commit{Tree: last.Tree})
}

func (r Record) status(n *node.Node, state *election.State) boardapi.Status {
	e := n.Election
	s := boardapi.Status{
		Election: e.ID, Title: e.Title, Suite: e.Suite, Opens: e.Opens, Replica: n.Self, Joined: true, Summary: state.Summary(), Closing: r.Closing,
		Codes: state.Deliveries(), StampedClaims: state.StampedClaims(), Classes: state.Facts().Turnout, Waiting: "The election is over.",
		Replicas: []boardapi.ReplicaStatus{}, Issuers: []boardapi.NodeStatus{}, Intakes: []boardapi.NodeStatus{}, Turnout: []boardapi.Turnout{}, WaitingFor: []election.Owed{},
	}
	s.Signed = s.Size
	for i, card := range e.Mixers {
		mixer := boardapi.MixerStatus{NodeStatus: boardapi.NodeStatus{Party: election.Party{Role: election.Mixer, Index: i}, Name: card.Name}, Stage: boardapi.StageDecrypted}
		for _, finding := range r.Rejected {
			if finding.Party == mixer.Party.String() {
				mixer.Rejected = append(mixer.Rejected, finding.Error())
			}
		}
		s.Mixers = append(s.Mixers, mixer)
	}
	return s
}

// source implements site.Source.
type source struct {
	*reading.Server
	chunks chunk.Folder
}

func (s source) Picture(ctx context.Context, hash election.Hash) ([]byte, error) {
	return s.chunks.Get(ctx, hash)
}
