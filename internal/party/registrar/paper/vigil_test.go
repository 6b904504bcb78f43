package paper_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/party/registrar/paper"
)

func TestAVigilOutlastsACutAndALateSigner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		due := time.Now().Add(time.Hour)
		var told []error
		err := paper.Vigil{
			Due:      due,
			Intended: func() error { return nil },
			Check:    func(context.Context) error { return errors.New("envelope") },
			Sign: func(context.Context) error {
				switch late := time.Since(due); {
				case late < 0:
					t.Error("it signs before the time")
				case late < time.Minute:
					return context.DeadlineExceeded
				case late < 3*time.Hour:
					return errors.New("signer")
				}
				return nil
			},
			Tell: func(obstacle error) { told = append(told, obstacle) },
		}.Keep(t.Context())
		if err != nil || fmt.Sprint(told) != "[envelope context deadline exceeded signer]" || time.Since(due) != 3*time.Hour {
			t.Errorf("it ends %s after the time, having told of %v: %v", time.Since(due), told, err)
		}
	})
}

func TestAVigilEndsWhenItsPapersAreReplaced(t *testing.T) {
	for _, replaced := range []time.Duration{-time.Minute, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			due := time.Now().Add(time.Hour)
			err := paper.Vigil{
				Due: due,
				Intended: func() error {
					if time.Since(due) >= replaced {
						return paper.ErrReplaced
					}
					return nil
				},
				Check: func(context.Context) error { return nil },
				Sign: func(ctx context.Context) error { // The board is out of reach.
					<-ctx.Done()
					return ctx.Err()
				},
			}.Keep(t.Context())
			if !errors.Is(err, paper.ErrReplaced) || time.Since(due) > replaced+time.Second {
				t.Errorf("it ends %s after the time: %v", time.Since(due), err)
			}
		})
	}
}
