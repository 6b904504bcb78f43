package count_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"hustings/internal/crypto/hashtree"
	"hustings/internal/crypto/vectortest"
	. "hustings/internal/protocol/count"
)

// answer is a part of a result as a replica serves it, and the index that was asked for.
type answer struct {
	Name  string          `json:"name"`
	Bad   bool            `json:"bad,omitempty"`
	Index int             `json:"index"`
	Part  json.RawMessage `json:"part"`
	Path  vectortest.Hex  `json:"path"`
}

func TestResultPartVectors(t *testing.T) {
	p := randomPoll(rand.New(rand.NewPCG(1, 1)))
	p.Form, p.Questions[2].ID = FormInParts, "<&é>"
	result := p.Count(Seed{1})
	parts, digest := result.Parts(), result.Digest()
	var answers []answer
	var texts [][]byte
	for i := range parts.Len() {
		text, path := parts.Part(i)
		texts = append(texts, text)
		answers = append(answers, answer{Name: fmt.Sprint("part ", i), Index: i, Part: text, Path: path})
	}
	forged := *result
	forged.Contests = slices.Clone(result.Contests)
	forged.Contests[0].Valid++
	text, path := forged.Parts().Part(1)
	first, second := answers[1], answers[2]
	answers = append(answers,
		answer{"a changed figure", true, 1, text, path},
		answer{"another contest, with its own path", true, 1, second.Part, second.Path},
		answer{"a contest in place of the totals", true, 0, first.Part, first.Path},
		answer{"a short path", true, 1, first.Part, first.Path[:32]},
		answer{"a long path", true, 1, first.Part, slices.Concat(first.Path, first.Path[:32])},
	)
	root := hashtree.New(len(texts), func(i int) []byte { return texts[i] }).Root
	if digest != sha256.Sum256(append([]byte("hustings/v7/result"), root[:]...)) || forged.Digest() == digest {
		t.Error("the digest is not that of the parts")
	}
	for _, a := range answers {
		if hashtree.IsLeaf(root, len(texts), a.Index, a.Part, a.Path) == a.Bad {
			t.Errorf("%s has the wrong verdict", a.Name)
		}
	}
	vectortest.Pin(t, "../../../docs/specification/vectors/v7/result-parts.json", map[string]any{"result": result, "digest": vectortest.Hex(digest[:]), "answers": answers})
}
