package letter

import (
	"testing"

	"hustings/internal/protocol/election"
)

func TestAMemberGetsTheirOwnScriptAndRegion(t *testing.T) {
	e := &election.Election{Manifest: election.Manifest{Language: "en", Translations: map[string]map[string]string{
		"zh-Hans": {}, "zh-Hant": {}, "pt-BR": {}, "pt-PT": {}, "sr-Cyrl": {}, "sr-Latn": {}, "es": {},
	}}}
	languages := NewLanguages(e)
	for want, spellings := range map[string][]string{
		"zh-Hant": {"zh-TW", "zh_tw", "zh-HK", "zh-Hant-TW", "Traditional Chinese", "Chinese (Traditional)", "Chinese (Taiwan)", "Chinese - Hong Kong", "繁體中文"},
		"zh-Hans": {"zh", "zh-CN", "zh-SG", "Chinese", "Chinese, Simplified"},
		"pt-PT":   {"pt-PT", "pt-AO", "Portuguese (Portugal)"},
		"pt-BR":   {"pt_BR", "Portuguese (Brazil)"},
		"sr-Latn": {"sr-Latn-RS", "Serbian (Latin)"},
		"es":      {"es-MX", "spa", "Spanish", "Español", "Spanish (Latin America)"},
		"en":      {"", "en-GB", "English"},
	} {
		for _, written := range spellings {
			if i, found := languages.Find(written); !found || e.Languages()[i] != want {
				t.Errorf("%q: got %s, %v, want %s", written, e.Languages()[i], found, want)
			}
		}
	}
	for _, written := range []string{"cy", "Welsh", "gl", "?", "und"} {
		if i, found := languages.Find(written); found || i != 0 {
			t.Errorf("%q: got %d, %v", written, i, found)
		}
	}
}
