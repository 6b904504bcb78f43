package blt

import (
	"strings"
	"testing"
)

func TestEachNameStaysWithItsCandidate(t *testing.T) {
	const two, three = "2 1\n1 1 0\n0\n", "3 1\n1 1 0\n0\n"
	for text, want := range map[string]string{
		two + "\"Ann\" \"Bo\"\n\"Quay\"\n":                                  "Ann|Bo|Quay",
		two + "\"Ann\" \"Bo\"\nQuay ward\n":                                 "Ann|Bo|Quay ward",
		two + "\"Ann\" \"Red\"\n\"Bo\" \"\"\n\"Quay\"\n":                    "Ann Red|Bo|Quay",
		two + "\"Ann\" \"Red\"\n\"Bo\" \"Blue\"\n":                          "Ann Red|Bo Blue|",
		three + "\"Ann\" \"Bo\"\n\"Cy\"\n\"Quay\"\n":                        "Ann|Bo|Cy|Quay",
		three + "\"Ann\" \"Bo\" \"Cy\"\n\"Quay\"\nCounted\nin May\n":        "Ann|Bo|Cy|Quay",
		three + "\"#1 Slate\"\n#remark\n\"Bo\"\n\"Cy\"\n\"Quay\"\n":         "#1 Slate|Bo|Cy|Quay",
		three + "# The names\nAnn\nBo\nCy\nQuay\n#end\n":                    "Ann|Bo|Cy|Quay",
		two + "# ALTERNATIVE NAME 2: \"Bo\"\n# ALTERNATIVE NAME 1: Ann\nQ":  "Ann|Bo|Q",
		two + "# ALTERNATIVE NAME 1: Ann (Ind)\n# ALTERNATIVE NAME 2: Bo\n": "Ann (Ind)|Bo|",
		two + `"Di "Doc" Oak"` + "\n" + `""Ed" Ash"` + "\n":                 `Di "Doc" Oak|"Ed" Ash|`,
		two: "Candidate 1|Candidate 2|",
	} {
		if file := mustReadBLT(t, text); strings.Join(append(file.Names, file.Title), "|") != want {
			t.Errorf("%q: got %q and the title %q, want %s", text, file.Names, file.Title, want)
		}
	}
}

func TestNamesThatCouldShiftAreRefused(t *testing.T) {
	const two, three = "2 1\n1 1 0\n0\n", "3 1\n1 1 0\n0\n"
	for text, want := range map[string]string{
		three + "#1 Slate\nBo\nCy\nQuay\n":                      "line 4 starts with #",
		three + "Ann\n# 2 Slate\nCy\nQuay\n":                    "line 5 starts with #",
		three + "Ann\n#2 Slate\nCy\nQuay\nCounted in May\n":     "line 5 starts with #",
		two + "\"Ann\" \"Bo\"\n\"Quay\"\n\"Counted in May\"\n":  "line 4: it is not clear",
		three + "\"Ann\" \"Red\"\n\"Bo\" \"Blue\"\n\"Quay\"\n":  "line 4: it is not clear",
		two + "# ALTERNATIVE NAME 1: Ann\nQuay\n":               "none names candidate 2",
		two + "# ALTERNATIVE NAME 1: A\n# ALTERNATIVE NAME 1:B": "line 5: candidate 1 is named twice",
	} {
		_, err := Read(strings.NewReader(text))
		wantError(t, err, want)
	}
}
