package model

import (
	"flag"
	"testing"

	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff/core"
)

// -all adds the cases of millions of states. It is off since they take minutes and gigabytes.
// Turn it on, as "make model" does, after a change to the quorums, the votes or the rejoin. See journal/board/trials/hotstuff-checks.md.
var all = flag.Bool("all", false, "search the large cases too")

type option func(*config)

func board(replicas, mixers int, views uint8, options ...option) config {
	c := config{Quorum: core.Quorum{Quorum: record.NewQuorum(replicas, replicas/2+1, mixers)}, views: views}
	for _, o := range options {
		o(&c)
	}
	return c
}

func lying(replicas, mixers int) option {
	return func(c *config) { c.lying = core.Tally{Replicas: replicas, Mixers: mixers} }
}

func wipes(all, atOnce int) option {
	return func(c *config) {
		c.wipes = all
		c.atOnce = atOnce
	}
}

func bug(name string) option     { return func(c *config) { c.bug = name } }
func ofMixers(c *config)         { c.wipesMixers = true }
func endsOnly(c *config)         { c.endsOnly = true }
func strict(c *config)           { c.Strict = true }
func everyVote(c *config)        { c.everyVote = true }
func fourMixers(c *config)       { c.Cosigners = 4 }
func receiptsNeedFour(c *config) { c.Signers = 4 }

const quick, large = false, true

type cases map[string]struct {
	isLarge bool
	config
}

func (cases cases) run(t *testing.T, holds bool) {
	t.Parallel()
	for name, c := range cases {
		if c.isLarge && !*all {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, revotes, run := check(c.config)
			t.Logf("%d views, %d states", c.views, states)
			switch {
			case holds && run != nil:
				t.Errorf("the board forks:%v", run)
			case holds && c.wipes > 0 && revotes == 0:
				t.Error("nobody votes after a wipe, so the case shows nothing")
			case !holds && run == nil:
				t.Error("no fork was found")
			}
		})
	}
}

func TestSafe(t *testing.T) {
	cases{
		"3+1, every vote, a liar":            {large, board(3, 1, 4, everyVote, lying(1, 0))},
		"4, every vote, a liar":              {large, board(4, 0, 4, everyVote, lying(1, 0))},
		"5+1, every vote, a liar":            {large, board(5, 1, 3, everyVote, lying(1, 0))},
		"3, every vote, two wipes in turn":   {large, board(3, 0, 3, everyVote, wipes(2, 1))},
		"5+7, a liar":                        {quick, board(5, 7, 4, lying(1, 2))},
		"7+4, a liar":                        {quick, board(7, 4, 3, lying(1, 1))},
		"5+7, all mixers lie":                {quick, board(5, 7, 4, lying(0, 7))},
		"5+1, two wipes":                     {large, board(5, 1, 3, wipes(2, 2))},
		"4, three wipes":                     {large, board(4, 0, 5, wipes(3, 2), endsOnly)},
		"4, two wipes":                       {large, board(4, 0, 4, wipes(2, 2))},
		"3+1, two wipes in turn":             {quick, board(3, 1, 4, wipes(2, 1))},
		"3+1, three wipes in turn":           {large, board(3, 1, 5, wipes(3, 1))},
		"3+4, a liar, three mixers wiped":    {quick, board(3, 4, 3, lying(1, 1), wipes(3, 3), ofMixers)},
		"5+4, a liar, three mixers wiped":    {large, board(5, 4, 3, lying(1, 1), wipes(3, 3), ofMixers, endsOnly)},
		"receipts need four, two liars":      {quick, board(5, 7, 4, receiptsNeedFour, lying(2, 7))},
		"strict 5+7, two liars":              {quick, board(5, 7, 4, strict, lying(2, 2))},
		"strict 5+4, a liar and a wipe":      {large, board(5, 4, 4, strict, lying(1, 1), wipes(1, 1))},
		"strict 5+1, a liar and three wipes": {large, board(5, 1, 5, strict, lying(1, 0), wipes(3, 1))},
		"strict 5+1, two wipes, no rejoin":   {quick, board(5, 1, 4, strict, wipes(2, 2), bug("no rejoin"))},
	}.run(t, true)
}

// Beyond what is promised there are forks, and the search must find them.
func TestLimits(t *testing.T) {
	cases{
		"two liars":               {quick, board(5, 7, 3, lying(2, 0))},
		"a liar and a wipe":       {quick, board(5, 1, 3, lying(1, 0), wipes(1, 1))},
		"a liar and three mixers": {quick, board(5, 7, 3, lying(1, 3))},
		"4, three wipes at once":  {large, board(4, 0, 3, wipes(3, 3), endsOnly)},
		"strict, three liars":     {quick, board(5, 7, 3, strict, lying(3, 0))},
	}.run(t, false)
}

func TestPlantedBugs(t *testing.T) {
	cases{
		"no lock":                {quick, board(5, 1, 3, bug("no lock"))},
		"late second vote":       {quick, board(5, 1, 3, bug("late second vote"))},
		"no lock on a commit":    {quick, board(3, 4, 3, lying(1, 1), wipes(3, 3), ofMixers, bug("no lock on a commit"))},
		"four mixers":            {quick, board(5, 7, 3, lying(1, 2), fourMixers)},
		"no rejoin":              {quick, board(5, 1, 3, wipes(2, 2), bug("no rejoin"))},
		"unmatched nonces":       {large, board(4, 0, 5, wipes(3, 2), bug("unmatched nonces"), endsOnly)},
		"no nonce":               {large, board(5, 1, 3, wipes(2, 2), bug("no nonce"))},
		"low floor":              {large, board(5, 1, 3, wipes(2, 2), bug("low floor"))},
		"timeouts of a majority": {large, board(5, 1, 3, wipes(2, 2), bug("timeouts of a majority"))},
		"one hearing":            {large, board(5, 1, 3, wipes(2, 2), bug("one hearing"), endsOnly)},
		"lock not taken":         {large, board(5, 1, 3, wipes(2, 2), bug("lock not taken"), endsOnly)},
		"small hearing":          {large, board(5, 1, 3, wipes(2, 2), bug("small hearing"), endsOnly)},
		"hearing without mixers": {large, board(5, 1, 3, wipes(2, 2), bug("hearing without mixers"), endsOnly)},
	}.run(t, false)
}
