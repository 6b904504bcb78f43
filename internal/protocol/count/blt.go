package count

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxBLTLine is the longest line of a BLT file, in bytes.
const maxBLTLine = 1 << 20

// BLT is one STV contest with its ballots, as the BLT file format holds it.
type BLT struct {
	Title string
	Seats int
	// Names has one name for each candidate.
	Names []string
	// Withdrawn candidates, in rising order, are passed over on every paper.
	Withdrawn []int
	// Blank is the number of papers that rank nobody.
	Blank  int
	Papers *Papers
}

// Count counts the ballots by Scottish STV, drawing any lots from seed. With the
// Seed of an election's ContestResult, it repeats that contest's lots.
func (b *BLT) Count(seed Seed) ContestResult {
	contest := Contest{ID: b.Title, Rule: ScottishSTV, Seats: b.Seats, Candidates: len(b.Names)}
	result := countSTV(contest, b.Papers, b.Withdrawn, nil, seed)
	result.Blank = b.Blank + result.passedOver
	return result
}

// Write writes the standard form, with equal rankings merged and in sorted order.
func (b *BLT) Write(w io.Writer) error {
	weights := make(map[string]int)
	var line []byte
	for ranking, weight := range b.Papers.All() {
		line = line[:0]
		for _, candidate := range ranking {
			line = append(strconv.AppendInt(line, int64(candidate), 10), ' ')
		}
		weights[string(line)] += weight
	}
	if b.Blank > 0 {
		weights[""] = b.Blank
	}

	out := bufio.NewWriter(w) // It keeps its first error for Flush.
	fmt.Fprintf(out, "%d %d\n", len(b.Names), b.Seats)
	for _, candidate := range b.Withdrawn {
		fmt.Fprintf(out, "-%d\n", candidate)
	}
	for _, ranking := range slices.Sorted(maps.Keys(weights)) {
		fmt.Fprintf(out, "%d %s0\n", weights[ranking], ranking)
	}
	fmt.Fprintln(out, "0")
	for _, text := range slices.Concat(b.Names, []string{b.Title}) {
		fmt.Fprintf(out, "\"%s\"\n", strings.ReplaceAll(oneLine(text), `"`, `""`))
	}
	return out.Flush()
}

// ReadBLT reads a ballot file in UTF-8, or in UTF-16 with a byte-order mark.
// It allows any line ends, blank lines, # comments, commas or semicolons between
// numbers, ballot ids in brackets, "-" for a skipped rank, and names with or
// without quotes. It refuses, by line, whatever it would have to guess at.
func ReadBLT(r io.Reader) (*BLT, error) {
	lines := bufio.NewScanner(transform.NewReader(r, textunicode.BOMOverride(textunicode.UTF8.NewDecoder())))
	lines.Buffer(nil, maxBLTLine)
	lines.Split(scanAnyLines)

	p := &bltParser{file: BLT{Papers: new(Papers)}}
	p.parse = p.header
	number := 1
	for ; lines.Scan(); number++ {
		line := strings.TrimFunc(lines.Text(), isSeparator)
		var err error
		switch {
		case line == "":
		case p.names != nil:
			err = p.names.add(number, line)
		case line[0] != '#':
			err = p.parse(line)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
	}
	if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
		return nil, fmt.Errorf("line %d is longer than %d bytes", number, maxBLTLine)
	} else if err != nil {
		return nil, err
	}
	return p.finish()
}

// scanAnyLines is bufio.ScanLines, with a lone CR as a line end too.
func scanAnyLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if i := bytes.IndexAny(data, "\r\n"); i >= 0 && i+1 < len(data) && data[i] == '\r' && data[i+1] != '\n' {
		return i + 1, data[:i], nil
	}
	return bufio.ScanLines(data, atEOF)
}

func isSeparator(r rune) bool {
	return r == ',' || r == ';' || unicode.IsSpace(r) || unicode.IsControl(r)
}

// bltParser reads the three parts of a file: header, ballots and names.
type bltParser struct {
	file    BLT
	parse   func(line string) error // for the part that comes next
	contest Contest
	ranking []int
	names   *bltNames // nil until the 0 after the ballots
}

