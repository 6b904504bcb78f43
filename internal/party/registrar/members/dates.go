package members

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/xuri/excelize/v2"
)

// This file tells whether a cell is a date, and on which side of today. It need not know more, so it needs no month's name in most languages.

// A side says where a date lies. Today is past, since the poll is later.
type side uint8

const (
	past side = 1 << iota
	future
	// bothSides is for "2027" during 2027.
	bothSides = past | future
)

// A date holds its side if the day comes before the month, and if it comes after. Zero means that it cannot be read so.
type date [2]side

func (d date) side() side { return d[0] | d[1] }

// day is a date such as 20270110.
type day int

func dayOf(t time.Time) day { return day(t.Year()*10000 + int(t.Month())*100 + t.Day()) }

// sideOf places a date. A month or day of anyPart stands for all of them.
func (today day) sideOf(year, month, dayOfMonth int) side {
	// Some programs write 2999 or 9999 for "never".
	if year < 1900 || year > 2200 && year != 2999 && year != 9999 || month == 0 || month > 12 || dayOfMonth == 0 || dayOfMonth > 31 {
		return 0
	}
	first, last := year*10000+max(month, 1)*100+max(dayOfMonth, 1), year*10000+month*100+dayOfMonth
	switch {
	case month == anyPart:
		last = year*10000 + 1231
	case dayOfMonth == anyPart:
		last = year*10000 + month*100 + 31
	}
	var s side
	if day(first) <= today {
		s |= past
	}
	if day(last) > today {
		s |= future
	}
	return s
}

const anyPart = -1

// number is a run of digits.
type number struct{ value, digits int }

// year reads two digits as a year that is at most 15 ahead. It is 0 for what cannot be a year.
func (n number) year(today day) int {
	switch {
	case n.digits == 4:
		return n.value
	case n.digits != 2:
		return 0
	case 2000+n.value <= int(today)/10000+15:
		return 2000 + n.value
	}
	return 1900 + n.value
}

// timeOfDay matches from the hour to the end, but for a date that follows, as in "Thu Mar 1 10:00:00 UTC 2018".
var timeOfDay = regexp.MustCompile(`\pN*:.*?( [\d./-]*(19|20)\d\d[\d./-]*)?$`)

// splitDate returns a text's numbers and words, without any time of day. It stops at a fourth number.
func splitDate(text string) (numbers []number, words []string) {
	if strings.IndexByte(text, ':') > 0 {
		text = timeOfDay.ReplaceAllString(text, "$1")
	}
	numbers = make([]number, 0, 4)
	inNumber := false
	for _, r := range text {
		isDigit := unicode.IsDigit(r)
		if isDigit && !inNumber {
			numbers = append(numbers, number{})
		}
		if len(numbers) > 3 {
			return numbers, nil
		}
		inNumber = isDigit
		if isDigit {
			n := &numbers[len(numbers)-1]
			n.value, n.digits = min(n.value, 1e15)*10+digitValue(r), n.digits+1
		}
	}
	return numbers, strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsMark(r) })
}

// digitValue uses the fact that Unicode has each script's ten digits in order.
func digitValue(r rune) int {
	zero := r
	for unicode.IsDigit(zero - 1) {
		zero--
	}
	return int(r-zero) % 10
}

