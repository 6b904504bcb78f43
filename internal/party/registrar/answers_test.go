package registrar_test

import (
	"strings"
	"testing"

	"hustings/internal/party/registrar/members"
	"hustings/internal/testkit/electiontest"
)

func TestAnImportNeedsAnswersAndKeepsThem(t *testing.T) {
	o := newOffice(t, offlineIdentity(electiontest.New(t, electiontest.Config{}), 0))
	load := func(text string, reading members.Options) error {
		reading.Answers = must(o.Answers())
		options := confirmed(nil)
		options.SkipProblems = true
		_, err := o.Import(must(members.Read(strings.NewReader(text), reading)), options)
		return err
	}
	const first = "id,name,Utträde\n1,Ann Lee,\n2,Bo Chan,2021-03-04\n"
	wantError(t, load(first, members.Options{}), `"Utträde" has dates for only some members`)
	check(load(first, members.Options{LeaveOut: []string{"Utträde"}}))
	o.reopen()
	check(load(first+"3,Cy Dee,\n4,Di Ng,2022-05-06\n", members.Options{}))
	if o.Len() != 2 || len(must(o.Members([]string{"1", "3"}))) != 2 {
		t.Errorf("the roll has %d members", o.Len())
	}
}
