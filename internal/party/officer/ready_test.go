package officer

import (
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
)

func TestABoardThatNamesNobodyIsNotReady(t *testing.T) {
	s := &boardapi.Status{Summary: election.Summary{Phase: election.Setup}, Waiting: "The board is starting."}
	if notReady(nil, s) == nil {
		t.Error("the officer would approve a roll that may not be there")
	}
	s.WaitingFor = []election.Owed{{Party: election.Party{Role: election.Officer}, What: "approve the opening"}}
	if err := notReady(nil, s); err != nil {
		t.Error(err)
	}
}
