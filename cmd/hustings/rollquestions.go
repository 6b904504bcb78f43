package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"hustings/cmd/hustings/prompt"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/record"
)

// columnAsker returns what asks a person about a member list's columns, or nil if there is nobody to ask. --yes is no answer.
func columnAsker(cmd *cobra.Command) func(members.Question) (members.Answer, error) {
	if cmd.Flag("yes").Value.String() == "true" || !atTerminal(cmd) {
		return nil
	}
	return func(q members.Question) (members.Answer, error) {
		read := prompt.Lines(cmd.InOrStdin())
		fmt.Fprint(cmd.ErrOrStderr(), record.Printable(q.Finding), "\n", columnChoices(q))
		for {
			fmt.Fprint(cmd.ErrOrStderr(), "Your answer, which holds for later lists too: ")
			typed, err := read(cmd.Context())
			if err != nil {
				return members.Answer{}, err
			}
			if a, ok := parseColumnAnswer(q, typed); ok {
				return a, nil
			}
		}
	}
}

func columnChoices(q members.Question) string {
	text := "  Type \"ignore\" if it makes no difference.\n"
	if q.MayBeName {
		text += "  Type \"first\" or \"last\" to read it as that part of the name.\n"
	}
	if q.Marked != "" {
		text += fmt.Sprintf("  Type \"leave out\" to leave out %s.\n", q.Marked)
	}
	if q.Values != nil {
		text += "  Type the numbers of the values that may vote, to leave out all others:\n"
	}
	for i, value := range q.Values {
		text += fmt.Sprintf("    %d  %.60q\n", i+1, value)
	}
	return text
}

func parseColumnAnswer(q members.Question, typed string) (a members.Answer, ok bool) {
	words := strings.FieldsFunc(strings.ToLower(typed), func(r rune) bool { return strings.ContainsRune(` ,"-`, r) })
	switch strings.Join(words, " ") {
	case "ignore":
		return a, true
	case "leave out":
		return members.Answer{LeaveOut: true}, q.Marked != ""
	case "first":
		return members.Answer{Field: members.FirstName}, q.MayBeName
	case "last":
		return members.Answer{Field: members.LastName}, q.MayBeName
	}
	if strings.Contains(typed, "-") {
		return a, false // 1-3 must not pass for 1 and 3.
	}
	for _, word := range words {
		n, err := strconv.Atoi(word)
		if err != nil || n < 1 || n > len(q.Values) {
			return a, false
		}
		a.Eligible = append(a.Eligible, q.Values[n-1])
	}
	return a, a.Eligible != nil
}