// readDate returns the date that a cell holds, if any. isBare says that it is one number, and so may well be something else.
// isNull says that it is what a database writes for no date, such as 0000-00-00 or 1/1/1900.
func (today day) readDate(text string) (d date, isBare, isNull bool) {
	numbers, words := splitDate(text)
	same := func(s side) date { return date{s, s} }
	switch {
	case len(numbers) == 1 && strings.TrimRight(text, dashes) != text: // 1990- is a span with no end.
	case len(numbers) == 1 && len(words) == 0:
		return today.readBareDate(numbers[0]), true, false
	case len(numbers) == 1:
		if month := monthOf(words); month != anyPart && len(words) == 1 { // May 2024
			d = same(today.sideOf(numbers[0].year(today), month, anyPart))
		}
	case len(numbers) == 2 && numbers[0].digits == 4 && len(words) == 0 && strings.ContainsAny(text, "/"+dashes) && isSpan(numbers[0].value, numbers[1].value):
		d = same(today.sideOf(numbers[1].value, anyPart, anyPart))
	case len(numbers) == 2 && len(text) == len("03/18") && text[2] == '/':
		d = same(today.sideOf(numbers[1].year(today), numbers[0].value, anyPart))
	case len(numbers) == 2:
		d = same(today.readTwoNumbers(numbers[0], numbers[1], words))
	case len(numbers) == 3 && len([]rune(strings.Join(words, ""))) <= 4: // as in 2024年5月3日, or Fri 3/5/24
		a, b, c := numbers[0], numbers[1], numbers[2]
		if a.digits == 4 {
			return same(today.sideOf(a.value, b.value, c.value)), false, isNullDate(a.value, b.value, c.value)
		}
		d = date{today.sideOf(c.year(today), b.value, a.value), today.sideOf(c.year(today), a.value, b.value)}
		if strings.Count(text, ".") >= 2 && d[0] != 0 {
			d[1] = 0 // Nobody who writes dots puts the month first.
		}
		return d, false, c.digits == 4 && isNullDate(c.value, b.value, a.value)
	}
	return d, false, false
}

// isSpan reports whether two numbers may be the first and last year of a season or a membership, as in 2018/2019.
func isSpan(first, last int) bool { return 1900 <= first && first <= last && last < 2100 }

func isNullDate(year, month, dayOfMonth int) bool {
	return month <= 31 && dayOfMonth <= 31 && (slices.Contains([]int{0, 1, 1753, 1899, 1900}, year) || year == 1970 && month == 1 && dayOfMonth == 1)
}

func (today day) readTwoNumbers(a, b number, words []string) side {
	if a.digits == 4 {
		a, b = b, a
	}
	switch {
	case len(words) == 1 || len(words) > 1 && len(words) <= 4 && b.digits == 4: // 3-May-24, or 3 de mayo de 2024
		return today.sideOf(b.year(today), monthOf(words), a.value)
	case len(words) > 0 || b.digits != 4:
		return 0
	case a.digits == 2 && a.value > 12 && a.value == (b.value+1)%100: // the season 2025/26
		return today.sideOf(b.value+1, anyPart, anyPart)
	}
	return today.sideOf(b.value, a.value, anyPart)
}

func (today day) readBareDate(n number) (d date) {
	var t time.Time
	switch v := n.value; {
	case n.digits == 4 && v <= 2100:
		d[0] = today.sideOf(v, anyPart, anyPart)
	case n.digits == 8:
		d[0] = today.sideOf(v/10000, v/100%100, v%100)
		if d[0] == 0 {
			return date{today.sideOf(v%10000, v/10000%100, v/1e6), today.sideOf(v%10000, v/1e6, v/10000%100)}
		}
	case n.digits == 12 || n.digits == 14: // 20240301101112
		t, _ = time.Parse("20060102150405"[:n.digits], strconv.Itoa(v)) // Any other number gives no time.
	case n.digits == 5 && 30000 <= v && v <= 60000: // a spreadsheet's count of days
		t, _ = excelize.ExcelDateToTime(float64(v), false) // It fails only for a negative number.
	case n.digits == 10 && v/1e9 == 1:
		t = time.Unix(int64(v), 0)
	case n.digits == 13 && v/1e12 == 1:
		t = time.UnixMilli(int64(v))
	}
	if !t.IsZero() {
		d[0] = today.sideOf(t.Year(), int(t.Month()), t.Day())
	}
	return date{d[0], d[0]}
}

// monthOf knows only English names. With any other, a date of this year may be on either side.
func monthOf(words []string) int {
	for month := time.January; month <= time.December; month++ {
		name := month.String()
		if slices.ContainsFunc(words, func(word string) bool { return strings.EqualFold(word, name) || strings.EqualFold(word, name[:3]) }) {
			return int(month)
		}
	}
	return anyPart
}
