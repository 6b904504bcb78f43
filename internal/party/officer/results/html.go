package results

import (
	"bufio"
	_ "embed" // for the template
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"hustings/audit"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// stagesPerTable is as many as fit across a sheet of A4.
const stagesPerTable = 5

//go:embed report.html
var reportSource string

var report = template.Must(template.New("report").Funcs(template.FuncMap{
	"grouped":    grouped,
	"n":          func(n int) string { return grouped(strconv.Itoa(n)) },
	"css":        cssString,
	"forgery":    func() string { return audit.ForgeryCaveat },
	"paper":      func() string { return audit.PaperCaveat },
	"incomplete": func() string { return audit.IncompleteCaveat },
	"share":      turnoutShare,
	"pages": func(stages []count.Stage) [][]count.Stage {
		return slices.Collect(slices.Chunk(stages, stagesPerTable))
	},
	"trust": officer.Trust,
	"name": func(m *election.Manifest, p election.Party) string {
		card, _ := m.Card(p)
		return card.Name
	},
}).Parse(reportSource))

func (s *summary) writeHTML(w io.Writer) error {
	out := bufio.NewWriter(w)
	if err := report.Execute(out, s); err != nil {
		return err
	}
	return out.Flush()
}

// ReferenceLabel is what the page calls the election's fingerprint. The index is for members, so it has their letter's term.
func (s *summary) ReferenceLabel() string {
	if s.Index {
		return "Election reference"
	}
	return "Fingerprint"
}

// HasWarning reports whether the details hold something that qualifies this result, and that the index must not fold away.
func (s *summary) HasWarning() bool {
	return s.OnPaper+len(s.Risks)+len(s.MixCaveats())+len(s.Rejected)+len(s.RepeatedRandomness) > 0
}

// turnoutShare rounds to the nearest tenth of a percent, and a half up, as the board page does.
func turnoutShare(ballots, members int) string {
	return fmt.Sprintf("%.1f%%", math.Round(1000*float64(ballots)/float64(max(members, 1)))/10)
}

// cssString quotes the start of a text for a page's margin. Package template would take a quoted text for a URL.
func cssString(text string) template.CSS {
	const most = 110
	if letters := []rune(text); len(letters) > most {
		text = string(letters[:most]) + "…"
	}
	var escaped strings.Builder
	for _, r := range text {
		fmt.Fprintf(&escaped, `\%06x`, r)
	}
	return template.CSS(`"` + escaped.String() + `"`)
}

// grouped puts commas between the thousands of a decimal number.
func grouped(number string) string {
	point := slices.Index([]byte(number+"."), '.')
	for at := point - 3; at > 0; at -= 3 {
		number = number[:at] + "," + number[at:]
	}
	return number
}
