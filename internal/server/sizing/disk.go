package sizing

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// Largest returns the poll in which a manifest's roll is as long as it may be, and everyone votes.
func Largest(m *election.Manifest) (Poll, error) {
	ciphertext, err := m.LongestCiphertext()
	// A club's file names no parties, and it has one of each.
	return Poll{
		Members: int64(m.MaxSlots()), Ballots: int64(m.MaxSlots()), Ciphertext: int64(ciphertext), Classes: int64(len(m.ClassList)),
		Registrars: int64(max(1, len(m.Registrars))), Mixers: int64(max(1, len(m.Mixers))),
	}, err
}

// disk is what some roles need together.
func (p Poll) disk(roles []election.Role) (bytes int64) {
	for _, need := range p.Needs() {
		for _, role := range roles {
			if need.Role == string(role) || need.Role == "replica" && role == election.Board {
				bytes += need.Disk
			}
		}
	}
	return bytes
}

// CheckDisk returns a warning if the largest poll would not fit a folder that some roles share.
// A manifest without max_members says nothing of its size, and gets none.
func CheckDisk(m *election.Manifest, dir string, roles ...election.Role) error {
	if m.MemberLimit == 0 {
		return nil
	}
	poll, err := Largest(m)
	if err != nil {
		return err
	}
	free, _, err := durable.Space(dir)
	if err != nil {
		return fmt.Errorf("the free space in %s is not known: %w", dir, err)
	}
	return poll.checkRoom(dir, int64(free), roles)
}

// Disk returns the bytes that some roles need together for a manifest's largest poll.
func Disk(m *election.Manifest, roles ...election.Role) (int64, error) {
	poll, err := Largest(m)
	return poll.disk(roles), err
}

func (p Poll) checkRoom(dir string, free int64, roles []election.Role) error {
	need := p.disk(roles)
	if free >= need {
		return nil
	}
	used, err := SizeOf(dir)
	if err != nil || free+used >= need {
		return err
	}
	unvoted := p
	unvoted.Ballots = 0
	roll := unvoted.disk(roles)
	enough := "That is too little even for their roll"
	if spare := free + used - roll; spare > 0 {
		enough = fmt.Sprintf("That is enough if %d%% of them vote", 100*spare/(need-roll))
	}
	return fmt.Errorf("this disk may be too small: the election allows %d members, which takes up to %.1f GiB here, and there is room for %.1f GiB. %s. Make room before the poll opens",
		p.Members, float64(need)/gib, float64(free+used)/gib, enough)
}

// SizeOf adds up the files under a folder.
func SizeOf(dir string) (bytes int64, err error) {
	// The separator makes the walk follow a folder that is a link to another disk.
	err = filepath.Walk(dir+string(filepath.Separator), func(_ string, info fs.FileInfo, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist): // A running node has removed it.
			return nil
		case err == nil && !info.IsDir():
			bytes += info.Size()
		}
		return err
	})
	return bytes, err
}
