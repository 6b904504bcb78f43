package paper

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/testkit/electiontest"
)

func TestOnlyTheLastPapersAreSignedForAKilledCommand(t *testing.T) {
	e := *electiontest.New(t, electiontest.Config{}).Election
	e.ReturnAddress = "1 Quay Street"
	papersFor := func(candidate, missing int) *Return {
		b := NewBatch(&e)
		b.add(0, 0, []int{candidate}, 1)
		b.Missing.Unplaced = missing
		return b.unreconciled()
	}
	synctest.Test(t, func(t *testing.T) {
		check := func(err error) {
			if err != nil {
				t.Error(err)
			}
		}
		dir, signed := t.TempDir(), make(chan string, 9)
		e.HeldUntil = time.Now().Add(time.Hour).Unix()
		go SignHeld(t.Context(), &e, dir, func(_ context.Context, b *Batch) error {
			signed <- fmt.Sprint(b.Piles()[0].Options, b.Missing.Unplaced)
			return nil
		}, check)
		check(papersFor(1, 0).Intend(dir))
		time.Sleep(59 * time.Minute)
		check(papersFor(1, 0).TakeBack(dir))
		time.Sleep(2*time.Minute + time.Second/2)
		check(papersFor(2, 0).Intend(dir))
		check(papersFor(2, 1).Intend(dir))
		check(papersFor(2, 0).TakeBack(dir))
		time.Sleep(time.Minute)
		if len(signed) != 1 {
			t.Fatalf("%d sets of papers are signed for", len(signed))
		}
		if got := <-signed; got != "[2] 1" {
			t.Errorf("the papers that are signed for are %s", got)
		}
	})
}
