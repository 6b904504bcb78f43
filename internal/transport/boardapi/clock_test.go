package boardapi

import (
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/testkit/electiontest"
)

func TestTwoClocksCannotMoveTheTimeOfAWatch(t *testing.T) {
	e := electiontest.New(t, electiontest.Config{Replicas: 5}).Election
	const day = 24 * time.Hour
	// The watcher's own clock is a day behind the right ones.
	for _, ahead := range [][]time.Duration{{day, day, day, 9 * day, 9 * day}, {0, 0, day, day, day}, {9 * day, day, 9 * day}} {
		synctest.Test(t, func(t *testing.T) {
			w := &Watch{client: &Client{e: e}, outlooks: make([]*Outlook, len(e.Replicas))}
			for replica, by := range ahead {
				w.note(replica, &Outlook{Joined: true, ClockMS: time.Now().Add(by).UnixMilli(), heard: time.Now()})
				time.Sleep(time.Second)
			}
			heard := w.News.Load()
			time.Sleep(time.Hour)
			if got := time.Until(heard.Now()); got != day {
				t.Errorf("with clocks that are %v ahead, the watch is %v ahead", ahead, got)
			}
		})
	}
}