func numberFields(line string) []string {
	line, _, _ = strings.Cut(line, "#")
	return strings.FieldsFunc(line, isSeparator)
}

func (p *bltParser) header(line string) error {
	p.contest.Rule = ScottishSTV
	fields := numberFields(line)
	var errCandidates, errSeats error
	if len(fields) == 2 {
		p.contest.Candidates, errCandidates = strconv.Atoi(fields[0])
		p.contest.Seats, errSeats = strconv.Atoi(fields[1])
	}
	if len(fields) != 2 || errCandidates != nil || errSeats != nil {
		return fmt.Errorf("a BLT file starts with the numbers of candidates and seats, such as \"10 4\", not %.40q", line)
	}
	p.parse = p.withdrawals
	return p.contest.Validate()
}

func (p *bltParser) withdrawals(line string) error {
	if line[0] != '-' {
		p.parse = p.ballot
		return p.ballot(line)
	}
	for _, field := range numberFields(line) {
		n, err := strconv.Atoi(field)
		if err != nil || n >= 0 || n < -p.contest.Candidates {
			return fmt.Errorf("a withdrawn candidate is a number from -1 to -%d, not %.40q", p.contest.Candidates, field)
		}
		if i, found := slices.BinarySearch(p.file.Withdrawn, -n); !found {
			p.file.Withdrawn = slices.Insert(p.file.Withdrawn, i, -n)
		}
	}
	return nil
}

func (p *bltParser) ballot(line string) error {
	if id, rest, found := strings.Cut(line, ")"); found && strings.HasPrefix(id, "(") {
		line = rest
	}
	fields := numberFields(line)
	if len(fields) == 1 && fields[0] == "0" {
		p.names = &bltNames{candidates: p.contest.Candidates, labelled: map[int]string{}}
		return nil
	}
	if len(fields) < 2 || fields[len(fields)-1] != "0" {
		return fmt.Errorf("%.40q is neither a ballot (a weight, the candidates in order, then 0) "+
			"nor the 0 that ends the ballots", line)
	}
	weight, err := strconv.Atoi(fields[0])
	if err != nil || weight < 0 {
		return fmt.Errorf("the weight %.40q is not a whole number of papers", fields[0])
	}
	if weight > MaxVotes-p.file.Blank-p.file.Papers.Len() {
		return fmt.Errorf("the file holds more than %d papers", MaxVotes)
	}
	if err := p.readRanking(fields[1 : len(fields)-1]); err != nil {
		return err
	}
	if len(p.ranking) == 0 {
		p.file.Blank += weight
	}
	for ; weight > 0 && len(p.ranking) > 0; weight -= MaxBallots {
		p.file.Papers.add(p.ranking, min(weight, MaxBallots))
	}
	return nil
}

func (p *bltParser) readRanking(fields []string) error {
	p.ranking = p.ranking[:0]
	for _, field := range fields {
		candidate, err := strconv.Atoi(field)
		switch {
		case field == "-":
		case strings.Contains(field, "="):
			return fmt.Errorf("%.40q ranks candidates equally, which Scottish STV does not allow", field)
		case err != nil:
			return fmt.Errorf("%.40q is not a candidate's number", field)
		case candidate == 0:
			return errors.New(`the ballot goes on after a 0, which ends a ballot: write "-" for a skipped rank, and put each ballot on a line of its own`)
		default:
			p.ranking = append(p.ranking, candidate)
		}
	}
	return p.contest.CheckMarks(p.ranking)
}

func (p *bltParser) finish() (*BLT, error) {
	if p.contest.Candidates == 0 {
		return nil, errors.New("the file is empty")
	}
	if p.names == nil {
		return nil, errors.New("the file ends before the 0 that ends the ballots, so it may have been cut short")
	}
	var err error
	p.file.Seats = p.contest.Seats
	if p.file.Names, p.file.Title, err = p.names.finish(); err != nil {
		return nil, err
	}
	return &p.file, nil
}

// oneLine turns each run of spaces and control characters into one space.
func oneLine(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }), " ")
}
