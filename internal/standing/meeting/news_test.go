package meeting

import (
	"slices"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/meetingapi"
)

func TestTheNewsHasTheCloseOfAMotionThatWaitedForItsAmendments(t *testing.T) {
	log, seen := meetingLog{filed: []int{2, 3, 4, 5, 6, 1}}, map[int]seenRound{}
	for number := 1; number <= len(log.filed); number++ {
		e := new(election.Election)
		e.Round = &election.RoundTerms{Number: number}
		log.rounds, seen[number] = append(log.rounds, &round{Election: e}), seenRound{state: meetingapi.Counted}
	}
	var numbers []int
	for _, r := range makeNews(log, seen, 0).Rounds {
		numbers = append(numbers, r.Number)
	}
	if !slices.Equal(numbers, []int{1, 6}) {
		t.Errorf("the news has the rounds %v", numbers)
	}
}
