package letter

import "testing"

func TestNumbersKeepTheirOrder(t *testing.T) {
	for text, want := range map[string]string{
		"12-0417":                    "\u200e12-0417",
		"هاتف +44 (0)113 496 0000":   "هاتف \u200e+44 (0)113 496 0000",
		"https://help24.example/1-2": "https://help24.example/1-2",
	} {
		if got := inOrder(text, "للتواصل: {contact}"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
		if got := inOrder(text, "Contact: {contact}"); got != text {
			t.Errorf("English has %q", got)
		}
	}
}
