package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
)

// terminal is one member at the command line of one device.
type terminal struct {
	t     *testing.T
	poll  *votertest.Poll
	dir   string
	codes []string
}

func newTerminal(t *testing.T, poll *votertest.Poll) terminal {
	term := terminal{t: t, poll: poll, dir: t.TempDir()}
	for _, code := range poll.NextMember() {
		term.codes = append(term.codes, poll.FormatCode(code))
	}
	return term
}

// transcript is all that one command printed. failure includes the hint.
type transcript struct{ stdout, stderr, failure string }

func (term terminal) run(cmd *cobra.Command, typed string, args ...string) transcript {
	var stdout, stderr strings.Builder
	cmd.SilenceErrors = true
	cmd.SilenceUsage = true
	cmd.SetIn(strings.NewReader(typed))
	cmd.SetOut(&stdout)
	cmd.SetErr(&stderr)
	cmd.SetArgs(args)
	err := cmd.ExecuteContext(term.t.Context())
	out := transcript{stdout: stdout.String(), stderr: stderr.String()}
	if hint := cli.Hint(err); hint != "" {
		out.failure = err.Error() + "; " + hint
	} else if err != nil {
		out.failure = err.Error()
	}
	return out
}

func (term terminal) online(args ...string) []string {
	return append([]string{"--board", term.poll.URL(election.Board, 0), "--election", term.poll.Fingerprint()}, args...)
}

func (term terminal) vote(typed string, args ...string) transcript {
	return term.run(newVoteCommand(), typed, term.online(append([]string{"--dir", term.dir, "--gap", "0"}, args...)...)...)
}

func (term terminal) voteByFlags(args ...string) transcript {
	return term.vote("", append([]string{"--code", term.codes[0], "--code", term.codes[1], "--yes"}, args...)...)
}

func (term terminal) write(name, content string) string {
	path := filepath.Join(term.dir, name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		term.t.Fatal(err)
	}
	return path
}

// find returns the first group of the pattern's first match, which must exist.
func (term terminal) find(text, pattern string) string {
	term.t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(text)
	if match == nil {
		term.t.Fatalf("want %q in:\n%s", pattern, text)
	}
	return match[min(1, len(match)-1)]
}

