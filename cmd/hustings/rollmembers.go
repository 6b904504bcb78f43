package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
)

// someWarnings is the most warnings about a member list that an import prints.
const someWarnings = 20

// listFlags adds the flags that say how to read a member list.
func listFlags(cmd *cobra.Command, o *members.Options) {
	flags := cmd.Flags()
	flags.Func("column", fmt.Sprintf("`FIELD=HEADING` reads that column as one of %v; can be repeated", members.Fields), func(text string) error {
		name, heading, _ := strings.Cut(text, "=")
		field := members.Field(strings.ToLower(strings.TrimSpace(name)))
		if !slices.Contains(members.Fields, field) || heading == "" {
			return fmt.Errorf(`want a field and a heading, as in "id=Card number"; the fields are %v`, members.Fields)
		}
		if !field.HasParts() && slices.ContainsFunc(o.Columns, func(c members.Column) bool { return c.Field == field }) {
			return fmt.Errorf("the %s can have only one column", field)
		}
		o.Columns = append(o.Columns, members.Column{Field: field, Heading: heading})
		return nil
	})
	flags.Func("ignore", "leave the column with this `heading` unread; can be repeated", func(heading string) error {
		o.Columns = append(o.Columns, members.Column{Heading: heading})
		return nil
	})
	encodingFlag(cmd, &o.Encoding, "a CSV file's")
	flags.StringArrayVar(&o.Eligible, "eligible", nil, "a `status` that may vote, or HEADING=VALUE for another column; can be repeated, and members with any other are left out")
	flags.StringArrayVar(&o.LeaveOut, "leave-out", nil, "leave out the members whom the column with this `heading` marks, or gives a date that has passed; can be repeated")
	flags.StringArrayVar(&o.Multiline, "multiline", nil, "allow line breaks in the column with this `heading`; can be repeated, and needs --expect-members")
	flags.StringArrayVar(&o.Shared, "shared-email", nil, "vouch that this `address` belongs to all the members who have it, though they are more than five; can be repeated")
	flags.IntVar(&o.Members, "expect-members", 0, "the `number` of members who may vote, by your membership system; a list with any other is refused")
	flags.StringVar(&o.Sheet, "sheet", "", "the `name` of the sheet to read, in a workbook with several")
}

func skipFlag(cmd *cobra.Command, o *members.Options) {
	// --skip-problems lets the good rows in, and is off since a member who is left out cannot vote. Turn it on once the problems have been read.
	// See journal/registrar/member-lists.md.
	cmd.Flags().BoolVar(&o.Lenient, "skip-problems", false, "leave out the rows that have problems, but give a letter to a member whose email address is bad")
}

func newRollCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Read a member list, in CSV or .xlsx, as an import would, and change nothing",
		Args:  cobra.ExactArgs(1),
	}
	var reading members.Options
	listFlags(cmd, &reading)
	skipFlag(cmd, &reading)
	var files node.Files
	cli.PartyFlags(cmd, &files)
	cmd.Flag("manifest").Usage = "check the classes against this manifest `file`, if it exists"
	data := rollFolderFlag(cmd)
	asJSON := cli.JSONFlag(cmd, "the members, problems and questions")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var err error
		if reading.Answers, err = storedAnswers(*data, filesOfRole(files, election.Registrar)); err != nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "warning: the answers of earlier imports are not used:", record.Printable(err.Error()))
		}
		e, err := files.Election()
		switch {
		case err == nil:
			reading.Constituencies = e.ConstituencyColumns
		case cmd.Flags().Changed("manifest"):
			return err
		case !errors.Is(err, fs.ErrNotExist):
			fmt.Fprintln(cmd.ErrOrStderr(), "warning: classes are not checked:", record.Printable(err.Error()))
		}
		list, err := members.ReadFile(args[0], reading)
		if err != nil {
			return err
		}
		var tooLong error
		if e != nil {
			tooLong = importing.CheckLimit(list.Len(), &e.Manifest)
			unfit := importing.FitClasses(list, &e.Manifest, true)
			if problems, ok := errors.AsType[members.Problems](unfit); ok {
				list.Problems = append(list.Problems, problems...)
			} else if unfit != nil {
				return unfit
			}
		}
		refusal := list.Err() // That sorts the problems.
		out := bufio.NewWriter(cmd.OutOrStdout())
		if *asJSON {
			fmt.Fprint(cmd.ErrOrStderr(), list.Describe(someWarnings))
			err = writeListJSON(out, list)
		} else {
			err = writeListText(out, list)
		}
		if err := errors.Join(err, out.Flush()); err != nil || refusal == nil && list.Questions == nil {
			return errors.Join(err, tooLong)
		}
		if refusal == nil {
			return fmt.Errorf("%s needs a decision on each column with a question, the first of which is %.60q", args[0], list.Questions[0].Column)
		}
		return fmt.Errorf("%s has problems, the first on %s", args[0], list.Problems[0])
	}
	return cmd
}

// storedAnswers returns those that an import in this folder would use. It leaves alone a folder of an earlier release, which has none.
func storedAnswers(dir string, files node.Files) ([]members.Answer, error) {
	if !registrar.HasData(dir) {
		return nil, nil
	}
	id, err := files.Load(election.Registrar)
	if err != nil {
		return nil, err
	}
	if _, err := registrar.Locate(files.KeyDir, id); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	book, err := registrar.Open(dir, files.KeyDir, id)
	if err != nil {
		return nil, err
	}
	answers, err := importing.New(book).Answers()
	return answers, errors.Join(err, book.Close())
}

// writeListJSON streams the object, which may hold millions of members.
func writeListJSON(out *bufio.Writer, list *members.List) error {
	fmt.Fprint(out, `{"members":[`)
	separator := ""
	err := list.InFileOrder(func(m members.Listed) error {
		member, _ := json.Marshal(m.Member()) // Every field can be marshalled.
		_, err := fmt.Fprintf(out, "%s%s", separator, member)
		separator = ","
		return err
	})
	if err != nil {
		return err
	}
	rest := struct {
		Problems  members.Problems  `json:"problems"`
		Questions members.Questions `json:"questions"`
		Warnings  []members.Problem `json:"warnings,omitempty"`
		Ignored   []string          `json:"ignored_columns,omitempty"`
	}{Problems: append(members.Problems{}, list.Problems...), Questions: append(members.Questions{}, list.Questions...), Warnings: list.Warnings}
	for _, column := range list.Columns {
		if column.IsIgnored() && column.Heading != "" {
			rest.Ignored = append(rest.Ignored, column.Heading)
		}
	}
	object, _ := json.Marshal(rest)
	_, err = fmt.Fprintf(out, "],%s\n", object[1:])
	return err
}

func writeListText(out io.Writer, list *members.List) error {
	fmt.Fprint(out, list.Describe(len(list.Warnings)))
	for _, problem := range list.Problems.Grouped() {
		fmt.Fprintln(out, problem)
	}
	for _, q := range list.Questions {
		fmt.Fprintln(out, "question:", q.Message)
	}
	byMail := 0
	err := list.Each(func(m members.Listed) error {
		if m.Member().Mailbox() != "" {
			byMail++
		}
		return nil
	})
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "Members: %d (%d with an email address, %d without). Problems: %d. Questions: %d.\n",
		list.Len(), byMail, list.Len()-byMail, len(list.Problems), len(list.Questions))
	return err
}
