package officer

import (
	"errors"
	"fmt"
	"time"
)

// CheckExamples names each of the template's example candidates, statements and
// wordings that the draft still has. It does not look at titles, since a real election
// may well have the same ones.
func (d *Draft) CheckExamples() error {
	template, err := parseDraft("the template", Template(time.Now()))
	if err != nil {
		return err
	}
	examples := map[string]bool{}
	for _, text := range template.ballotTexts() {
		examples[text.text] = text.text != ""
	}
	var problems []error
	for _, text := range d.ballotTexts() {
		if examples[text.text] {
			problems = append(problems, d.errorAt(text.path, fmt.Errorf("%q is the template's example: replace it or delete it", text.text)))
		}
	}
	return errors.Join(problems...)
}

// placedText is a text, and its path in the election file.
type placedText struct{ path, text string }

func (d *Draft) ballotTexts() (texts []placedText) {
	for i, contest := range d.Manifest.Contests {
		texts = append(texts, placedText{fmt.Sprintf("contest/%d/text", i), contest.Text})
		for j, candidate := range contest.Candidates {
			path := fmt.Sprintf("contest/%d/candidate/%d/", i, j)
			texts = append(texts, placedText{path + "name", candidate.Name}, placedText{path + "statement", candidate.Statement})
		}
	}
	return texts
}
