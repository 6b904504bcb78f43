package endorsing

import (
	"testing"
	"time"

	"hustings/internal/party/board/timetable"
)

func TestTwoReplicasCannotShortenTheOthersBacklog(t *testing.T) {
	if got := notExceededBy(3, []int64{600, 0, 500, 0}); got != 500*time.Second {
		t.Errorf("got %v", got)
	}
	if got := notExceededBy(3, []int64{0, 0}); got != timetable.MaxBacklog {
		t.Errorf("the word of two gives %v", got)
	}
}
