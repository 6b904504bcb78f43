package main

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/count"
)

const federationFile = `version = 2
title = "Harbour federation"
opens = "2020-01-01 09:00 Europe/London"
closes = "2090-06-01 17:00 Europe/London"
closes_by_hand = true
grace = "0s"

[[class]]
id = "north"
title = "Northern region"

[[class]]
id = "south"
title = "Southern region"

[[class]]
id = "societies"
title = "Member societies"
weight = 10
open_votes = true

[[contest]]
id = "board"
rule = "scottish-stv"
title = "Board"
seats = 2
candidate = [{name = "Ann"}, {name = "Bo Lnid"}, {name = "Cy"}, {name = "Di"}]

[[contest]]
id = "council"
rule = "approval"
title = "Northern council"
seats = 3
classes = ["north"]
candidate = [{name = "Ed"}, {name = "Flo"}]

[[contest]]
id = "merger"
rule = "motion"
title = "Merger"
text = "That we merge in June."
majority = "2/3"
quorum = 11

[[contest]]
id = "levy"
rule = "motion"
title = "Southern levy"
classes = ["south"]
quorum = "50%"
`

// The declaration, worked out here from the votes in TestAFederationsElection.
//
// Board. Di withdraws, so three papers pass to Ann, and one that ranks only Di is blank.
// Ann has 3 + 2×10 = 23, Bo 2 and Cy 3. That is 28 votes, so the quota is ⌊28/3⌋ + 1 = 10.
// Ann's surplus of 13 passes on at 13/23 = 0.56521, and each society's paper carries ten
// times that: one to Bo and one to Cy. Bo is then last, and Cy wins by exactly 1.
//
// Merger. For: 6 + 10 = 16. Against: 1 + 10 = 11. Two thirds of 27 is 18, so it fails,
// though 59% were for it. Six more votes for would make 22 of 33. With the two who
// abstained, 11 members took part, which is just the quorum.
//
// Levy. The south has 20 members once one is struck, so it needs 10. Only 3 took part.
const federationDeclaration = `
Members      46 (1 struck out, 0 codes reissued)
Credentials  11 (0 unused)
Ballots      11 (in their 4 boxes, 4 papers are blank and 0 spoiled)
  Northern region: 6 of 23 members voted, at weight 1
  Southern region: 3 of 20 members voted, at weight 1
  Member societies: 2 of 3 members voted, at weight 10

== Changes by the officer
After 4 ballots and 4 claims: Di withdrew from: Board.
After 4 ballots and 4 claims: The name of candidate 2 in contest board was corrected from “Bo Lnid” to “Bo Lind”.
After 4 ballots and 4 claims: The text of contest board was corrected from “” to “Rank as many as you like.”.
After 4 ballots and 4 claims: The roll was amended, with every registrar's agreement: 1 added and 1 struck.
After 11 ballots and 11 claims: Extended to 2 June 2090, 17:00 BST.
After 11 ballots and 11 claims: Extended to 3 June 2090, 17:00 BST.
After 11 ballots and 11 claims: Ended by hand.

== Board
10 valid, 1 blank, 28 votes after weighting, quota 10, decided at stage 3

Stage 1: first preferences
  Elected on reaching the quota: Ann.
  23.00000  Ann (elected)
   2.00000  Bo Lind
   3.00000  Cy

Stage 2: the surplus of Ann
  Ann has 23 votes, which is 13 more than the quota of 10. That surplus is the largest, and passes to the next preferences.
  10.00000  Ann
   7.65210  Bo Lind
   8.65210  Cy
   1.69580  non-transferable

Stage 3: the exclusion of Bo Lind
  No surplus is left, and Bo Lind has the fewest votes, so is excluded.
  Elected below the quota, since no more candidates remain than seats: Cy.
  0.00000  Bo Lind
  8.65210  Cy (elected)
  9.34790  non-transferable

Di withdrew.
Papers that ranked only withdrawn candidates, and are counted as blank: 1.
Elected: Ann; Cy (in order of election)
Margin: not known. No simple bound has been proved for a count of this kind.
Changes to its electorate after the approval: 1 added and 1 struck.

== Northern council
2 valid, 4 blank
  2  Ed (elected)
  1  Flo (elected)

Seats left unfilled, for want of candidates: 1 of 3.
Elected: Ed; Flo
Changes to its electorate after the approval: 1 added and 0 struck.

== Merger
11 valid, 0 blank, 29 votes after weighting
  16  For
  11  Against
   2  Abstain

To be carried, it needs at least 2/3 of the votes for and against, and at least 11 members must mark For, Against or Abstain.
Majority NOT met: 16 of 27 votes were for, and 18 were needed.
Quorum met: 11 of 46 members took part, and 11 were needed.
The motion is not carried: it lacks its majority of 2/3.
Margin: 1 ballot (1 from Member societies, at 10 votes each). No fewer, if marked differently, added or left out, could have changed the outcome. It may take more.
Changes to its electorate after the approval: 1 added and 1 struck.

== Southern levy
3 valid, 0 blank
  3  For
  0  Against
  0  Abstain

To be carried, it needs more votes for it than against, and at least 50% of its electorate must mark For, Against or Abstain.
Majority met: 3 of 3 votes were for, and 2 were needed.
Quorum NOT met: 3 of 20 members took part, and 10 were needed.
The motion is not carried: it lacks its quorum.
Margin: 7 ballots. No fewer, if marked differently, added or left out, could have changed the outcome. It may take more.
Changes to its electorate after the approval: 0 added and 1 struck.
`

