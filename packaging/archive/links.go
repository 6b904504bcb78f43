package main

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing/fstest"
)

var (
	code        = regexp.MustCompile("(?s)```.*?```")
	inlineCode  = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// checkLinks refuses a link in a Markdown page to a file or a heading that the archive lacks.
func checkLinks(files fstest.MapFS) error {
	var dead []error
	for name, file := range files {
		if path.Ext(name) != ".md" {
			continue
		}
		for _, match := range link.FindAllSubmatch(inlineCode.ReplaceAll(code.ReplaceAll(file.Data, nil), nil), -1) {
			to, anchor, _ := strings.Cut(string(match[1]), "#")
			target := files[path.Join(path.Dir(name), to)]
			if to == "" {
				target = file
			}
			if !strings.Contains(to, ":") && (target == nil || anchor != "" && !slices.Contains(anchors(target.Data), anchor)) {
				dead = append(dead, fmt.Errorf("%s has a dead link to %s", name, match[1]))
			}
		}
	}
	return errors.Join(dead...)
}

// anchors names a page's headings as GitHub does.
func anchors(page []byte) (names []string) {
	for _, match := range heading.FindAllSubmatch(code.ReplaceAll(page, nil), -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(string(match[1])), ""), " ", "-"))
	}
	return names
}
