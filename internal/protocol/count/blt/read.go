// Package blt reads BLT files, in which STV programs exchange their ballots. A checker only
// writes them, with count.BLT, and so needs none of this.
package blt

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"hustings/internal/protocol/count"
)

// maxLine is the longest line of a BLT file, in bytes.
const maxLine = 1 << 20

// Read reads a ballot file in UTF-8, or in UTF-16 with a byte-order mark.
// It allows any line ends, blank lines, # comments, commas or semicolons between
// numbers, ballot ids in brackets, "-" for a skipped rank, ballots that all lack their 0,
// and names with or without quotes. It refuses, by line, whatever it would have to guess at.
func Read(r io.Reader) (*count.BLT, error) {
	p := new(parser)
	p.take = p.addBallot
	return p.read(r)
}

// ReadPapers is Read for a caller with its own rules for what a ballot means.
// It gives take the words between each ballot's weight and its 0, and keeps no ballot.
func ReadPapers(r io.Reader, take func(words []string, weight int) error) (*count.BLT, error) {
	return (&parser{take: take}).read(r)
}

func (p *parser) read(r io.Reader) (*count.BLT, error) {
	lines := bufio.NewScanner(transform.NewReader(r, textunicode.BOMOverride(textunicode.UTF8.NewDecoder())))
	lines.Buffer(nil, maxLine)
	lines.Split(scanAnyLines)

	p.file.Papers = new(count.Papers)
	p.parse = p.header
	number := 1
	for ; lines.Scan(); number++ {
		line := strings.TrimFunc(lines.Text(), isSeparator)
		var err error
		switch {
		case line == "":
		case strings.HasPrefix(line, "# hustings rules"): // of any version
			err = p.readRules(line)
		case p.names != nil && p.open != "" && strings.Trim(line, "0123456789 \t,;") == "":
			err = fmt.Errorf("%.40q comes after the 0 that ends the ballots: put each ballot on one line, with its own 0", line)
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
		return nil, fmt.Errorf("line %d is longer than %d bytes", number, maxLine)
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

// parser reads the three parts of a file: header, ballots and names.
type parser struct {
	file    count.BLT
	parse   func(line string) error // for the part that comes next
	take    func(words []string, weight int) error
	contest count.Contest
	ranking []int
	names   *nameList // nil until the 0 after the ballots
	// open is the first ballot with no 0 at its end, and hasClosed says that one had it.
	open      string
	hasClosed bool
}

func numberFields(line string) []string {
	line, _, _ = strings.Cut(line, "#")
	return strings.FieldsFunc(line, isSeparator)
}

func (p *parser) header(line string) error {
	p.contest.Rule = count.ScottishSTV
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

func (p *parser) withdrawals(line string) error {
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

func (p *parser) ballot(line string) error {
	if id, rest, found := strings.Cut(line, ")"); found && strings.HasPrefix(id, "(") {
		line = rest
	}
	fields := numberFields(line)
	if len(fields) == 1 && fields[0] == "0" {
		p.names = &nameList{candidates: p.contest.Candidates, labelled: map[int]string{}}
		return nil
	}
	// Some programs end no ballot with a 0. Where only some lack it, a line may be broken.
	isOpen := len(fields) > 0 && fields[len(fields)-1] != "0"
	switch {
	case isOpen && !p.hasClosed:
		p.open = cmp.Or(p.open, line)
		fields = append(fields, "0")
	case !isOpen && p.open != "":
		return fmt.Errorf("this ballot ends with a 0, and the earlier one %.40q does not: put each on one line, with its 0", p.open)
	default:
		p.hasClosed = true
	}
	if len(fields) < 2 || fields[len(fields)-1] != "0" {
		return fmt.Errorf("%.40q is neither a ballot (a weight, the candidates in order, then 0) "+
			"nor the 0 that ends the ballots", line)
	}
	weight, err := strconv.Atoi(fields[0])
	if err != nil || weight < 0 {
		return fmt.Errorf("the weight %.40q is not a whole number of papers", fields[0])
	}
	if weight > count.MaxVotes-p.file.Blank-p.file.Papers.Len() {
		return fmt.Errorf("the file holds more than %d papers", count.MaxVotes)
	}
	return p.take(fields[1:len(fields)-1], weight)
}

func (p *parser) addBallot(words []string, weight int) error {
	if err := p.readRanking(words); err != nil {
		return err
	}
	if len(p.ranking) == 0 {
		p.file.Blank += weight
	}
	for ; weight > 0 && len(p.ranking) > 0; weight -= count.MaxBallots {
		p.file.Papers.Add(p.ranking, min(weight, count.MaxBallots))
	}
	return nil
}

func (p *parser) readRanking(fields []string) error {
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

func (p *parser) finish() (*count.BLT, error) {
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
	if err := checkRules(&p.file); err != nil {
		return nil, fmt.Errorf("the comment with the contest's rules: %w", err)
	}
	return &p.file, nil
}
