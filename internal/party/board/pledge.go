package board

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"hustings/internal/party/board/notary"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
)

const (
	pledgeVersion = 1
	maxPledgeSize = 2 * record.MaxCheckpointSize
)

// storedPledge is the file of a notary.Pledge. Its Sum is the hash of the same with no Sum.
type storedPledge struct {
	Version int           `json:"version"`
	Pledge  notary.Pledge `json:"pledge"`
	Sum     election.Hash `json:"sum"`
}

func (r *replica) savePledge(p notary.Pledge) error {
	data, err := encodePledge(p)
	if err == nil {
		err = durable.WriteFile(r.path(pledgeFile), data, 0o600)
	}
	if err != nil {
		return fmt.Errorf("store the pledge: %w", err)
	}
	r.noteDoubt(p.Doubted)
	return nil
}

// noteDoubt tells the operator when a doubt begins or ends.
func (r *replica) noteDoubt(doubted bool) {
	switch was := r.doubted.Swap(doubted); {
	case doubted && !was:
		r.log.Warn("this replica is in doubt, since no other has confirmed its place in the log; that needs no action, and usually ends at the next entry")
	case was && !doubted:
		r.log.Info("this replica is no longer in doubt")
	}
}

func encodePledge(p notary.Pledge) ([]byte, error) {
	bare, err := json.Marshal(storedPledge{Version: pledgeVersion, Pledge: p})
	if err != nil {
		return nil, err
	}
	return json.Marshal(storedPledge{pledgeVersion, p, sha256.Sum256(bare)})
}

// loadPledge takes a damaged file for a lost one. The replica is then bound to its whole log.
func (r *replica) loadPledge() (none notary.Pledge, err error) {
	data, err := durable.ReadFile(r.path(pledgeFile), maxPledgeSize)
	if errors.Is(err, fs.ErrNotExist) {
		return none, nil
	} else if err != nil {
		return none, err
	}
	if err := election.RefuseLater(data, pledgeVersion); err != nil {
		return none, fmt.Errorf("%s: %w", r.path(pledgeFile), err)
	}
	var stored storedPledge
	var again []byte
	if err = json.Unmarshal(data, &stored); err == nil {
		again, err = encodePledge(stored.Pledge)
	}
	if err != nil || !bytes.Equal(again, data) {
		r.log.Warn("the pledge is damaged, so the replica starts without it", "file", r.path(pledgeFile), "error", err)
		return none, nil
	}
	r.noteDoubt(stored.Pledge.Doubted)
	return stored.Pledge, nil
}
