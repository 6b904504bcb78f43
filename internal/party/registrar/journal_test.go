package registrar

import "testing"

func FuzzParseEvent(f *testing.F) {
	f.Add(event{Failed, 7, 1, "550 no such mailbox", 1_800_000_000}.appendTo(nil)[1:])
	f.Fuzz(func(t *testing.T, line []byte) {
		if e, ok := parseEvent(line); ok {
			if again, ok := parseEvent(e.appendTo(nil)[1:]); !ok || again != e {
				t.Fatalf("%+v reads back as %+v", e, again)
			}
		}
	})
}
