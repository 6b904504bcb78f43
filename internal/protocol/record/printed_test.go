package record

import (
	"bytes"
	"strings"
	"testing"
)

func FuzzFindReceipt(f *testing.F) {
	hash := strings.Repeat("7", 43) + "=\n"
	receipt := "c2sp.org/tlog-proof@v1\nextra DAindex1\nindex 17\n" + hash + hash + "\nhustings/" + strings.Repeat("1", 64) + "\n18\n" + hash +
		"\n— replica-1 " + strings.Repeat("2", 91) + "=\n— witness-12 " + strings.Repeat("3", 102) + "==\n"
	if found := FindReceipt([]byte("Saved\r\n" + strings.ReplaceAll(receipt, "77", "7\r\n> 7"))); string(found) != receipt {
		f.Errorf("found:\n%s", found)
	}
	f.Add([]byte(receipt))
	f.Fuzz(func(t *testing.T, text []byte) {
		if found := FindReceipt(text); !bytes.Equal(FindReceipt(found), found) {
			t.Errorf("reading it again changed it:\n%s", found)
		}
	})
}
