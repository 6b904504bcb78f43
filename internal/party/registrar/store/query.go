package store

import (
	"slices"
	"strings"
)

// A query asks for all of some other queries, for any of them, or else for a term.
type query struct {
	all, any []query
	term     term
}

func allOf(parts ...query) query {
	if len(parts) == 1 {
		return parts[0]
	}
	return query{all: parts}
}

func anyOf(parts ...query) query { return query{any: parts} }

// queryFor returns the query for a text, unless that has no word.
func queryFor(text string, byBeginnings bool) (query, bool) {
	var conditions []query
	var wholes []string
	for word := range strings.FieldsSeq(text) {
		parts := appendParts(nil, word)
		if len(parts) == 0 {
			continue
		}
		open := byBeginnings && !strings.Contains(word, "@")
		whole := strings.Join(parts, "")
		condition := wordQuery(whole, open)
		if len(parts) > 1 {
			var each []query
			for _, part := range parts {
				each = append(each, wordQuery(part, open))
			}
			condition = anyOf(allOf(each...), condition)
		}
		wholes = append(wholes, whole)
		conditions = append(conditions, condition)
	}
	if len(wholes) == 2 && isPostcode(wholes[0], wholes[1]) {
		return anyOf(allOf(conditions...), wordQuery(wholes[0]+wholes[1], false)), true
	}
	return allOf(conditions...), len(conditions) > 0
}

// wordQuery, with open, also matches the names that begin so, unless too many would.
func wordQuery(word string, open bool) query {
	whole := query{term: wordTerm(word)}
	if open && len(word) >= leastBeginning && !isNumber(word) {
		return anyOf(whole, query{term: nameBeginning.then(word)})
	}
	return whole
}

// matches reports whether a member with some terms is one that the query asks for.
func (q query) matches(terms []term) bool {
	switch {
	case q.all != nil:
		return !slices.ContainsFunc(q.all, func(part query) bool { return !part.matches(terms) })
	case q.any != nil:
		return slices.ContainsFunc(q.any, func(part query) bool { return part.matches(terms) })
	}
	return slices.Contains(terms, q.term)
}
