package members

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// Field is what a column can hold.
type Field string

// The fields.
const (
	ID        Field = "id"
	Name      Field = "name"
	FirstName Field = "first-name"
	LastName  Field = "last-name"
	Email     Field = "email"
	Address   Field = "address"
	Class     Field = "class"
	Language  Field = "language"
	NoEmail   Field = "no-email"
	// Status and Votes are not kept. They are read to refuse a row whose member
	// may not vote, or should have more than one vote.
	Status Field = "status"
	Votes  Field = "votes"
	// Distinct is not kept either. Yes says that the member is not the same person as another who has their name and address.
	Distinct Field = "distinct"
)

// Fields lists the fields.
var Fields = []Field{ID, Name, FirstName, LastName, Email, Address, Class, Language, NoEmail, Status, Votes, Distinct}

// HasParts reports whether a field can take several columns.
func (f Field) HasParts() bool { return f == Address || f == FirstName || f == LastName || f == Class }

// headings gives each field's usual headings in groups, as simplify spells them.
// Where a file has columns from several groups, the earliest group wins. An
// Address takes one column from each group, in the order of an envelope.
var headings = map[Field][]string{
	ID: {
		"id",
		"memberid membernumber memberno membershipid membershipnumber membershipno voterid",
		"membernum membernr membershipnum membershipnr memberref memberreference membershipref membercode memno memnumber memid mbrno " +
			"idnumber idno voternumber voterno voteridentifier mitgliedsnummer mitgliedsnr lidnummer numérodemembre numérodadhérent iddeladhérent númerodesocio",
		"contactid constituentid userid customerid customernumber personid individualid supporterid profileid recordid uniqueid",
		"accountid accountnumber accountno shareholderid shareholdernumber cardnumber employeeid employeenumber studentid studentnumber",
	},
	Name:      {"name", "fullname membername votername", "displayname contactname namefull naam nombrecompleto"},
	FirstName: {"firstname givenname forename", "firstnames givennames forenames first fname memberfirstname contactfirstname vorname prénom voornaam", "nombre"},
	LastName:  {"lastname familyname surname", "last lname memberlastname contactlastname nachname nomdefamille achternaam apellidos", "nom"},
	Email: {
		"email", "emailaddress memberemail voteremail",
		"primaryemail primaryemailaddress emailprimary preferredemail preferredemailaddress mainemail",
		"contactemail memberemailaddress useremail email1 emailaddress1 email1value emailadresse adresseemail courriel correoelectrónico",
		"personalemail homeemail emailhome", "mail",
	},
	Address: {
		"address postaladdress mailingaddress homeaddress fulladdress adresse",
		"address1 addressline1 addr1 mailingaddress1 mailingaddressline1 streetaddress1 street1",
		"street streetaddress mailingstreet addressstreet straße strasse",
		"address2 addressline2 addr2 mailingaddress2 mailingaddressline2 streetaddress2 street2 supplementaladdress1",
		"address3 addressline3 addr3 street3 supplementaladdress2",
		"address4 addressline4 addr4", "address5 addressline5", "suburb locality",
		"town towncity citytown posttown townorcity", "city mailingcity addresscity ort ville",
		"county countystate statecounty", "state province stateprovince provincestate stateregion mailingstate mailingstateprovince addressstate",
		"postcode postalcode zippostalcode postalzipcode postcodezip zippostcode mailingzippostalcode mailingpostalcode eircode plz codepostal",
		"zip zipcode mailingzip addresszip", "country mailingcountry addresscountry countryregion pays país",
	},
	Class:    {"class", "votingclass", "memberclass membershipclass"},
	Language: {"language", "preferredlanguage languagepreference correspondencelanguage lang locale"},
	NoEmail:  {"noemail donotemail dontemail", "emailoptout optoutofemail optedoutofemail hasoptedoutofemail postonly postalonly"},
	Status:   {"eligible eligibletovote canvote votingeligible", "membershipstatus memberstatus votingstatus", "status", "active isactive", "entitledtovote votingrights righttovote mayvote"},
	Distinct: {"distinct"},
	Votes:    {"votes", "weight voteweight votingweight numberofvotes votingpower"},
}

// isUsual reports whether a heading, as simplify spells it, is among a field's usual ones.
func isUsual(f Field, key string) bool {
	return slices.Contains(strings.Fields(strings.Join(headings[f], " ")), key)
}

// ListingHeadings are those of a listing of the roll, which can serve as a list of corrections.
var ListingHeadings = []string{"id", "name", "email", "address", codeStateHeading, "reason"}

const codeStateHeading = "code_state"

// simplify keeps a heading's letters and digits, in lower case. "Member #" becomes "membernumber".
func simplify(heading string) string {
	if heading == "" {
		return ""
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, numberSigns.Replace(heading))
}

var numberSigns = strings.NewReplacer("#", "number", "№", "number", "n°", "number", "N°", "number")

// Column says what became of one of a file's columns.
type Column struct {
	Heading string
	// Field is empty for a column that was ignored.
	Field Field
	// told says that the options named the column.
	told bool
	// choosesConstituency says that the manifest knows all that its cells may hold.
	choosesConstituency bool
	// label is the heading, or "column 5" if there is none. key is how that is compared.
	label, key string
	sense      sense
	// leavesOut and eligible are what --leave-out and --eligible say of it. isWorded says that only words such as "Lapsed" are its marks.
	leavesOut, isWorded bool
	eligible            []string
}

