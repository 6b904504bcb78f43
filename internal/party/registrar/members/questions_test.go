package members

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"

	"hustings/internal/testkit/planttest"
)

func readFileWith(t *testing.T, text string, o Options) *List {
	t.Helper()
	path := filepath.Join(t.TempDir(), "members.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	l, err := ReadFile(path, o)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func asked(l *List) (columns []string) {
	for _, q := range l.Questions {
		columns = append(columns, q.Column)
	}
	return columns
}

// withColumn returns a list whose members have the ids 1, 2 and so on.
func withColumn(heading string, cells ...string) string {
	text := "id;name;email;" + heading + "\n"
	for i, cell := range cells {
		text += fmt.Sprintf("%d;Member No%[1]d;m%[1]d@x.org;%s\n", i+1, cell)
	}
	return text
}

func TestExportsInOtherLanguages(t *testing.T) {
	const german = "Mitglieds_Nr;Nachname;Vorname;Email;Eintritt;Austritt;Sterbetag\n" +
		"1;Vogt;Uta;u@x.org;01.04.2009;;\n2;Wolf;Jan;j@x.org;01.07.2012;30.06.2021;\n3;Zorn;Eva;e@x.org;01.01.1988;;09.02.2023\n"
	const spanish = "Número de socio;Nombre;Apellidos;Correo electrónico;Fecha de baja\n1;Inés;Ruiz Vega;i@x.org;\n2;Juan;Gil Mora;j@x.org;04/06/2023\n"
	const french = "ID de l'adhérent :;Statut :;Nom :;Prénom :;Adresse :;Pays :\n" +
		"1;Membre actif;Roux;Léa;4 rue Haute;Suisse\n2;Membre actif;Petit;Léa;9 rue Basse;France\n3;Ancien membre;Noël;Guy;1 place Neuve;France\n"
	const english = "User ID,First name,Last name,Email,Archived,Membership enabled,Membership status\n1,Di,Oak,d@x.org,No,Yes,Active\n2,Ed,Ash,e@x.org,No,No,Active\n"
	for _, c := range []struct {
		text, asked string
		answers     Options
		ids, first  string
	}{
		{german, "[Austritt Sterbetag]", Options{LeaveOut: []string{"Austritt", "Sterbetag"}}, "[1]", "Uta Vogt, u@x.org"},
		{spanish, "[Fecha de baja]", Options{LeaveOut: []string{"fecha de baja"}}, "[1]", "Inés Ruiz Vega, i@x.org"},
		{french, "[Statut :]", Options{Eligible: []string{"Membre actif"}}, "[1 2]", "Léa Roux, 4 rue Haute, Suisse"},
		{english, "[Membership enabled]", Options{LeaveOut: []string{"Membership enabled"}}, "[1]", "Di Oak, d@x.org"},
		{english, "[Membership enabled]", Options{Eligible: []string{"Active", "Membership enabled=yes"}}, "[1]", "Di Oak, d@x.org"},
		{withColumn("Läuft ab", "2090-06-30", "2018-06-30"), "[Läuft ab]", Options{LeaveOut: []string{"Läuft ab"}}, "[1]", "Member No1, m1@x.org"},
		{withColumn("", "", "x"), "[column 4]", Options{LeaveOut: []string{"column 4"}}, "[1]", "Member No1, m1@x.org"},
		{withColumn("Art", "Aktiv.", "ａｋｔｉｖ", "Aktiv?"), "[Art]", Options{Eligible: []string{"Aktiv"}}, "[1 2]", "Member No1, m1@x.org"},
		{withColumn("†", "", "1"), "[†]", Options{LeaveOut: []string{"†"}}, "[1]", "Member No1, m1@x.org"},
		{withColumn("Kind", "Full", "Lapsed", "Life"), "[Kind]", Options{LeaveOut: []string{"Kind"}}, "[1 3]", "Member No1, m1@x.org"},
	} {
		if l := readFileWith(t, c.text, Options{Lenient: true}); fmt.Sprint(asked(l)) != c.asked || l.Refusal(true) == nil {
			t.Errorf("%q asks about %q, want %s", c.text, asked(l), c.asked)
		}
		l := readFileWith(t, c.text, c.answers)
		if l.Refusal(false) != nil || fmt.Sprint(ids(l)) != c.ids || l.inOrder()[0].Member().Describe() != c.first {
			t.Errorf("%q gives %q and %v", c.text, l.inOrder(), l.Refusal(false))
		}
	}
}

func TestLeaveOutNeverGuessesWhichValueIsTheMark(t *testing.T) {
	for heading, cells := range map[string][]string{
		"Zmarł": {"tak", "nie"}, "Mitglied": {"Yes", "No", ""}, "Lid": {"", "nee"}, "Notiz": {"", "verzogen", "Kassierer"},
		"Notes": {"", "new address"}, "Paid": {"x", ""}, "Deceased": {"tak", "nie", ""},
	} {
		if l := readFileWith(t, withColumn(heading, cells...), Options{LeaveOut: []string{heading}}); len(l.Questions) != 1 {
			t.Errorf("%s with %q gives the members %v", heading, cells, ids(l))
		}
	}
}

// Each of these has the digits of a phone number, or a form that no spreadsheet writes.
func TestUnusualDatesAreAskedAbout(t *testing.T) {
	for _, c := range []struct{ leaver, others string }{
		{"01/03/2567", ""}, {"1402/03/01", ""}, {"113/03/01", ""}, {"20240301101112", ""}, {"2019-2024", ""},
		{"2018/2019", "2089/2090"}, {"2018-2019", "2089-2090"}, {"2001-2019", "19%02d-"}, {"03/18", "01/%02d"},
		{"Thu Mar 1 10:00:00 2018", "Mon Jun 3 10:00:%02d 2090"}, {"10:00 1/3/2018", "10:%02d 3/6/2090"},
	} {
		for _, leavers := range []int{1, 30} {
			cells := slices.Repeat([]string{c.leaver}, leavers)
			for i := range 40 {
				cells = append(cells, strings.ReplaceAll(c.others, "%02d", fmt.Sprint(10+i)))
			}
			if l := readWith(t, withColumn("Qx", cells...), Options{}); len(l.Questions) != 1 {
				t.Errorf("%d with %q among %q give %v", leavers, c.leaver, c.others, l.Questions)
			}
		}
	}
}

func TestLikelyWeightsAreAskedAbout(t *testing.T) {
	for heading, cells := range map[string][]string{
		"shares": {"1", "2", "3"}, "patronage": {"120.50", "3400", "75", "980", "12", "4410"}, "Anteile": {"5", "1", "20", "300", "7", "41"},
		"Andel": {"2,50", "1,25", "7,25", "3,10", "4,00", "9,75"}, "Quote": {"2,5 %", "11 %", "7,25%", "30 %", "4 %", "9 %"},
	} {
		if l := readWith(t, withColumn(heading, cells...), Options{}); len(l.Questions) != 1 || !strings.Contains(l.Questions[0].Message, "votes="+heading) {
			t.Errorf("%s: got %v", heading, l.Questions)
		}
	}
}

func TestNoNameLosesHalfUnseen(t *testing.T) {
	for text, field := range map[string]Field{
		"id,Förnamn,email,Surname\n1,Åsa,a@x.org,Berg\n":                              FirstName,
		"id,name,email,Efternamn\n1,Åsa,a@x.org,Berg\n2,Bo,b@x.org,Ek\n":              LastName,
		"id,Given name,Last name,Segundo\n1,Åsa,,Berg\n2,Bo,Gil,Mora\n3,Cy,Paz,Rey\n": LastName,
	} {
		l := readFileWith(t, text, Options{Ask: func(q Question) (Answer, error) {
			if !q.MayBeName {
				return Answer{}, Questions{q}
			}
			return Answer{Field: field}, nil
		}})
		if got := l.inOrder(); got[0].Member().Name != "Åsa Berg" || len(got) == 3 && got[1].Member().Name != "Bo Gil Mora" {
			t.Errorf("%q gives %q", text, got)
		}
	}
	if got := readWith(t, "id,Vorname,Name\n1,Jan,Jansen\n", Options{}).inOrder()[0].Member().Name; got != "Jan Jansen" {
		t.Errorf("got %q", got)
	}
}

func TestNamesUnderUnknownHeadingsAreNotLost(t *testing.T) {
	text := "id,Cognome,Nome,email\n"
	for i, name := range strings.Fields("Rossi,Ada Neri,Ugo Gallo,Eva Conti,Ivo Bruno,Pia Greco,Leo Riva,Lia") {
		text += fmt.Sprintf("%d,%s,m%[1]d@x.org\n", i+1, name)
	}
	l := readFileWith(t, text, Options{Ask: func(q Question) (Answer, error) {
		return Answer{Field: map[string]Field{"Nome": FirstName, "Cognome": LastName}[q.Column]}, nil
	}})
	if got := l.inOrder()[0].Member().Name; got != "Ada Rossi" {
		t.Errorf("got %q", got)
	}
}

// Words can mean anything, so only a person can say that a column of them makes no difference. Codes ask nothing.
func TestWordsThatEveryoneHasAreAskedAbout(t *testing.T) {
	for _, c := range []struct{ format, doubt string }{
		{"van der Berg%c", string(namePart)},
		{"zadnji poziv %d. u nizu", string(someWords)},
		{"AB%d 9XY", ""},
	} {
		text := "id;name;email;Qx\n"
		for i := range 40 {
			text += fmt.Sprintf("%d;Ana María;m%[1]d@x.org;%s\n", i+1, fmt.Sprintf(c.format, 'а'+i))
		}
		l := readWith(t, text, Options{})
		if (len(l.Questions) == 0) != (c.doubt == "") || !strings.Contains(fmt.Sprint(l.Questions), c.doubt) {
			t.Errorf("%q gives %v", c.format, l.Questions)
		}
	}
}

func TestACurlyApostropheIsPointedOut(t *testing.T) {
	if l := readWith(t, "id,name,email\n1,Ed O'Day,o’day@x.org\n", Options{}); len(l.Warnings) != 1 || !strings.Contains(l.Warnings[0].Message, "' is probably meant") {
		t.Errorf("got %v", l.Warnings)
	}
}

// The format shows 2099 as 99, which text would give to the last century.
func TestAWorkbooksDatesAreReadAsTheyAreStored(t *testing.T) {
	file := workbook(t, func(b *excelize.File) error {
		style, err := b.NewStyle(&excelize.Style{NumFmt: 14})
		return errors.Join(err, b.SetSheetCol("Sheet1", "E3", &[]any{"Giltig till", 73000, 43000}), b.SetCellStyle("Sheet1", "E4", "E5", style))
	})
	if l := readWith(t, file, Options{}); len(l.Questions) != 1 {
		t.Errorf("got %v", l.Questions)
	}
	if l := readWith(t, file, Options{LeaveOut: []string{"Giltig till"}}); !slices.Equal(ids(l), []string{"000042"}) {
		t.Errorf("got %v and %v", ids(l), l.Refusal(false))
	}
}

func TestAnswersHoldForLaterLists(t *testing.T) {
	const head = "id,name,email,Bis,Farbe,Tod\n"
	questions := 0
	first := readFileWith(t, head+"1,Al Ng,a@x.org,,rot,\n2,Bo Ng,b@x.org,1.2.2020,rot,\n3,Cy Ng,c@x.org,,blau,\n", Options{Ask: func(q Question) (Answer, error) {
		questions++
		return Answer{LeaveOut: q.Column == "Bis"}, nil
	}})
	if questions != 2 || fmt.Sprint(ids(first)) != "[1 3]" {
		t.Fatalf("%d questions gave %v", questions, ids(first))
	}
	const later = head + "1,Al Ng,a@x.org,3.4.2021,rot,\n3,Cy Ng,c@x.org,,blau,\n4,Di Ng,d@x.org,,gelb,5.6.2022\n"
	if l := readWith(t, later, Options{Answers: first.Answers()}); fmt.Sprint(ids(l), asked(l)) != "[3 4] [Tod]" {
		t.Errorf("got %v and %v", ids(l), l.Questions)
	}
	if l := readWith(t, later, Options{Answers: first.Answers(), Columns: []Column{{Heading: "Bis"}, {Heading: "Tod"}}}); l.Len() != 3 || l.Refusal(false) != nil {
		t.Errorf("a flag does not replace an answer: got %v and %v", ids(l), l.Refusal(false))
	}
	// Member 2, who has left, is back, and nothing shows it.
	const bare = "id,name\n1,Al\n2,Bo\n"
	if l := readWith(t, bare, Options{Answers: first.Answers(), Lenient: true}); fmt.Sprint(asked(l)) != "[Bis]" || l.Refusal(true) == nil {
		t.Errorf("a list without those columns: got %v", l.Questions)
	}
	for _, o := range []Options{{Columns: []Column{{Heading: "bis"}}}, {Ask: func(Question) (Answer, error) { return Answer{}, nil }}} {
		o.Answers = first.Answers()
		l := readFileWith(t, bare, o)
		if l.Refusal(false) != nil || readWith(t, bare, Options{Answers: l.Answers(), Columns: o.Columns}).Refusal(false) != nil {
			t.Errorf("an answer about a missing column does not hold: got %v", l.Refusal(false))
		}
		if again := readWith(t, later, Options{Answers: l.Answers()}); fmt.Sprint(ids(again), asked(again)) != "[3 4] [Tod]" {
			t.Errorf("once the column is back: got %v", again.Questions)
		}
	}
}

var dateLayouts = []string{
	"2006-01-02", "02.01.2006", "2.1.06", "02/01/2006", "1/2/2006", "01-02-06", "2 Jan 2006", "2-Jan-06", "January 2, 2006", "2 de mayo de 2006",
	"2006年1月2日", "2006/01/02 15:04", "2006-01-02T15:04:05Z", "20060102", "2006", "01/2006", "Jan 2006",
}

// Each list has one column under a meaningless heading. If that sets leavers apart, it must be asked about, and the stored
// answer must give exactly the others a vote. If it is ordinary, nothing may be asked.
func TestRandomListsAskExactlyWhereLeaversMayBe(t *testing.T) {
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 7))
		pick := func(texts ...string) string { return texts[random.IntN(len(texts))] }
		layout, blank := pick(dateLayouts...), pick("", "", "-", "NULL", "0000-00-00", "01/01/1900")
		inYears := func(from, to int) string {
			return time.Now().AddDate(from, 0, random.IntN(365*(to-from))).Format(layout)
		}
		mark, word := pick("x", "✓", "tak", "да", "退会", "1"), pick("aktiv", "socio", "在籍", "A")
		kinds := []struct {
			cell   func(i int, hasLeft bool) string
			answer *Answer
		}{
			{func(_ int, left bool) string { return map[bool]string{true: mark, false: blank}[left] }, &Answer{LeaveOut: true}},
			{func(_ int, left bool) string { return map[bool]string{true: inYears(-20, -2), false: blank}[left] }, &Answer{LeaveOut: true}},
			{func(_ int, left bool) string {
				return map[bool]string{true: inYears(-9, -2), false: inYears(2, 9)}[left]
			}, &Answer{LeaveOut: true}},
			{func(_ int, left bool) string { return map[bool]string{true: pick("ruhend", "baja"), false: word}[left] }, &Answer{Eligible: []string{word}}},
			{func(i int, _ bool) string { return time.Now().AddDate(-2-i%40, 0, -i%300).Format(layout) }, nil},
			{func(i int, lacks bool) string {
				return map[bool]string{false: fmt.Sprintf(pick("+44 7700 9%05d", "0171/55%05d", "(202) 55-%05d", "6125%05d"), i)}[lacks]
			}, nil},
		}
		kind := kinds[random.IntN(len(kinds))]
		cells := make([]string, []int{2, 3, 7, 40, 400}[random.IntN(5)])
		share, leaver := random.Float64()*random.Float64(), random.IntN(len(cells))
		var want []string
		for i := range cells {
			hasLeft := i == leaver || i != (leaver+1)%len(cells) && random.Float64() < share
			cells[i] = kind.cell(i, hasLeft)
			if !hasLeft {
				want = append(want, fmt.Sprint(i+1))
			}
		}
		text := withColumn("Qx", cells...)
		if l := readWith(t, text, Options{}); (l.Refusal(false) != nil) != (kind.answer != nil) {
			t.Fatalf("seed %d: %.300q gives %v", seed, cells, l.Refusal(false))
		}
		if kind.answer == nil {
			continue
		}
		isAsked := false
		answered := readFileWith(t, text, Options{Ask: func(q Question) (Answer, error) {
			if isAsked {
				return Answer{}, Questions{q}
			}
			isAsked = true
			return *kind.answer, nil
		}})
		var stored []Answer
		data, err := json.Marshal(answered.Answers())
		if err := errors.Join(err, json.Unmarshal(data, &stored)); err != nil {
			t.Fatal(err)
		}
		if l := readWith(t, text, Options{Answers: stored}); l.Refusal(false) != nil || !slices.Equal(ids(l), want) {
			t.Fatalf("seed %d: %.300q gives %v and %v, want %v", seed, cells, ids(l), l.Refusal(false), want)
		}
	}
}

