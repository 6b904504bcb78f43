package importing

import (
	"encoding/json"
	"fmt"
	"reflect"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
)

// Answers returns what was decided about the columns of the lists that the book has imported. Read a later list with them.
func (b *Importer) Answers() (answers []members.Answer, err error) {
	events, err := b.EventsOf(event.NoSlot)
	if err != nil {
		return nil, err
	}
	last := "null"
	for _, e := range events {
		if e.Kind == event.Answered {
			last = e.Detail
		}
	}
	if err := json.Unmarshal([]byte(last), &answers); err != nil {
		return nil, fmt.Errorf("the answers about the member list's columns: %w", err)
	}
	return answers, nil
}

// noteAnswers returns the event that stores a list's answers, unless the book has them.
func (b *Importer) noteAnswers(list *members.List) ([]event.Event, error) {
	stored, err := b.Answers()
	answers := list.Answers()
	if err != nil || len(stored)+len(answers) == 0 || reflect.DeepEqual(stored, answers) {
		return nil, err
	}
	text, err := json.Marshal(answers)
	return []event.Event{b.NewEvent(event.Answered, event.NoSlot, 0, string(text))}, err
}
