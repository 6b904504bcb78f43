package main

// An election of many constituencies, each with one class, one contest and so one box.

import (
	"fmt"
	"slices"
)

const constituencyTable = `[constituencies]
file = "../constituencies.csv"
members = "../members.csv"
columns = ["class"]
`

func (c *cluster) writeConstituencies() {
	rows := []byte("constituency,rule,seats,name\n")
	for i := range c.constituencies * candidates {
		rows = fmt.Appendf(rows, "Branch %d,scottish-stv,3,C%d\n", i/candidates, i%candidates+1)
	}
	c.write("constituencies.csv", rows)
}

func lostSite(c *cluster) {
	site := names("b1 b2 s1 s2 t1 m1 m2")
	c.threeSites(site, names("b3 b4 s3 s4 t2 m3 m4 m5"), names("b5 s5 t3 m6 m7"))
	lose := func(names ...string) { c.wipe(names...); c.restoreKeys(names...) }
	say("promised", "no fault")
	sleep(10)
	c.during("promised", fmt.Sprint("the site of ", site, " is cut off"), func() func() { return c.isolate("off", site...) })
	c.during("promised", "that site is lost, and only its first backups are left", func() func() { lose(site...); return func() { c.up(site...) } })
	c.stopBriefly()
	c.hitMixers(proving, "lost again:", lose, slices.Concat(site[5:], site[:5])...)
}