// federation is a club that holds federationFile's election.
type federation struct {
	*world
	fingerprint string
	codes       map[string]string // by member
	exports     int
}

func federationMembers() string {
	list := "id,name,class\n"
	for class, n := range map[string]int{"north": 22, "south": 21, "societies": 3} {
		for i := 1; i <= n; i++ {
			list += fmt.Sprintf("%s%d,Member %[1]s %[2]d,%[1]s\n", class, i)
		}
	}
	return list
}

func (f *federation) officer(command string) string {
	f.Helper()
	return f.run("club", "hustings officer "+command+" --yes --keys keys/officer")
}

func (f *federation) roll(command string) string {
	f.Helper()
	return f.run("club", "hustings roll "+command+" --yes --keys keys/registrar")
}

// exportCodes reads every member's code from a mail-merge file.
func (f *federation) exportCodes() {
	f.exports++
	folder := fmt.Sprint("merge", f.exports)
	f.roll("export --again --out " + folder)
	files, err := filepath.Glob(f.path("club/" + folder + "/*.csv"))
	f.check(err)
	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(f.read("club/"+folder+"/"+filepath.Base(files[0])), "\ufeff"))).ReadAll()
	f.check(err)
	for _, row := range rows[1:] {
		f.codes[row[slices.Index(rows[0], "id")]] = row[slices.Index(rows[0], "code")]
	}
}

func (f *federation) ballot(member, marks string) string {
	return fmt.Sprintf("hustings vote --board https://%s --election %s --dir . --yes --gap 0 --code %s --mark %s",
		f.hosts["vote.club"]+publicPort, f.fingerprint, f.codes[member], strings.ReplaceAll(marks, " ", " --mark "))
}

func (f *federation) vote(member, marks string) string {
	f.Helper()
	return f.run("voters", f.ballot(member, marks))
}

func TestAFederationsElection(t *testing.T) {
	t.Parallel()
	f := &federation{world: newWorld(t, "vote.club"), codes: map[string]string{}}
	f.write("election.toml", federationFile)
	f.write("members.csv", federationMembers())
	f.write("club.txt", "")
	club := f.start("", "hustings club --yes election.toml members.csv --tls-cert cert.pem --tls-key key.pem --backup stick --public https://"+
		f.hosts["vote.club"]+publicPort+" >club.txt 2>&1 &")
	said := func(text string) func() bool {
		return func() bool {
			if out := f.read("club.txt"); strings.Contains(out, "error:") {
				t.Fatal(out)
			}
			return strings.Contains(f.read("club.txt"), text)
		}
	}
	f.await("the club's poll", said("Leave this running"))
	f.await("the opening", func() bool { return strings.Contains(f.run("club", "hustings status"), "Members may vote") })
	f.fingerprint = fingerprint.FindStringSubmatch(f.read("club.txt"))[2]
	f.exportCodes()

	f.vote("north1", "board=4,1 merger=for council=1")
	f.vote("north2", "board=4,1 merger=for council=1,2")
	// A folder in the receipt's place leaves this vote unfinished, as a lost reply would.
	reserve, _, _ := strings.Cut(f.ballot("north3", ""), "--mark")
	f.run("voters", reserve+"--claim-only")
	f.run("voters", `mkdir "$(dirname */*/signature)/receipt"`)
	f.vote("north3", "board=4,1 merger=for")
	f.vote("south3", "board=4 merger=abstain levy=for")
	f.refused("voters", f.ballot("south1", "council=1"), "one of the contests: board, merger, levy")

	f.changePaper()
	f.run("voters", "rmdir */*/receipt/")
	f.contains(f.vote("north3", "board=4,1 merger=for"), "Check code")
	f.changeRoll()

	f.contains(f.vote("north4", "board=2 merger=for"), "Di has withdrawn", `corrected "Bo Lnid" to "Bo Lind"`)
	f.vote("north5", "board=2 merger=for")
	f.vote("north23", "board=3 merger=abstain")
	f.vote("south1", "board=3,2 merger=for levy=for")
	f.vote("south2", "board=3,2 merger=against levy=for")
	f.contains(f.vote("societies1", "board=1,3 merger=for"), "carries 10 votes", "MAY NOT BE SECRET")
	f.vote("societies2", "board=1,2 merger=against")

	f.refused("club", `hustings officer extend --until "2900-06-02 17:00 UTC" --keys keys/officer`, "may be a slip")
	f.refused("club", `hustings officer extend --until "2900-06-02 17:00 UTC" --keys keys/officer --yes=false`, "may be a slip")
	f.refused("club", "hustings officer end --yes --keys keys/officer", "before its closing time, which is") // The officer signs nothing. The board would refuse it too.
	f.officer(`extend --until "2090-06-02 17:00 Europe/London"`)
	f.officer(`extend --until "2090-06-03 17:00 Europe/London"`)
	f.officer("stop")
	f.await("the result", said("Ctrl-C"))
	f.refused("club", "hustings officer withdraw --yes board 1 --keys keys/officer", "too late")
	f.check(club.stop())
	f.checkDeclaration()
}