func TestVoterCommands(t *testing.T) {
	poll := votertest.Start(t, election.Production)
	early := newTerminal(t, poll)
	early.find(early.voteByFlags("--mark", "merger=for").failure, "not saved.*once the poll is open")
	stored, err := os.ReadFile(filepath.Join(early.dir, poll.Fingerprint(), "0", "pending"))
	if err != nil {
		t.Fatal(err)
	}
	early.find(string(stored), `(?m)^hustings-test-2 .*$`)
	poll.Open()
	early.find(early.voteByFlags("--mark", "merger=for").stdout, "Your ballot is saved")
	early.find(early.voteByFlags("--mark", "merger=against").failure, "already voted")

	t.Run("dialogue with slips", func(t *testing.T) {
		term := newTerminal(t, poll)
		typed := strings.Join([]string{
			"oops", strings.ToLower(term.codes[1]), term.codes[1], term.codes[0],
			"3 3", "3, 1", "", "Against", "maybe", "cast",
		}, "\r\n")
		out := term.vote(typed)
		term.find(out.stderr, `(?s)has 32 letters.*already given.*preference 1: Candidate 3.*BLANK.*Against.*neither of the two`)
		term.find(out.stdout, "Your ballot is saved")
	})

	t.Run("receipt", func(t *testing.T) {
		term := newTerminal(t, poll)
		var saved struct{ Receipt, Fingerprint string }
		if out := term.voteByFlags("--mark", "board=candidate 2,4", "--json"); json.Unmarshal([]byte(out.stdout), &saved) != nil {
			t.Fatalf("%+v", out)
		}
		manifest := term.write("manifest", string(poll.Bytes))
		check := func(path string) transcript { return term.run(newReceiptCommand(), "", path, "--manifest", manifest) }
		term.find(check(saved.Receipt).stdout, saved.Fingerprint)
		term.find(check(saved.Receipt).stderr, "not the file's date or any of its other words")
		if file, err := os.ReadFile(saved.Receipt); !strings.Contains(string(file), "Ballot reference: "+saved.Fingerprint) {
			t.Errorf("the receipt lacks the ballot's fingerprint: %v\n%s", err, file)
		}
		term.find(term.run(newReceiptCommand(), "", term.online(saved.Receipt)...).stdout, "Your ballot is saved")

		text, err := os.ReadFile(saved.Receipt)
		if err != nil {
			t.Fatal(err)
		}
		term.find(check(term.write("moved", strings.Replace(string(text), "\nindex ", "\nindex 1", 1))).failure, "bad receipt")
		mailed := "My receipt:\r\n> " + strings.Join(regexp.MustCompile(`.{1,37}`).FindAllString(string(text), -1), "\r\n> ") + "\r\nThanks"
		term.find(check(term.write("mailed", mailed)).stdout, saved.Fingerprint)
	})

	t.Run("claim at home and vote away", func(t *testing.T) {
		home := newTerminal(t, poll)
		recovery := home.find(home.voteByFlags("--claim-only").stdout, `NOT voted yet on this device.\nRecovery code: (\S+)`)
		home.find(home.voteByFlags("--check").stdout, "Your codes were used")
		away := home
		away.dir = t.TempDir()
		away.find(away.voteByFlags("--mark", "audit=1").failure, "already used.*--recovery-code")
		away.dir = t.TempDir()
		away.find(away.voteByFlags("--mark", "audit=1", "--recovery-code", home.codes[0]).failure, "this is a voting code")
		fingerprint := away.find(away.voteByFlags("--mark", "audit=1", "--recovery-code", recovery).stdout, `Ballot reference: (\S+)`)
		home.find(home.run(newReceiptCommand(), "", home.online(filepath.Join(home.dir, "found"), "--recovery-code", recovery)...).stdout, fingerprint)
		home.find(home.voteByFlags("--mark", "audit=2").failure, "already voted")
	})

	t.Run("silence neither claims nor casts", func(t *testing.T) {
		term := newTerminal(t, poll)
		codes := []string{"--code", term.codes[0], "--code", term.codes[1]}
		for _, typed := range []string{"", "no\n", "quit\n"} {
			term.find(term.vote(typed, append(codes, "--mark", "board=1")...).failure, "stopped before anything")
		}
		term.find(term.vote("", append(codes, "--claim-only")...).failure, "a script gives --yes")
		term.find(term.voteByFlags("--check").stdout, "Nobody has used")
	})

	t.Run("mistakes send nothing", func(t *testing.T) {
		term := newTerminal(t, poll)
		for want, args := range map[string][]string{
			"one of the contests: board, audit, merger": {"--mark", "chair=1"},
			"contest board":                  {"--mark", "board=5"},
			"contest audit":                  {"--mark", "audit=1,2,3"},
			`no option is called "perhaps"`:  {"--mark", "merger=perhaps"},
			"marked twice":                   {"--mark", "board=1", "--mark", "board=2"},
			"stopped before anything":        nil,
			"not that of the election named": {"--election", strings.Repeat("0", 64)},
		} {
			term.find(term.voteByFlags(args...).failure, want)
		}
		term.find(term.vote(strings.Join(slices.Concat(term.codes, []string{"quit"}), "\n"), "--mark", "board=1").failure, "stopped before anything")
		term.find(term.vote("", "--code", term.codes[0]).failure, "you need your code from")
		term.find(term.vote("", "--code", term.codes[0], "--code", early.codes[1]).failure, "different members")
		term.find(term.voteByFlags("--check").stdout, "Nobody has used")
		if left, _ := os.ReadDir(term.dir); len(left) != 0 {
			t.Errorf("a secret was made: %v", left)
		}
	})
}
