package board

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// The log is remembered outside the agreement too: in the saved checkpoint, and by the issuers.
// A replica gathers those checkpoints at each start, so that the board stops if it has lost more disks than it outlasts.

const (
	// surveyTimeout bounds one request to an issuer or a mixer, and surveyGap is the time until the next.
	surveyTimeout = 3 * time.Second
	surveyGap     = 100 * time.Millisecond
)

// heed keeps the replica from serving a log that does not extend a standing checkpoint. An empty note shows nothing.
func (r *replica) heed(note []byte) error {
	if len(note) == 0 {
		return nil
	}
	checkpoint, err := record.OpenCheckpoint(r.e, note)
	if err != nil {
		return err
	}
	r.known.Update(func(known []record.Checkpoint) []record.Checkpoint { return append(known, checkpoint) })
	return r.member.Show(note)
}

// recall heeds the checkpoints that must be known before the member runs.
func (r *replica) recall(ctx context.Context) error {
	// The agreement waits for the issuers only once the poll is open, but members can claim from the approval on.
	r.skipsIssuers.Store(r.options.AcceptRisk || r.state.Summary().Phase == election.Approved)
	saved, err := durable.ReadFile(r.path(record.CheckpointFile), record.MaxCheckpointSize)
	if err == nil {
		err = r.heed(saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.log.Warn("the saved checkpoint is damaged, and will be written again", "error", err)
	}
	for _, known := range r.options.Known {
		err = r.heed(known.Note)
		if err != nil {
			return err
		}
	}
	if r.options.AcceptRisk {
		r.askAllOnce(ctx)
	}
	state, _ := r.member.State()
	return r.checkReach(state)
}

// askAllOnce heeds those mixers and issuers that answer, for a replica that will not wait for them.
func (r *replica) askAllOnce(ctx context.Context) {
	var asking sync.WaitGroup
	ask := func(party election.Party) {
		asking.Go(func() {
			err := r.ask(ctx, party)
			if err != nil {
				r.log.Warn("going on without a party's last checkpoint", "party", party, "error", err)
			}
		})
	}
	for i := range r.e.Issuers {
		ask(election.Party{Role: election.Issuer, Index: i})
	}
	for i := range r.quorum.Witnesses {
		ask(election.Party{Role: election.Mixer, Index: i})
	}
	asking.Wait()
}

// surveyIssuers asks each issuer until it answers, or the replica serves and needs no answer. A credential takes a threshold of issuers,
// each of which has read its claim, so the answers are enough once fewer than that are silent.
func (r *replica) surveyIssuers(ctx context.Context) error {
	var answers atomic.Int64
	var asking sync.WaitGroup
	for i := range r.e.Issuers {
		asking.Go(func() {
			answered := r.awaitIssuer(ctx, election.Party{Role: election.Issuer, Index: i})
			r.surveyed[i].Store(answered)
			if answered && answers.Add(1) > int64(len(r.e.Issuers)-r.e.IssuerThreshold) {
				r.member.IssuersAnswered()
			}
		})
	}
	asking.Wait()
	return nil
}

// mayLackClaims reports whether the replica has gone on without the issuers, who may have signed for claims that its log lacks.
func (r *replica) mayLackClaims() bool {
	return r.skipsIssuers.Load() && !r.vouched.Load() && r.state.Summary().Phase < election.Mixing
}

// silentIssuers lists those that the survey has not heard.
func (r *replica) silentIssuers() (issuers []int) {
	for i := range r.e.Issuers {
		if !r.surveyed[i].Load() {
			issuers = append(issuers, i)
		}
	}
	return issuers
}

func (r *replica) awaitIssuer(ctx context.Context, issuer election.Party) bool {
	for {
		err := r.ask(ctx, issuer)
		if err == nil {
			return true
		}
		r.log.Debug("an issuer has not given its last checkpoint", "party", issuer, "error", err)
		if r.joined.Load() && !r.mayLackClaims() || !wait.Sleep(ctx, surveyGap) {
			return false
		}
	}
}

// ask heeds the last standing checkpoint that a mixer or an issuer has seen. That proves itself, so a liar can only withhold it.
func (r *replica) ask(ctx context.Context, party election.Party) error {
	peer, path := r.node.PublicPeer(party), "/checkpoint"
	switch {
	case party.Role == election.Mixer:
		peer = r.node.Peer(party)
		path = boardapi.WitnessHeadPath
	case peer.URL == "":
		return nil // It has served no voter.
	case len(r.e.Replicas) == 1 && peer.URL == r.node.PublicPeer(r.node.Self).URL:
		return nil // A club's issuer has its replica's URL, and cannot be asked there. Its head is in Options.Known.
	}
	note, err := remote.Call(ctx, peer.Client, peer.URL+path, nil, record.MaxCheckpointSize, surveyTimeout)
	problem, refused := errors.AsType[*remote.Problem](err)
	if refused && problem.Code == remote.NotFound {
		return nil
	}
	if err != nil {
		return err
	}
	return r.heed(note)
}