// A manifest cannot be edited, so a club that made one first could not follow the error's advice.
func TestAClubRefusesARollThatCannotVoteBeforeItMakesTheManifest(t *testing.T) {
	t.Parallel()
	f := &federation{world: newWorld(t, "vote.club")}
	f.write("election.toml", federationFile)
	for _, c := range []struct{ from, to, want string }{
		{",south\n", ",north\n", `election.toml, line 49: nobody could vote in the contest "levy"`},
		{"1,south\n", "1,north\n", `contest "levy" for "south" would have 18 members`},
	} {
		f.write("members.csv", strings.ReplaceAll(federationMembers(), c.from, c.to))
		f.refused("", "hustings club --yes election.toml members.csv --tls-cert cert.pem --tls-key key.pem --backup stick --public https://"+
			f.hosts["vote.club"]+publicPort, c.want)
		if _, err := os.Stat(f.path("club/manifest.json")); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("the club made a manifest: %v", err)
		}
	}
}

func (f *federation) changePaper() {
	f.refused("club", "hustings officer withdraw --yes board 5 --keys keys/officer", "run from 1 to 4")
	f.contains(f.officer("withdraw board 4"), "Di is withdrawn")
	f.contains(f.officer("withdraw board 4"), "nothing to do")
	f.refused("voters", f.ballot("north4", "board=4"), "has withdrawn")

	f.refused("club", "hustings officer correct --yes board 2 --name ' c.y.' --keys keys/officer", "may not swap")
	f.officer("correct board 2 --name 'Bo Lind'")
	f.contains(f.officer("correct board 2 --name 'Bo Lind'"), "nothing to do")
	f.refused("club", "hustings officer correct --yes merger --text 'That we merge in July.' --keys keys/officer", "cannot be reworded")
	f.officer("correct board --text 'Rank as many as you like.'")
}

func (f *federation) changeRoll() {
	f.write("club/late.csv", federationMembers()+"north23,Late Member,north\n")
	f.run("club", "mv keys/officer keys/elsewhere") // The registrar must not take the officer's step.
	f.roll("import late.csv")
	f.roll("publish")
	f.roll("strike south21")
	f.run("club", "mv keys/elsewhere keys/officer")
	f.contains(f.run("club", "hustings status"), "officer:1 has yet to amend the roll, to add 1 and strike 1")
	f.refused("club", "hustings officer amend --yes --add 1 --keys keys/officer", "adding 1 and striking 1")
	f.contains(f.officer("amend --add 1 --strike 1"), "so that it has 46")
	f.refused("club", "hustings officer amend --yes --add 1 --strike 1 --keys keys/officer", "The roll has 46 members")
	f.exportCodes()
	f.refused("voters", f.ballot("south21", "levy=against"), "struck off")
}

func (f *federation) checkDeclaration() {
	f.contains(f.run("", "hustings verify club/record --stages"), federationDeclaration)
	f.contains(f.read("club/results/report.html"), "Elected: Ann; Cy", "Margin: not known", "Blank in every contest of their box", "Majority NOT met", "it lacks its quorum", "Bo Lnid", "2 June 2090", "3 June 2090",
		"Member societies", "<b>1 added and 1 struck</b>", "for want of candidates")
	f.contains(f.read("club/results/turnout.csv"), ",class:south:members,20", "levy,members_struck,1", "merger,valid_votes,29")
	f.contains(f.read("club/results/contest-1.blt"), "4 2\n-4\n", "10 1 3 0\n", "3 4 1 0\n", `"Bo Lind"`)
	f.contains(f.run("", "hustings count club/results/contest-1.blt"), "8.65210  Cy (elected)", "Di withdrew")

	var results struct{ Result count.Result }
	f.check(json.Unmarshal([]byte(f.read("club/results/results.json")), &results))
	for i, want := range [][]int{{1, 3}, {1, 2}, {count.Against}, {count.Against}} {
		if got := results.Result.Contests[i].Winners; !slices.Equal(got, want) {
			f.Errorf("contest %d is won by %v, want %v", i+1, got, want)
		}
	}

	// Without Ann, Bo has 2 + 10 votes, and Cy keeps the other seat. Then nobody is left to replace Cy.
	f.contains(f.run("", "hustings recount club/record board --without 1,3 --election "+f.fingerprint),
		"12.00000  Bo Lind (elected)", "Bo Lind takes the seat of Ann.", "the seat stays empty", "Now sitting: Bo Lind\n")
	f.contains(f.run("", "hustings recount club/record council --without 1,2"), "Now sitting: nobody\n")
}
