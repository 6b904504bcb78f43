package wording

import (
	"slices"
	"testing"

	"hustings/internal/testkit/jargontest"
)

func TestEachBuiltInLanguageHasEveryPhraseAndBlank(t *testing.T) {
	for language := range builtIn {
		if missing := append(Missing(language, nil), MissingForPaper(language, nil)...); len(missing) > 0 {
			t.Errorf("%s lacks %v", language, missing)
		}
		phrases := In(language, language, nil)
		for name, english := range In("en", "en", nil) {
			got, want := blank.FindAllString(phrases[name], -1), blank.FindAllString(english, -1)
			if err := Check(name, phrases[name]); err != nil || phrases[name] == "" || !slices.Equal(got, want) {
				t.Errorf("%s in %s has %v, want %v: %v", name, language, got, want, err)
			}
		}
	}
}

func TestLettersHaveNoJargon(t *testing.T) {
	for language := range builtIn {
		jargontest.Check(t, language, In(language, language, nil))
	}
}

func TestAPhraseFallsBackToTheNearestLanguage(t *testing.T) {
	officer := map[string]Phrases{"es": {"code": "Clave:"}, "cy": {"link": "Agorwch:"}, "en": {"care": "Take care."}}
	welsh, english := In("cy", "es", officer), In("en-GB", "es", officer)
	for got, want := range map[string]string{
		welsh["link"]: "Agorwch:", welsh["code"]: "Clave:", welsh["care"]: builtIn["es"]["care"],
		english["code"]: builtIn["en"]["code"], english["care"]: "Take care.",
	} {
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if missing := Missing("cy", officer); len(missing) != len(builtIn["en"])-1 || len(Missing("es-MX", nil)) > 0 {
		t.Errorf("Welsh lacks %v", missing)
	}
}
