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
	followers, err := before.followers(edit)
	if err != nil {
		return "", err
	}
	// The edit comes last, since a removal changes the paths of later tables.
	for _, step := range append(followers, edit) {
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

// followers returns the edits that follow one. It refuses an edit after which a reference would not show which table it means.
func (s settings) followers(edit tomledit.Edit) (edits []tomledit.Edit, err error) {
	now, _ := edit.Value.(string)
	isRemoval := edit.Do == "remove"
	for pattern, holders := range references {
		at := map[string]string{"set": edit.Path, "remove": path.Join(edit.Path, path.Base(pattern))}[edit.Do]
		if matches, _ := path.Match(pattern, at); !matches {
			continue
		}
		was, _ := s[at].(string)
		list := path.Dir(path.Dir(at))
		isAnothers := func(name string) bool {
			return slices.ContainsFunc(s.find(path.Join(list, "*", path.Base(at))), func(other string) bool { return other != at && s[other] == name })
		}
		referring := s.holding(list, holders, was)
		if isAnothers(was) {
			referring = nil // They stay with the table that keeps the name.
		}
		switch {
		case isRemoval:
		case now == "" && len(referring) > 0:
			return nil, fmt.Errorf("other settings refer to %q, so type its new name here", was)
		case isAnothers(now) && len(referring)+len(s.holding(list, holders, now)) > 0:
			return nil, fmt.Errorf("another has the name %q, so change that one first", now)
		}
		for _, held := range referring {
			if !isRemoval || slices.Contains(shrinking, path.Base(held)) {
				edits = append(edits, tomledit.Edit{Do: "set", Path: held, Value: renamed(s[held], was, now)})
			}
		}
	}
	return edits, nil
}

// holding returns the paths of those holders that hold the name of a table in a list.
func (s settings) holding(list string, holders []string, name string) (paths []string) {
	for _, holder := range holders {
		if strings.HasPrefix(holder, "../") {
			holder = path.Join(list, holder)
		}
		for _, at := range s.find(holder) {
			if names, _ := s[at].([]any); name != "" && (s[at] == name || slices.Contains(names, any(name))) {
				paths = append(paths, at)
			}
		}
	}
	return paths
}

// renamed returns a value that holds a name, with that replaced. An empty replacement removes it from a list.
func renamed(value any, was, now string) any {
	names, isList := value.([]any)
	i := slices.Index(names, any(was))
	switch {
	case !isList:
		return now
	case now != "":
		return slices.Replace(names, i, i+1, any(now))
	case len(names) == 1:
		return nil
	}
	return slices.Delete(names, i, i+1)
}
