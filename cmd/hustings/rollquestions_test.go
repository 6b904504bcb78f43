package main

import (
	"reflect"
	"testing"

	"hustings/internal/party/registrar/members"
)

func TestOnlyAnOfferedChoiceAnswersAQuestion(t *testing.T) {
	q := members.Question{Values: []string{"aktiv", "", "ruhend"}}
	for typed, want := range map[string]*members.Answer{
		"Ignore": {}, "1, 2": {Eligible: []string{"aktiv", ""}},
		"": nil, "yes": nil, "leave out": nil, "last": nil, "1-3": nil, "4": nil,
	} {
		if got, ok := parseColumnAnswer(q, typed); ok != (want != nil) || ok && !reflect.DeepEqual(got, *want) {
			t.Errorf("%q gives %+v and %v", typed, got, ok)
		}
	}
}
