package site

import (
	"bytes"
	"testing"
)

func TestTheSampleForNginxKeepsNoLog(t *testing.T) {
	for _, setting := range []string{"access_log off;", "error_log /dev/null emerg;"} {
		if !bytes.Contains(nginx, []byte(setting)) {
			t.Errorf("it lacks %s", setting)
		}
	}
}
