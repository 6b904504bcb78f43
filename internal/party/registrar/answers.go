package registrar

import (
	"encoding/json"
	"fmt"
	"reflect"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// answered is the kind of event that holds all the answers about the columns of member lists, as JSON. The last one counts.
const answered State = "answered"

// Answers returns what was decided about the columns of the lists that the book has imported. Read a later list with them.
func (b *Book) Answers() (answers []members.Answer, err error) {
	events, err := b.eventsOf(noSlot)
	if err != nil {
		return nil, err
	}
	last := "null"
	for _, e := range events {
		if State(e.Kind) == answered {
			last = e.Detail
		}
	}
	if err := json.Unmarshal([]byte(last), &answers); err != nil {
		return nil, fmt.Errorf("the answers about the member list's columns: %w", err)
	}
	return answers, nil
}

// noteAnswers returns the event that stores a list's answers, unless the book has them.
func (b *Book) noteAnswers(list *members.List) ([]store.Event, error) {
	stored, err := b.Answers()
	answers := list.Answers()
	if err != nil || len(stored)+len(answers) == 0 || reflect.DeepEqual(stored, answers) {
		return nil, err
	}
	text, err := json.Marshal(answers)
	return []store.Event{b.event(answered, noSlot, 0, string(text))}, err
}
