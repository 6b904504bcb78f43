package logstore

import (
	"errors"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// FileName is the log's name in a replica's data folder.
const FileName = "log"

// OpenCheckpoint accepts a checkpoint of a prefix of the log.
func (s *Store) OpenCheckpoint(e *election.Election, note []byte) (*record.Checkpoint, error) {
	c, err := record.OpenCheckpoint(e, note)
	if err != nil {
		return nil, err
	}
	prover, err := s.Prover(c.N)
	if err != nil {
		return nil, err
	}
	if prover.Tree() != c.Tree {
		return nil, errors.New("the checkpoint is of another log")
	}
	return &c, nil
}
