package enrol_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/standing/enrol"
	"hustings/internal/standing/founding"
	"hustings/internal/standing/ledger"
	"hustings/internal/testkit/planttest"
	"hustings/internal/util/journal"
)

var (
	planted = flag.Bool("planted", false, "try the random test on planted bugs")
	seeds   = flag.Uint64("seeds", 4, "the number of random histories")
)

const peopleFile = "people.json"

// A list is a member list's file, with the way to read it. Its first n rows have paid, and one more is a member for life.
type list struct {
	n       int
	forLife bool
}

// A club is a standing club's folders, with the test's own notes of what it has confirmed.
type club struct {
	*testing.T
	*rand.Rand
	founding.Club
	ledger *ledger.Ledger
	files  string
	// copies are old copies of the present machine's folder.
	copies []string

	imported []list
	calls    []*charter.Called
	people   string
}

func (c *club) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *club) path(l list) string {
	text := "id,name,status\n0,Member 0,Life\n"
	for i := 1; i <= l.n; i++ {
		text += fmt.Sprintf("%d,Member %[1]d,Paid\n", i)
	}
	path := filepath.Join(c.files, fmt.Sprint(l.n, ".csv"))
	c.check(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (c *club) store(l list) {
	o := members.Options{Eligible: []string{"Paid"}}
	if l.forLife {
		o.Eligible = append(o.Eligible, "Life")
	}
	read, err := members.ReadFile(c.path(l), o)
	c.check(err)
	defer read.Drop()
	c.check(enrol.Store(c.Context(), c.ledger, c.path(l), read, o))
}

func (c *club) newList() list { return list{2 * (1 + c.IntN(len(c.imported)+2)), c.IntN(2) == 0} }

// start does in a folder what the club's command does before it serves. Nothing of the last start is closed, as after a kill.
func (c *club) start(folder string, given list) {
	c.Chdir(folder)
	var err error
	c.ledger, err = c.Open(c.Context())
	c.check(err)
	c.check(c.ledger.RecallPeople(peopleFile))
	if enrol.CheckNew(c.ledger, c.path(given)) == nil {
		c.store(given)
	}
	for _, earlier := range c.imported {
		if earlier.n == given.n {
			return
		}
	}
	c.imported = append(c.imported, given)
}

// call makes a new call under the next number, or under one that an old folder could think free.
func (c *club) call(serial int) {
	own, key, now := c.ledger.State().Charter(), c.ledger.Key, time.Date(2030, 6, 1, 0, 0, 0, 0, time.UTC)
	m := own.Complete(own.Sample(), own.Offices[0], serial, key.Card())
	m.Title, m.Opens, m.Closes = fmt.Sprint("Election ", c.Uint64()), now.Unix(), now.Add(time.Hour).Unix()
	e, err := election.New(m)
	c.check(err)
	call := charter.Call{Version: charter.Version, Charter: own.ID, Office: founding.ClubOffice, Serial: serial, Time: now.Unix(), Manifest: e.Bytes}
	call.Appointment = own.Appoint(call.Office, key.Card(), key.Signing())
	called, err := own.Open(call.Signed(key.Signing()))
	c.check(err)
	taken, err := c.ledger.Take(c.Context(), called, election.Hash{}, now)
	c.check(err)
	if isNext := serial > len(c.calls); isNext != (taken.Verdict == charter.Accepted) {
		c.Fatalf("after %d calls, number %d gets the verdict %v: %s", len(c.calls), serial, taken.Verdict, taken.Reason)
	} else if isNext {
		c.calls = append(c.calls, called)
	}
}

func (c *club) step() {
	switch choice := c.IntN(10); {
	case choice < 2:
		c.imported = append(c.imported, c.newList())
		c.store(c.imported[len(c.imported)-1])
	case choice < 3 && len(c.calls) < 4:
		c.call(len(c.calls) + 1)
		c.call(1 + c.IntN(len(c.calls)))
	case choice < 4:
		c.people = fmt.Sprint("version ", c.IntN(3))
		c.check(errors.Join(os.WriteFile(peopleFile, []byte(c.people), 0o600), c.ledger.StorePeople(c.Context(), peopleFile)))
	case choice < 6:
		c.copies = append(c.copies, c.TempDir())
		c.check(os.CopyFS(c.copies[len(c.copies)-1], os.DirFS(".")))
		c.check(filepath.Walk(c.copies[len(c.copies)-1], func(path string, info os.FileInfo, err error) error {
			if err != nil {
				return err
			}
			return os.Chmod(path, info.Mode()&0o700)
		}))
	case choice < 9 && c.copies != nil:
		c.start(c.copies[c.IntN(len(c.copies))], c.newList())
	default:
		c.copies = nil
		c.start(c.TempDir(), c.newList())
	}
}

func (c *club) checkNothingIsForgotten() {
	s, last := c.ledger.State(), c.imported[len(c.imported)-1]
	locator, err := c.ledger.Locate(s.Lists[len(s.Lists)-1])
	c.check(err)
	roll, err := enrol.Electorate(c.Context(), locator, s.Charter().Offices[0], nil, c.files)
	c.check(err)
	defer roll.Drop()
	want := last.n
	if last.forLife {
		want++
	}
	if roll.Len() != want {
		c.Fatalf("the next roll would have %d members, and the last list has %d", roll.Len(), want)
	}
	for _, called := range c.calls {
		if held := s.Cases[called.Name]; held.Called == nil || held.ID != called.ID {
			c.Fatalf("the call %s is lost or replaced", called.Name)
		}
	}
	if c.people != "" {
		held, err := os.ReadFile(peopleFile)
		c.check(err)
		if string(held) != c.people {
			c.Fatalf("the desk's people are those of %q, and not of %q", held, c.people)
		}
	}
}

// TestAStandingClubForgetsNothing imports lists, makes calls and changes the desk's people, and meanwhile starts again from old copies
// of the folder or from none, with any list on the command line. The ballots have such a test in logjournal.
func TestAStandingClubForgetsNothing(t *testing.T) {
	noTwin := httptest.NewServer(http.NotFoundHandler())
	defer noTwin.Close()
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := &club{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), files: t.TempDir(), Club: founding.Club{
				Name: "Club", URL: noTwin.URL, Peer: "127.0.0.1:7443", MaxMembers: 200, Backup: t.TempDir(), Place: journal.Place{Folder: t.TempDir()}, Warn: func(err error) { t.Log(err) },
			}}
			c.start(t.TempDir(), c.newList())
			for range 60 {
				c.step()
				c.checkNothingIsForgotten()
			}
		})
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*planted {
		t.Skip("needs -planted")
	}
	for name, bug := range map[string]planttest.Bug{
		"a replaced list comes back":   {File: "list.go", Right: "!slices.Contains(sources, source)", Wrong: "!slices.Contains(sources[max(0, len(sources)-1):], source)"},
		"a list is read the older way": {File: "list.go", Right: "return ErrStanding", Wrong: "return nil"},
		"old people come back":         {File: "../ledger/people.go", Right: "return slices.ContainsFunc", Wrong: "return false && slices.ContainsFunc"},
		"a number is used twice":       {File: "../../protocol/charter/allow.go", Right: "earlier.Name == c.Name", Wrong: "false"},
		"a new machine founds anew":    {File: "../founding/club.go", Right: "os.Stat(keyFile + ledger.BackupSuffix); err == nil", Wrong: "os.Stat(keyFile + ledger.BackupSuffix); false && err == nil"},
	} {
		t.Run(name, func(t *testing.T) { bug.Fails(t, "-run", "^TestAStandingClubForgetsNothing$", "-failfast", ".") })
	}
}
