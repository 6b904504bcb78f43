// Package jargontest keeps the project's technical words out of what members read.
package jargontest

import (
	"regexp"
	"testing"
)

// jargon has those words in each built-in language. The pages have a list of their own, in web/locale.
var jargon = map[string]string{
	"en": `\b(board|credential|replica|claim|fingerprint|issuer|intake|node|mixer|witness|entr(y|ies)|contest|roll|slot|hash|sha-256|(en|de)crypt)`,
	"es": `tablón|credencial|réplica|huella|cifra|censo|emisor|nodo|mezclador`,
	"ar": `لوحة|تصريح|تصاريح|بصمة|تشفير|مشفّ?ر`,
	"fr": `tableau|justificatif|réplique|empreinte|chiffré|émetteur|nœud|mélangeur`,
	"de": `tafel|berechtigungsnachweis|replik|fingerabdruck|schlüssel|aussteller|knoten|mischer`,
	"pt": `mural|credencia|réplica|impressão digital|criptograf|emissor|misturador`,
}

// Check fails a test for each of a language's texts that has such a word.
func Check(t *testing.T, language string, texts map[string]string) {
	t.Helper()
	if jargon[language] == "" {
		t.Fatalf("there is no list of words for %s", language)
	}
	words := regexp.MustCompile("(?i)" + jargon[language])
	for name, text := range texts {
		if words.MatchString(text) {
			t.Errorf("%s in %s says %q", name, language, words.FindString(text))
		}
	}
}
