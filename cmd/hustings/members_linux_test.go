package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"image"
	"image/png"
	"slices"
	"strings"
	"testing"

	"hustings/internal/party/officer/picture"
	"hustings/internal/party/registrar/smtptest"
)

const classElection = `version = 2
title = "Quay election"
introduction = "Have your say."
logo = "logo.png"
opens = "2020-01-01 09:00 America/Los_Angeles"
closes = "2040-05-04 20:00 America/Los_Angeles"
closes_by_hand = true
grace = "0s"
class = [{id = "people", title = "People", open_votes = true}, {id = "societies", title = "Societies", weight = 250, open_votes = true}]
translations.es = {"Have your say." = "Opine."}
mail.en.greeting = "Ahoy {name}!"

[[contest]]
id = "chair"
rule = "approval"
title = "Chair"
seats = 1
candidate = [{name = "Alder", photo = "photo.png"}, {name = "Birch"}]
`

// TestMembersFromTheListToTheErasure follows members of two classes and two
// languages through a club's election, with changes to the roll while it runs.
func TestMembersFromTheListToTheErasure(t *testing.T) {
	t.Parallel()
	w, mail := newWorld(t, "vote.club"), smtptest.Start(t, smtptest.Options{})
	for name, size := range map[string]int{"logo.png": 8, "photo.png": 9} {
		var file bytes.Buffer
		w.check(png.Encode(&file, image.NewGray(image.Rect(0, 0, size, size))))
		w.write(name, file.String())
	}
	w.write("election.toml", classElection)
	const headings = "Member #,Full Name,Primary Email,Class,Language\n"
	w.write("members.csv", headings+"1,Ann,ann@example.org,people,\n2,Bo,bo@example.org,People,Spanish\n3,Cy,cy@example.org,people,\n")
	w.write("late.csv", strings.Replace(w.read("members.csv"), "3,Cy,cy@example.org,people,\n", "", 1)+"4,Quay Society,quay@example.org,societies,\n")
	w.write("club.txt", "")
	board, smtp := "https://"+w.hosts["vote.club"]+publicPort, " --from vote@example.org --smtp "+mail.URL
	club := w.start("", "hustings club --yes election.toml members.csv --backup stick --tls-cert cert.pem --tls-key key.pem --public "+board+smtp+" >club.txt 2>&1 &")
	awaitClub := func(words string) {
		w.await(words, func() bool {
			if said := w.read("club.txt"); strings.Contains(said, "error:") {
				t.Fatal(said)
			}
			return strings.Contains(w.read("club.txt"), words)
		})
	}
	awaitClub("Leave this running")
	w.await("the opening", func() bool { return strings.Contains(w.run("club", "hustings status"), "Members may vote") })
	roll := func(command string) string {
		return w.run("club", "hustings roll "+command+" --yes --keys keys/registrar")
	}
	mailTo := func(name string) smtptest.Message {
		all := mail.Messages()
		return all[slices.IndexFunc(all, func(m smtptest.Message) bool { return m.To == name+"@example.org" })]
	}
	w.contains(mailTo("ann").Body, "Ahoy Ann!", "Have your say.", "Friday 4 May 2040 at 20:00 (America/Los Angeles")
	w.contains(mailTo("bo").HTML, "Hola, Bo:", "Opine.")
	logo, errLogo := picture.Logo([]byte(w.read("logo.png")))
	photo, errPhoto := picture.Photo([]byte(w.read("photo.png")))
	w.check(errors.Join(errLogo, errPhoto))
	if mailTo("bo").Image != string(logo) || w.get(fmt.Sprintf("%s/chunk/%x", board, sha256.Sum256(photo))) != string(photo) {
		t.Error("the logo is not in the mail, or the photograph not on the board")
	}

	roll("reissue 3")
	w.contains(roll("strike 3"), "Member 3: Cy, cy@example.org", "now struck off the roll: 1")
	w.contains(roll("import ../late.csv"), "The roll gains 1 member")
	w.contains(w.run("club", "hustings status"), "2 codes sent, 1 unsent")
	// A script that also takes the other parties' steps goes on working.
	roll("publish")
	w.run("club", "hustings officer amend --yes --keys keys/officer")
	w.contains(roll("send"+smtp), "Mails sent: 1 of 1.")
	w.contains(w.run("club", "hustings status"), "3 codes sent, 0 unsent")

	vote := fmt.Sprintf("hustings vote --board %s --election %s --dir . --yes --gap 0", board, fingerprint.FindStringSubmatch(w.read("club.txt"))[2])
	w.run("ann", vote+" --mark chair=1 --code "+mailTo("ann").Code())
	w.run("quay", vote+" --mark chair=2 --code "+mailTo("quay").Code())
	w.contains(roll("list --member 4"), "societies", "does not show that a ballot was saved")
	w.contains(roll("remind"+smtp), "Mails sent: 1 of 1.")
	w.run("club", "hustings officer stop --keys keys/officer --yes")
	awaitClub("Ctrl-C")

	w.run("", "hustings export "+board+" record")
	w.contains(w.read("record/index.html"), "Elected: Birch", "According to the replicas", "Margin: 1 ballot (1 from Societies, at 250 votes each)")
	w.contains(w.run("", "hustings verify record"), "250  Birch")
	w.contains(roll("erase"), "is erased")
	if kept := w.run("club", "cat roll/*"); strings.Contains(kept, "example.org") {
		t.Errorf("the folder still holds %q", kept)
	}
	w.check(club.stop())
}

func TestAClubsFirstStartSumsUpItsList(t *testing.T) {
	c := newPlainClub(t, 1, false)
	c.write("members.csv", "id,name,email,language\n1,Ann,ann@members.example,cy\n")
	c.restart("Members whose language the election lacks, and who get its main one: 1.")
}
