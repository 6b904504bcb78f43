package registrar_test

import (
	"strings"
	"testing"

	"hustings/internal/party/registrar/members"
)

func TestOneRepeatedCorrectionHidesNoOther(t *testing.T) {
	o := newPostalPoll(t).first
	restore := o.backUp()
	o.correct("id,email,address\nm1,one@example.org,9 New Road\n")
	var saved strings.Builder
	check(o.WriteCorrections(&saved))
	restore()
	o.correct("id,email\nm1,one@example.org\n")
	wantError(t, o.CheckCorrections([]byte(saved.String())), "9 New Road")
	// The member has since moved back.
	o.correct("id,address\nm1,9 New Road\n")
	o.correct("id,address\nm1,2 Quay Street\n")
	check(o.CheckCorrections([]byte(saved.String())))
}

func TestARebuiltBookDoubtsANewPostalAddress(t *testing.T) {
	const rows = "id,name,email,address\nm0,Member 0,m0@example.org,1 Quay Street\nm1,Member 1,m1@example.org,2 Quay Street\n"
	p := newPoll(t, numbered(0, 2))
	must(p.first.Import(listOf(rows), confirmed(nil)))
	o, options := newOffice(t, p.first.id), confirmed(nil)
	options.Slots = p.first.WritePublishedSlots
	options.OwnSlots = true
	if d := must(o.Import(listOf(strings.ReplaceAll(rows, "Quay Street", "New Road")), options)); d.Doubt != 2 {
		t.Fatalf("got %+v", d.Counts)
	}
	moved, stayed := o.correct("id,address\nm0,1 New Road\n"), o.correct("id,address\nm1,2 Quay Street\n")
	if moved.Replace != 1 || stayed.Replace != 0 {
		t.Errorf("got %+v and %+v", moved, stayed)
	}
}

func TestARebuiltBookMakesAPendingReplacement(t *testing.T) {
	p := newPoll(t, numbered(0, 2))
	p.first.send(everyone)
	p.first.correct("id,email\nm0,zero@example.org\n")
	fix := must(members.Read(strings.NewReader("id,email\nm1,one@example.org\n"), members.Options{Corrections: true}))
	must(p.first.CorrectAll(t.Context(), fix, confirmed(nil).Confirmer))
	var saved strings.Builder
	check(p.first.WriteCorrections(&saved))

	o, options := newOffice(t, p.first.id), confirmed(p.first.slotFile())
	options.OwnSlots = true
	options.Corrections = []byte(saved.String())
	must(o.Import(list(p.rows), options))
	o.vouch()
	o.send(only("m0", "m1"))
	if o.code("m0").Version != 1 || o.code("m1").Version != 1 {
		t.Errorf("the codes have the versions %d and %d", o.code("m0").Version, o.code("m1").Version)
	}
}
