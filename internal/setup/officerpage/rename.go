package officerpage

import (
	"fmt"
	"slices"

	"hustings/internal/party/officer"
	"hustings/internal/util/tomledit"
)

// The settings that may name a group. A stale one would pass for an outside organisation, and hide what that group can do.
var (
	namingLists    = []string{"ballots_only", "claim_carriers", "ballot_carriers"}
	namingSettings = []struct{ table, name string }{{"resend", "registrar"}, {"sign_in", "registrar"}, {"sign_in", "portal_owner"}}
)

// apply makes an edit. If that renames a group, every setting that names the group follows.
func apply(edit tomledit.Edit, text string) (string, error) {
	changed, err := edit.Apply(text)
	if err != nil {
		return "", err
	}
	settings, err := officer.Settings(text)
	if err != nil {
		return "", err
	}
	was, isRenamed := renamedGroup(edit, settings)
	if !isRenamed {
		return changed, nil
	}
	now, _ := edit.Value.(string) // A name that is cleared is empty everywhere, until the next is typed.
	for _, follower := range renamings(settings, was, now) {
		changed, err = follower.Apply(changed)
		if err != nil {
			return "", err
		}
	}
	return changed, nil
}

// renamedGroup returns the name that an edit takes from a group, unless another group has it too.
func renamedGroup(edit tomledit.Edit, settings map[string]any) (string, bool) {
	var others []string
	was, isRenamed := "", false
	for i, group := range tables(settings, "group") {
		name, _ := group["name"].(string)
		if edit.Do == "set" && edit.Path == fmt.Sprintf("group/%d/name", i) {
			was = name
			isRenamed = true
		} else {
			others = append(others, name)
		}
	}
	return was, isRenamed && !slices.Contains(others, was)
}

func renamings(settings map[string]any, was, now string) (edits []tomledit.Edit) {
	for _, list := range namingLists {
		names, _ := settings[list].([]any)
		if at := slices.Index(names, any(was)); at >= 0 {
			names[at] = now
			edits = append(edits, tomledit.Edit{Do: "set", Path: list, Value: names})
		}
	}
	for _, setting := range namingSettings {
		for i, table := range tables(settings, setting.table) {
			if table[setting.name] == was {
				edits = append(edits, tomledit.Edit{Do: "set", Path: fmt.Sprintf("%s/%d/%s", setting.table, i, setting.name), Value: now})
			}
		}
	}
	return edits
}

// tables returns a list of them. Whatever is no table is empty, and the draft's own problems name it.
func tables(settings map[string]any, name string) []map[string]any {
	items, _ := settings[name].([]any)
	found := make([]map[string]any, len(items))
	for i, item := range items {
		found[i], _ = item.(map[string]any)
	}
	return found
}
