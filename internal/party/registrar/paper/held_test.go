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
		dir, signed := KeyFolder(&e, t.TempDir()), make(chan string, 9)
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

func FuzzHeld(f *testing.F) {
	e := *electiontest.New(f, electiontest.Config{}).Election
	dir := KeyFolder(&e, f.TempDir())
	e.ReturnAddress = "1 Quay Street"
	e.HeldUntil = 4_000_000_000
	b := NewBatch(&e)
	b.add(0, 0, []int{2, 1}, 3)
	intended := b.unreconciled()
	if err := intended.Intend(dir); err != nil {
		f.Fatal(err)
	}
	saved, err := dir.Note(HeldNote)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(saved)
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := dir.SetNotes(map[string][]byte{HeldNote: data}); err != nil {
			t.Fatal(err)
		}
		if r, err := readHeld(&e, dir); err == nil && fmt.Sprint(r.batch.Piles()) != fmt.Sprint(b.Piles()) {
			t.Errorf("other papers than the intended ones are held: %v", r.batch.Piles())
		}
	})
}