func TestPlantedBugsInQuestionsAreCaught(t *testing.T) {
	for _, bug := range []planttest.Bug{
		{File: "questions.go", Right: "case s.side() == bothSides:", Wrong: "case false:"},
		{File: "questions.go", Right: "case s.contacts == s.filled && 2*s.dates <= s.filled,", Wrong: "case s.contacts == s.filled,"},
		{File: "leaveout.go", Right: "s.isBlank || side == future || c.isWorded", Wrong: "s.isBlank || side == past || c.isWorded"},
		{File: "answers.go", Right: "LeaveOut: c.leavesOut, ", Wrong: ""},
	} {
		t.Run(bug.Right, func(t *testing.T) { bug.Fails(t, "-run", "TestRandomListsAsk", ".") })
	}
}

func TestASurveyStaysSmall(t *testing.T) {
	var s survey
	for i := range 10_000 {
		s.add(shapeOf(fmt.Sprint(i, strings.Repeat("x", 500)), 20270110), i)
	}
	if len(s.values) > maxValues+1 || len(s.commonestFirst()[0]) > 200 || len(s.String()) > 1000 {
		t.Errorf("it keeps %d values, and shows %s", len(s.values), s.String())
	}
}

func FuzzShape(f *testing.F) {
	for _, layout := range dateLayouts {
		f.Add(time.Date(2024, 5, 3, 0, 0, 0, 0, time.UTC).Format(layout))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if early, late := shapeOf(text, 20270110), shapeOf(text, 20271231); early.date.side() == past && late.date.side() != past {
			t.Errorf("%q has passed, and later has not", text)
		}
	})
}
