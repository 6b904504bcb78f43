package members

import "strings"

// Many programs end a file with no line break, and so does a download that broke off. Only the other rows can tell the two apart.

// maxEndings is more than the domains that a list has often.
const maxEndings = 10_000

// rowEnds is how the last row ends, and how those above it do.
type rowEnds struct {
	line int
	// ending is the row's last cell if that is a status, or the domain in it if it is an email address.
	ending            string
	isShort, anyShort bool
	earlier           map[string]bool
}

func (e *rowEnds) note(h *header, r *parsedRow) {
	if e.earlier == nil {
		e.earlier = map[string]bool{}
	}
	if len(e.earlier) < maxEndings && !e.earlier[e.ending] {
		e.earlier[strings.Clone(e.ending)] = true
	}
	e.anyShort = e.anyShort || e.isShort
	e.line = r.line
	e.isShort = r.cells != nil && len(r.cells) < len(h.columns)
	e.ending = ""
	if last := len(r.cells) - 1; last >= 0 && (last == h.column(Email) || last == h.column(Status)) {
		text := r.cells[last]
		e.ending = strings.ToLower(trim(text[strings.LastIndexByte(text, '@')+1:]))
	}
}

func (e *rowEnds) looksCut() bool {
	for whole := range e.earlier {
		if !e.earlier[e.ending] && strings.HasPrefix(whole, e.ending) {
			return true
		}
	}
	return e.isShort && !e.anyShort
}

// judgeEnd is for a file that ends with no line break.
func (l *List) judgeEnd() {
	switch {
	case l.ends.looksCut():
		l.spoil(l.ends.line, "the file seems to be cut short in this row, so later members may be missing: export it again, or end the row with a line break if it is whole")
	case l.ends.line > 0 && !l.header.options.Corrections:
		l.Warnings.Add(l.ends.line, "the file ends with no line break: make sure that it was not cut short in this row")
	}
}