func newColumn(heading string, index int) Column {
	label := cmp.Or(heading, fmt.Sprint("column ", index+1))
	return Column{Heading: heading, label: label, key: keyOfHeading(label)}
}

// keyOfHeading keeps a heading such as "†" as it is.
func keyOfHeading(heading string) string { return cmp.Or(simplify(heading), trim(heading)) }

// assignColumns gives each field the columns that the options name, or else the
// one with a usual heading. It reports the first thing that it would have to guess.
func (h *header) assignColumns(o *Options) (err error) {
	assign := func(field Field, names []string, told bool) (found bool) {
		for i, c := range h.columns {
			switch {
			case !slices.Contains(names, c.key):
			case !found && (c.Field == ID && mayBeID(field) || field == ID && told && mayBeID(c.Field)):
				found = true
				h.fields[field] = append(h.fields[field], i)
			case c.Field != "" || c.told:
			case found && field != "" && field != Address:
				first := h.columns[h.column(field)].Heading
				err = cmp.Or(err, fmt.Errorf("two columns could be the %s, %.40q and %.40q: delete one, or %s", field, first, c.Heading, nameIt(field)))
			default:
				found = true
				h.columns[i].Field = field
				h.columns[i].told = told
				h.fields[field] = append(h.fields[field], i)
			}
		}
		return found
	}
	for _, told := range o.Columns {
		if !assign(told.Field, []string{keyOfHeading(told.Heading)}, true) {
			err = cmp.Or(err, fmt.Errorf("no column is headed %.40q, or it was named twice: the headings are %s", told.Heading, h.listHeadings()))
		}
	}
	for _, heading := range slices.Concat(o.Multiline, o.LeaveOut) {
		if h.find(heading) < 0 {
			err = cmp.Or(err, fmt.Errorf("no column is headed %.40q: the headings are %s", heading, h.listHeadings()))
		}
	}
	for _, field := range Fields {
		if h.has(field) || field == Class && o.Constituencies != nil {
			continue
		}
		for _, group := range headings[field] {
			if assign(field, strings.Fields(group), false) && field != Address {
				break
			}
		}
	}
	return cmp.Or(err, h.assignConstituencies(o.Constituencies))
}

// mayBeID reports whether a field's column can serve as the id too.
func mayBeID(f Field) bool { return f == Email || f == Name }

func nameIt(field Field) string {
	return fmt.Sprintf(`name the right one with --column "%s=HEADING"`, field)
}

func (h *header) listHeadings() string {
	const most = 40
	var quoted []string
	for _, c := range h.columns {
		if c.Heading != "" && len(quoted) < most {
			quoted = append(quoted, fmt.Sprintf("%.40q", c.Heading))
		}
	}
	return strings.Join(quoted, ", ")
}

// IsIgnored reports whether a column has no effect.
func (c Column) IsIgnored() bool { return c.Field == "" && !c.leavesOut && c.eligible == nil }

// Describe says what became of each column, and gives at most the given number
// of warnings, in lines for a person to read.
func (l *List) Describe(warnings int) string {
	var read, ignored []string
	for i, c := range l.Columns {
		if c.Field != "" {
			read = append(read, fmt.Sprintf("%.40q as %s", c.Heading, c.Field))
		} else if !c.IsIgnored() {
			read = append(read, fmt.Sprintf("%.40q to leave members out", c.label))
		} else if c.Heading != "" {
			ignored = append(ignored, fmt.Sprintf("%.40q (column %d)", c.Heading, i+1))
		}
	}
	var text strings.Builder
	if len(read) > 0 {
		fmt.Fprintf(&text, "Columns read: %s.\n", strings.Join(read, ", "))
	}
	if len(ignored) > 0 {
		fmt.Fprintf(&text, "Columns ignored: %s.\n", strings.Join(ignored, ", "))
	}
	if l.header != nil && !l.Has(ID) {
		text.WriteString("There is no id column, so each member's id is their email address, with their name if they share it or have none.\n")
	}
	if l.header != nil && l.header.titles > 0 {
		fmt.Fprintf(&text, "Lines above the header that were skipped as titles: %d.\n", l.header.titles)
	}
	if l.vetoed > 0 {
		fmt.Fprintf(&text, "Members whom those columns leave out: %d.\n", l.vetoed)
	}
	for i, s := range l.surveys {
		if c := l.Columns[i]; s.rows > 0 && !c.IsIgnored() {
			fmt.Fprintf(&text, "Members with these values under %.40q get a vote: %s.\n", c.label, &s.tally)
		}
	}
	if len(l.voting) > 0 {
		fmt.Fprintf(&text, "Members with these statuses get a vote: %s.\n", l.voting)
	}
	if len(l.notVoting) > 0 {
		fmt.Fprintf(&text, "Members with these statuses get no vote: %s.\n", l.notVoting)
	}
	for _, w := range l.Warnings[:min(warnings, len(l.Warnings))] {
		fmt.Fprintf(&text, "warning: %s\n", w)
	}
	if more := len(l.Warnings) - warnings; more > 0 {
		fmt.Fprintf(&text, "warning: and %d more, which 'hustings roll check' lists\n", more)
	}
	return text.String()
}
