package main

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/postal"
)

// This file holds the flags that answer for a book whose history has gaps, since it was restored without a journal. No other book asks for them.

// vouchFlag returns a function that takes the operator's word, if they have given it.
func vouchFlag(cmd *cobra.Command) func(*registrar.Book) error {
	// --vouch lets a restored folder mail everyone, and is off since it may have a stranger's address. Turn it on once the later lists and
	// corrections have been given again. See journal/registrar/registrar-journal.md.
	vouches := cmd.Flags().Bool("vouch", false, "after a restore without a journal, say that the folder has the latest list and every correction")
	return func(book *registrar.Book) error {
		if !*vouches {
			return nil
		}
		return book.Vouch()
	}
}

// decisionFlags returns a function that records which undecided papers count.
func decisionFlags(cmd *cobra.Command) func(context.Context, *registrar.Book) error {
	const usage = "after a restore without a journal, the `id` or return code of a member whose earlier paper "
	kept := cmd.Flags().StringArray("keep", nil, usage+"counts; can be repeated")
	cancelled := cmd.Flags().StringArray("cancel", nil, usage+"may have been in other hands; can be repeated")
	return func(ctx context.Context, book *registrar.Book) error {
		for i, word := range slices.Concat(*cancelled, *kept) {
			err := postal.New(book).DecidePaper(ctx, []string{word}, i < len(*cancelled))
			if errors.Is(err, postal.ErrNothingToDecide) {
				book.Warn(err) // An earlier run of the same command may have decided it.
			} else if err != nil {
				return err
			}
		}
		return nil
	}
}
