package mixer_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"hustings/internal/party/mixer"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
)

// The data folder already has a folder named steps, with the operator's own files. The list is long
// enough to travel by halves, and for the proof to store steps too.
func TestOnlyStepsAreDeleted(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Contests: wideContests, Mixers: 2}, Ballots: 920})
	keys, data := c.Folders(mixtest.Mixer(1))
	root := filepath.Join(data, "steps")
	want := []string{"box-1-attempt-1/notes.txt", "dance/output", "plan.txt"}
	for _, name := range want {
		path := filepath.Join(root, name)
		c.Check(os.MkdirAll(filepath.Dir(path), 0o700))
		c.Check(os.WriteFile(path, nil, 0o600))
	}
	c.StopPoll()
	c.Verify()
	c.Stop(1)
	c.Check(mixer.Erase(c.Ctx, c.Identity(mixtest.Mixer(1)), nil, keys, data))

	var left []string
	c.Check(fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			left = append(left, path)
		}
		return err
	}))
	if !slices.Equal(left, want) {
		t.Errorf("the folder holds %v, want %v", left, want)
	}
}
