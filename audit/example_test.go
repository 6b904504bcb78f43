package audit_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"hustings/audit"
)

// Follow a live election, and print who won.
func ExampleVerify() {
	report, err := audit.Verify(context.Background(), "https://board.example.org", audit.Options{Election: "FINGERPRINT", Follow: true})
	if finding, ok := errors.AsType[*audit.Finding](err); ok {
		log.Fatalf("%s failed the check %s: %s", finding.Party, finding.Check, finding.Message)
	} else if err != nil {
		log.Fatal(err)
	}
	for i, contest := range report.Manifest.Contests {
		for _, option := range report.Result.Contests[i].Winners {
			fmt.Println(contest.Title, contest.OptionNames()[option-1])
		}
	}
}
