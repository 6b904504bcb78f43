package letter

import (
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/language"
	"golang.org/x/text/language/display"

	"hustings/internal/protocol/election"
)

// Languages finds a member's language among an election's. It is safe for concurrent use.
type Languages struct {
	tags    []language.Tag
	matcher language.Matcher
	// names maps each name of an offered language, in lower case, to its tag.
	names map[string]string
	// found remembers the index for each way in which a list wrote a language, or -1.
	found sync.Map
}

// NewLanguages knows each of an election's languages by its tag, its English name and its own name.
func NewLanguages(e *election.Election) *Languages {
	l := &Languages{names: map[string]string{}}
	for i, text := range e.Languages() {
		l.found.Store(text, i)
		tag := language.Make(text)
		base, _ := tag.Base()
		l.tags = append(l.tags, tag)
		for _, named := range []language.Tag{tag, language.Make(base.String())} {
			l.names[strings.ToLower(display.English.Tags().Name(named))] = named.String()
			l.names[strings.ToLower(display.Self.Name(named))] = named.String()
		}
	}
	l.matcher = language.NewMatcher(l.tags)
	l.found.Store("", 0)
	return l
}

// qualifiers maps the English names of scripts and regions, in lower case, to their subtags.
var qualifiers = sync.OnceValue(func() map[string]string {
	subtags := map[string]string{"traditional": "Hant", "simplified": "Hans", "latin": "Latn", "cyrillic": "Cyrl", "hong kong": "HK", "macau": "MO"}
	for _, region := range language.Supported.Regions() {
		if name := display.English.Regions().Name(region); name != "" {
			subtags[strings.ToLower(name)] = region.String()
		}
	}
	return subtags
})

// Find returns the index in Election.Languages of a language that a member list writes as
// "zh_TW", "Portuguese (Brazil)" or the like. If the election lacks it, that is the main one.
func (l *Languages) Find(written string) (index int, found bool) {
	known, ok := l.found.Load(written)
	if !ok {
		known = l.match(l.parse(strings.ToLower(written)))
		l.found.Store(written, known)
	}
	return max(known.(int), 0), known.(int) >= 0
}

// parse returns the undetermined language for what it cannot read.
func (l *Languages) parse(written string) language.Tag {
	if tag, ok := l.names[written]; ok {
		return language.Make(tag)
	}
	if end := strings.IndexAny(written, "(,-"); end > 0 {
		if tag, ok := l.names[strings.TrimSpace(written[:end])]; ok {
			return language.Make(strings.TrimSuffix(tag+"-"+qualifiers()[strings.Trim(written[end:], "(), -")], "-"))
		}
	}
	tag, _, _ := strings.Cut(written, " ")
	return language.Make(tag)
}

// match prefers the member's own script and region. The same language in another script
// still serves them better than another language.
func (l *Languages) match(wanted language.Tag) int {
	base, certain := wanted.Base()
	if certain != language.Exact {
		return -1
	}
	if _, i, confidence := l.matcher.Match(wanted); confidence >= language.High {
		if offered, _ := l.tags[i].Base(); offered == base {
			return i
		}
	}
	return slices.IndexFunc(l.tags, func(tag language.Tag) bool {
		offered, _ := tag.Base()
		return offered == base
	})
}
