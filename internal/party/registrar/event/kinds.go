package event

// A Kind is the name under which an event is stored.
type Kind string

// These are what became of a code. Their number is its version.
const (
	// Offered and Drafted say that a mail or a file was begun. The detail is the email address that it has, if any.
	Offered Kind = "offered"
	Drafted Kind = "drafted"
	// Mailed has the address as its detail.
	Mailed   Kind = "mailed"
	Printed  Kind = "printed"
	Exported Kind = "exported"
	// Failed and Deferred have the mail server's words as their detail. After Deferred, the member's state stays.
	Failed   Kind = "failed"
	Deferred Kind = "deferred"
	// OverQuota is an earlier release's Deferred, where it took the reply for a quota.
	OverQuota Kind = "over-quota"
	// Bounced and Delayed have the mail's serial, a space and the reason as their detail. Earlier releases wrote Bounced for both.
	Bounced Kind = "bounced"
	Delayed Kind = "delayed"
	// Quoted is for a code that the member may hold. Its replacement is mailed, and if need be waits until then.
	Quoted Kind = "quoted"
	// SignedIn is recorded the first time for each version.
	SignedIn     Kind = "signed-in"
	AskedForMail Kind = "asked-for-mail"
	AskedForCopy Kind = "asked-for-copy"
	// Returned has the envelope's number as its detail.
	Returned Kind = "returned"
	// CodeKept and CodeCancelled have the return code as their detail.
	CodeKept      Kind = "return-code-kept"
	CodeCancelled Kind = "return-code-cancelled"
)

// These replace a code. Their number is the new version.
const (
	Recalled Kind = "recalled"
	// Reissued says that this registrar began to post the entry. Only the board shows whether it arrived. Its detail is InJournal or OnlyBegun.
	Reissued Kind = "reissued"
	// ReissueTaken says that this very book got the receipt.
	ReissueTaken Kind = "reissue-taken"
	// ReissueUnanswered says that the journal was lost while the book had no receipt. A later copy may have made another with that number.
	ReissueUnanswered Kind = "reissue-unanswered"
)

// These say which return codes count. Their number is the version before which they speak of them.
const (
	PaperCancelled Kind = "paper-cancelled"
	PaperKept      Kind = "paper-kept"
	// PaperSpared says nothing of an earlier replacement.
	PaperSpared Kind = "paper-spared"
	// PaperUndecided leaves them to a person. So does a replacement that the book has missed.
	PaperUndecided Kind = "paper-undecided"
)

// These are a reminder's. Their number is its round, which is 0 for a scheduled one.
const (
	ReminderBegun   Kind = "reminder-begun"
	Reminded        Kind = "reminded"
	ReminderRefused Kind = "reminder-refused"
	// ReminderDeferred was Deferred or OverQuota in earlier releases.
	ReminderDeferred Kind = "reminder-deferred"
)

// These are about a member's details. Their number is a Source.
const (
	// Readdressed and Corrected have what was replaced as their detail.
	Readdressed Kind = "readdressed"
	Corrected   Kind = "corrected"
	// Unconfirmed has, as its detail, the marks of the details that a lost book had, a space, and their prints if those are known.
	Unconfirmed Kind = "unconfirmed"
	// Confirmed ends that doubt. With no slot, it is a person's word that a book with gaps has every correction.
	Confirmed Kind = "confirmed"
)

// These have no number.
const (
	// Told and Untold say whether an earlier email address heard of a change.
	Told   Kind = "told"
	Untold Kind = "untold"
	// Noticed has the member's row as it was as its detail.
	Noticed Kind = "noticed"
	// StruckOut says that this registrar began to post the entry. Resumed takes that back, until the next StruckOut.
	StruckOut Kind = "struck-out"
	Resumed   Kind = "resumed"
	Decided   Kind = "decided"
	// PaperStruck has the numbers of the earlier slot's envelopes as its detail.
	PaperStruck Kind = "paper-struck"
	// PaperMaybeStruck is for a member who may already have had the new slot's letter, whose paper counts.
	PaperMaybeStruck Kind = "paper-maybe-struck"
)

