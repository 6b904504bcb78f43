package officerpage

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"hustings/internal/party/officer"
	"hustings/internal/util/tomledit"
)

// references gives, for each setting that is a name, the settings that may hold that name. One that begins with ../ is in the same contest.
// A group's stale name would pass for an outside organisation's, and hide what that group can do.
var references = map[string][]string{
	"group/*/name":               {"ballots_only", "claim_carriers", "ballot_carriers", "resend/*/registrar", "sign_in/*/registrar", "sign_in/*/portal_owner"},
	"class/*/id":                 {"contest/*/classes"},
	"contest/*/id":               {"contest/*/without_winners_of"},
	"contest/*/candidate/*/name": {"../recommended"},
	"contest/*/option/*/name":    {"../recommended"},
	"contest/*/limit/*/tag":      {"../candidate/*/tags", "../option/*/tags"},
}

// shrinking are the lists that lose a name when its table is removed. Any other is left for the officer to decide: a contest
// that lost its last class would be everyone's.
var shrinking = []string{"recommended", "without_winners_of"}

// apply makes an edit. If that changes a name or removes its table, the settings that hold the name follow.
func apply(edit tomledit.Edit, text string) (string, error) {
	table, err := officer.Settings(text)
	if err != nil {
		return "", err
	}
	before := settings{}
	before.add("", table)
	// The edit comes last, since a removal changes the paths of later tables.
	for _, step := range append(before.followers(edit), edit) {
		text, err = step.Apply(text)
		if err != nil {
			return "", err
		}
	}
	return text, nil
}

// settings are a file's values by their paths.
type settings map[string]any

func (s settings) add(prefix string, table map[string]any) {
	for name, value := range table {
		s[prefix+name] = value
		items, _ := value.([]any)
		for i, item := range items {
			if inner, isTable := item.(map[string]any); isTable {
				s.add(fmt.Sprint(prefix, name, "/", i, "/"), inner)
			}
		}
	}
}

// find returns the paths that match a pattern, in order.
func (s settings) find(pattern string) (paths []string) {
	for at := range s {
		if matches, _ := path.Match(pattern, at); matches { // A malformed pattern matches nothing.
			paths = append(paths, at)
		}
	}
	slices.Sort(paths)
	return paths
}

// followers returns the edits that follow one. There are none if a second table has the old name or the new.
func (s settings) followers(edit tomledit.Edit) (edits []tomledit.Edit) {
	now, _ := edit.Value.(string) // A name that is cleared is empty everywhere, until the next is typed.
	for pattern, holders := range references {
		at := map[string]string{"set": edit.Path, "remove": path.Join(edit.Path, path.Base(pattern))}[edit.Do]
		if matches, _ := path.Match(pattern, at); !matches {
			continue
		}
		was, _ := s[at].(string)
		list := path.Dir(path.Dir(at))
		isRival := func(other string) bool {
			return other != at && (s[other] == was || edit.Do == "set" && s[other] == now)
		}
		if slices.ContainsFunc(s.find(path.Join(list, "*", path.Base(at))), isRival) {
			continue
		}
		for _, holder := range holders {
			if strings.HasPrefix(holder, "../") {
				holder = path.Join(list, holder)
			}
			for _, held := range s.find(holder) {
				edits = append(edits, follow(held, s[held], was, now, edit.Do == "remove")...)
			}
		}
	}
	return edits
}

// follow returns the edit of one setting, if its value holds a name that has changed.
func follow(at string, value any, was, now string, isRemoved bool) []tomledit.Edit {
	names, _ := value.([]any)
	i := slices.Index(names, any(was))
	switch {
	case isRemoved && !slices.Contains(shrinking, path.Base(at)):
		return nil
	case value == was:
		value = now
	case i < 0:
		return nil
	case !isRemoved:
		names[i] = now
	case len(names) == 1:
		value = nil
	default:
		value = slices.Delete(names, i, i+1)
	}
	return []tomledit.Edit{{Do: "set", Path: at, Value: value}}
}
