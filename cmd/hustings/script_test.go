package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"hustings/cmd/cli"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"hustings": func() {
		systemRoot = cmp.Or(os.Getenv("MACHINE"), systemRoot)
		os.Exit(cli.Run(commands, os.Args[1:]))
	}})
}

// TestScripts runs each file in testdata. Beside testscript's own commands:
//
//	exits STATUS PROGRAM ARG...    runs a program that must exit with STATUS
//	record NAME DIR                saves one of the records in scriptRecords
//	await FILE PATTERN [NAME]      waits until a file matches, and sets $NAME to the pattern's group
//
// On Linux, $HOST is a loopback address of the script's own.
func TestScripts(t *testing.T) {
	records := scriptRecords(t)
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("XDG_STATE_HOME", filepath.Join(env.WorkDir, "state"))
			env.Setenv("HOST", fmt.Sprintf("127.%d.%d.%d", 200+rand.IntN(50), rand.IntN(256), 1+rand.IntN(250)))
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": func(ts *testscript.TestScript, _ bool, args []string) {
				status, err := 0, ts.Exec(args[1], args[2:]...)
				if exit, ok := errors.AsType[*exec.ExitError](err); ok {
					status = exit.ExitCode()
					err = nil
				}
				ts.Check(err)
				if strconv.Itoa(status) != args[0] {
					ts.Fatalf("exit status %d, want %s", status, args[0])
				}
			},
			"await": awaitFile,
			"record": func(ts *testscript.TestScript, _ bool, args []string) {
				ts.Check(records[args[0]].Save(ts.MkAbs(args[1])))
			},
		},
	})
}

func awaitFile(ts *testscript.TestScript, _ bool, args []string) {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		data, _ := os.ReadFile(ts.MkAbs(args[0])) // It may not exist yet.
		if match := regexp.MustCompile(args[1]).FindSubmatch(data); match != nil {
			if len(args) > 2 {
				ts.Setenv(args[2], string(match[1]))
			}
			return
		} else if time.Since(began) > 5*time.Minute {
			ts.Fatalf("gave up waiting for %q in:\n%s", args[1], data)
		}
	}
}

// scriptRecords returns records of one election, and a test-small one.
func scriptRecords(t *testing.T) map[string]electiontest.Files {
	closed := func(suite string) *electiontest.Poll {
		p := electiontest.New(t, electiontest.Config{Suite: suite, Mixers: 2})
		p.Open()
		p.Vote(count.Marks{{1, 3}, {1, 2}, {count.For}}, count.Marks{{1, 3}, {2}, {count.For}}, count.Marks{{3}, {}, {count.Against}})
		p.Close()
		return p
	}
	p, small := closed(election.Production), closed(election.TestSmall)
	first := p.Shuffle(p.FirstList(), 0, 0)
	p.PostShuffle(p.NewShuffle(1, 1, first, func(rows []byte) { copy(rows, rows[first.RowSize:]) }))
	stuck := p.Branch(t)
	stuck.PostResult(first)

	last := p.Shuffle(first, 1, 1)
	p.Decrypt(last, 0, 1)
	p.PostResult(last)
	small.Finish()
	return map[string]electiontest.Files{"cheat-redone": p.Files(), "cheat-stands": stuck.Files(), "test-small": small.Files()}
}
