package main

// Health is asked from a process of its own, on the same cores. In the voters' process, an answer can wait for over a second before it is read.

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
)

// healthy waits for /healthz, as the operator's guide says to. Some nodes must all say ok in one round, each within a second.
func (c *cluster) healthy(limit float64, names ...string) bool {
	t := now()
	args := []string{"-dir", c.dir, "health", fmt.Sprint(t), fmt.Sprint(limit)}
	for _, name := range names {
		args = append(args, name+"="+c.nodes[name].address())
	}
	problems := must(exec.Command(must(os.Executable()), args...).Output())
	ok := len(problems) == 0
	say("step", "%v healthy: %v after %.1f s", names, ok, now()-t)
	if !ok {
		say("step", "in the second half of that time: %s", problems)
	}
	return ok
}

// askHealth is the child's side. Its arguments are the start, the limit, and each node as NAME=URL. It prints nothing if they are healthy in time.
func askHealth(args []string) {
	t, limit, problems := must(strconv.ParseFloat(args[0], 64)), must(strconv.ParseFloat(args[1], 64)), map[string]int{}
	ok := wait(t+limit-now(), func() bool {
		return !slices.ContainsFunc(args[2:], func(node string) bool {
			name, address, _ := strings.Cut(node, "=")
			code, body := get(address + "/healthz")
			if code != 200 && now() > t+limit/2 {
				problems[fmt.Sprintf("%s %d %.120s", name, code, bytes.TrimSpace(body))]++
			}
			return code != 200
		})
	})
	if !ok {
		fmt.Print(problems)
	}
}
