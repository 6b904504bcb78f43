package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
)

// encodingFlag adds the flag that names the encoding in which a file was saved.
func encodingFlag(cmd *cobra.Command, saved *encoding.Encoding, whose string) {
	cmd.Flags().Func("encoding", "the `name` of "+whose+" encoding, such as windows-1252 (default UTF-8)", func(name string) (err error) {
		if *saved, err = htmlindex.Get(name); err != nil {
			return fmt.Errorf("want a name such as windows-1252, windows-1250, macintosh or shift_jis: %w", err)
		}
		return nil
	})
}