// These are about the whole book, and have NoSlot. Their number, if they have one, is a count of slots.
const (
	// Drawn names, in its detail, the order of that many slots.
	Drawn Kind = "drawn"
	// Answered holds all the answers about the columns of member lists, as JSON. The last one counts.
	Answered Kind = "answered"
	// Repeated says that a mailing to everyone again began, when the roll had that many slots.
	Repeated Kind = "repeated"
	// Forgot says that the book may lack some history of that many slots. The last one counts.
	Forgot Kind = "forgot"
	// RecountDue says that the book may lack envelopes, and CountedByHand that a hand count has since agreed with it.
	RecountDue    Kind = "recount-due"
	CountedByHand Kind = "counted-by-hand"
	// Upgraded follows the last event of a release before 6, which may have mailed that many codes with no event to show it.
	Upgraded Kind = "upgraded"
	// Reviewed says that the return codes of such a release have been looked over.
	Reviewed Kind = "reviewed"
)

// The details of a Reissued event. The earliest releases gave none, and recorded it once they had the receipt.
const (
	// InJournal says that no copy of the book can have asked for that version without knowing of this request.
	InJournal = "journal"
	// OnlyBegun is that of the later releases that had no journal.
	OnlyBegun = "begun"
)

// A Source says where a member's new details came from.
type Source int

// The sources.
const (
	ByCorrection Source = iota
	ByList
)

// sentences holds what a clerk reads for each kind that is shown. Describe fills in the braces.
var sentences = map[Kind]string{
	Offered:          "A mail with {code} was begun{to} The mail server has not confirmed it, but it may have gone.",
	Drafted:          "A file with {code} was begun. It is not known to be finished, but it may have been used.",
	Mailed:           "The mail server took {code}{to}",
	Printed:          "A letter with {code} was written.",
	Exported:         "A mail-merge file with {code} was written.",
	Failed:           "The mail with {code} failed: {detail}",
	Deferred:         "The mail server did not take a mail, which may be tried again: {detail}",
	OverQuota:        "The mail server took no more mail from the sender: {detail}",
	Bounced:          "A report says that a mail with {code} has not arrived: {reason}",
	Delayed:          "A report says that a mail with {code} is delayed: {reason}",
	Quoted:           "The report shows {code}, so another is to be mailed in its place.",
	SignedIn:         "Someone signed in as the member, and got {code}.",
	AskedForMail:     "Someone asked on the public form for {code} to be mailed again.",
	AskedForCopy:     "Someone asked on the public form for {code} to be written out again.",
	Returned:         "Envelope {detail} came back, with the return code that goes with {code}.",
	CodeKept:         "It was decided that a return code from before the club went back to a copy counts.",
	CodeCancelled:    "It was decided that one return code from before the club went back to a copy does not count.",
	Recalled:         "The code is to be replaced, since it was meant for the earlier name or address.",
	Reissued:         "The code was cancelled in favour of {code}.",
	PaperCancelled:   "The return codes from before {code} were cancelled, so a paper that is posted with one does not count.",
	PaperKept:        "It was decided to keep the return codes from before {code}, other than any that were cancelled.",
	PaperSpared:      "It was decided that the change which calls for {code} cancels no return code.",
	PaperUndecided:   "A return code from before {code} may have gone to a wrong name or address. The registrar must decide whether its paper counts.",
	Reminded:         "The mail server took reminder {round}.",
	ReminderRefused:  "Reminder {round} failed: {detail}",
	ReminderDeferred: "The mail server did not take reminder {round}, which may be tried again: {detail}",
	Readdressed:      "The email address was changed{from}",
	Corrected:        "The name, postal address or another detail was changed{from}",
	Told:             "{detail}",
	Untold:           "The mail about the change to the old address failed: {detail}",
	Noticed:          "A letter is to tell the old postal address of the change.",
	StruckOut:        "This registrar struck the member out.",
	Resumed:          "The member is on the list again, so this registrar no longer wants them struck out.",
	Decided:          "The member list no longer matched the member, who had used their code. The registrar confirmed it.",
	PaperStruck:      "The member was given a new place on the roll, so a paper from an earlier letter does not count.",
	PaperMaybeStruck: "The member was once given a new place on the roll. A paper from a letter for the earlier place does not count.",
}
