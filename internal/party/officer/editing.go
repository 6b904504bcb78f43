package officer

import (
	"fmt"

	"github.com/pelletier/go-toml/v2"

	"hustings/internal/protocol/election"
)

// This file serves an editor, which holds a text that is not saved yet.

// Blank is an election file with one empty motion, and no times or parties.
var Blank = fmt.Sprintf("version = %d\ntitle = \"\"\n\n[[contest]]\nid = \"contest-1\"\nrule = \"motion\"\ntitle = \"\"\n", draftVersion)

// BlankMeeting is Blank for a meeting.
var BlankMeeting = fmt.Sprintf("version = %d\nmeeting = true\ntitle = \"\"\n", draftVersion)

// ParseDraft is ReadDraft for a text that is to be saved at path.
func ParseDraft(path string, text []byte) (*Draft, error) { return withClasses(parseDraft(path, text)) }

// ParseConfined is ParseDraft for a text whose writer may read no file outside its folder.
func ParseConfined(path string, text []byte) (*Draft, error) {
	return withClasses(parse(path, text, true))
}

// Settings returns what an election file says, whether or not that makes an election.
func Settings(text string) (map[string]any, error) {
	if err := checkSize([]byte(text)); err != nil {
		return nil, err
	}
	settings := map[string]any{}
	if err := toml.Unmarshal([]byte(text), &settings); err != nil {
		return nil, err
	}
	return settings, nil
}

// Image returns one of the manifest's images, as members will get it.
func (d *Draft) Image(hash election.Hash) []byte { return d.images[hash] }
