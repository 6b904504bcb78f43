package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
)

// smtpPasswordVariable holds the mail password. No flag does, since other users can see flags.
const smtpPasswordVariable = "HUSTINGS_SMTP_PASSWORD"

// mailFlags says how to reach a mail server.
type mailFlags struct {
	mailer.Config
	passwordFiles []string
	caFile        string
}

func (m *mailFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&m.URLs, "smtp", nil, "the mail server's `URL`: smtp://user@host:587 for STARTTLS, or smtps://user@host:465; repeat it to share the mail among several")
	flags.StringVar(&m.From, "from", "", "the sender's `address`, as in \"Returning Officer <vote@example.org>\"")
	flags.StringArrayVar(&m.passwordFiles, "smtp-password-file", nil, "a `file` with the user's password; repeat it for several accounts (default: $"+smtpPasswordVariable+")")
	flags.StringVar(&m.caFile, "smtp-ca", "", "a PEM `file` of the authorities to trust for the mail server (default: the system's)")
	// --smtp-no-tls reaches a mail server that has no TLS, and is off since each mail holds a code. Turn it on only for a relay on a network that
	// you trust.
	flags.BoolVar(&m.NoTLS, "smtp-no-tls", false, "send without TLS, so that anyone on the way can read the codes")
	flags.Float64Var(&m.Rate, "rate", mailer.DefaultRate, "the most mails in a second to each mail server")
	flags.IntVar(&m.Connections, "connections", mailer.DefaultConnections, "the number of connections to each mail server")
}

func (m *mailFlags) readPasswords() error {
	var passwords []string
	for _, file := range m.passwordFiles {
		password, err := readSecret(file)
		if err := cmp.Or(err, checkTyped(file, password)); err != nil {
			return err
		}
		passwords = append(passwords, password)
	}
	switch len(passwords) {
	case 0:
		m.Password = os.Getenv(smtpPasswordVariable)
	case 1:
		m.Password = passwords[0]
	default:
		m.Passwords = passwords
	}
	return nil
}

// openIfGiven returns nil without --smtp.
func (m *mailFlags) openIfGiven(cmd *cobra.Command) (*mailer.Server, error) {
	if len(m.URLs) == 0 {
		return nil, nil
	}
	return m.open(cmd)
}

func (m *mailFlags) open(cmd *cobra.Command) (server *mailer.Server, err error) {
	m.Warn = warner(cmd)
	if err := m.readPasswords(); err != nil {
		return nil, err
	}
	if m.caFile != "" {
		data, err := record.ReadFile(m.caFile, node.MaxPEMSize)
		if err != nil {
			return nil, err
		}
		m.Roots = x509.NewCertPool()
		if !m.Roots.AppendCertsFromPEM(data) {
			return nil, fmt.Errorf("%s holds no PEM certificate", m.caFile)
		}
	}
	if m.Rate == 0 || m.Connections == 0 {
		return nil, cli.Usagef("--rate and --connections must be above 0")
	}
	if server, err = mailer.New(m.Config); err != nil {
		return nil, cli.WrongCall(err)
	}
	return server, nil
}

func letterFlags(cmd *cobra.Command, o *letter.Options) {
	cmd.Flags().StringVar(&o.Contact, "contact", "", "a `line` that tells members where to turn for help")
}

func selectionFlags(cmd *cobra.Command, s *sending.Selection) {
	cmd.Flags().StringArrayVar(&s.Members, "member", nil, "only the member with this `id`, even if their code has gone out; can be repeated")
	// --again replaces mails that were lost, and is off since a second copy of a code alarms members. Turn it on if a mailing did not arrive. See journal/registrar/bugs/mailing-again-restarts.md.
	cmd.Flags().BoolVar(&s.Again, "again", false, "also the members whose code has gone out, unless they have used it")
}

func newRollSendCommand() *cobra.Command {
	var s sending.Selection
	cmd := &cobra.Command{Use: "send --smtp URL --from ADDRESS", Short: "Mail their codes to the members who have none yet"}
	selectionFlags(cmd, &s)
	// --failed saves letters, and is off since a refused address is mostly refused again. Turn it on once the cause has been mended. See journal/registrar/mail-retries.md.
	cmd.Flags().BoolVar(&s.Failed, "failed", false, "also try again for the members whose mail was refused")
	limit := cmd.Flags().Uint32("limit", 0, "send at most this `number` of codes, to stay within a daily quota (default all)")
	// --test shows the mail before any member gets it, and is off since it sends no code. Turn it on to try a mail server or new wording.
	testOnly := cmd.Flags().Bool("test", false, "only mail the sender a sample in each language")
	hint := "correct their addresses with 'hustings roll correct' and send again, or run 'hustings roll letters'"
	vouch, confirm := vouchFlag(cmd), yesFlag(cmd)
	return withMailing(cmd, confirm, hint, func(sender *sending.Sender, server *mailer.Server, o letter.Options) (sending.Tally, error) {
		if err := vouch(sender.Book); err != nil {
			return sending.Tally{}, err
		}
		if *testOnly {
			outcome, refused, err := sender.SendTest(cmd.Context(), server, o)
			if refused {
				err = errors.New(outcome)
			} else if err == nil {
				fmt.Fprintln(cmd.ErrOrStderr(), outcome)
			}
			return sending.Tally{}, err
		}
		sender.Tested = func(outcome string) error {
			fmt.Fprintln(cmd.ErrOrStderr(), outcome)
			return confirm("Mail the members now?")
		}
		s.Limit = int(*limit)
		return sender.Send(cmd.Context(), server, s, o)
	})
}

func newRollRemindCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remind --smtp URL --from ADDRESS", Short: "Mail a reminder to the members who have not used their code"}
	round := cmd.Flags().Int("round", 1, "each member gets one reminder in a round: raise this `number` to remind them again")
	hint := "later rounds skip those addresses until 'hustings roll correct' changes them"
	return withMailing(cmd, yesFlag(cmd), hint, func(sender *sending.Sender, server *mailer.Server, o letter.Options) (sending.Tally, error) {
		return sender.Remind(cmd.Context(), server, *round, o)
	})
}

// withMailing makes cmd run a mailing. hint is the advice on refused mail.
func withMailing(cmd *cobra.Command, confirm func(string) error, hint string, send func(*sending.Sender, *mailer.Server, letter.Options) (sending.Tally, error)) *cobra.Command {
	var m mailFlags
	var o letter.Options
	m.add(cmd)
	letterFlags(cmd, &o)
	// --past-close lets a slow mailing reach some members, and is off since the rest would get no code in time. Turn it on if the poll
	// will be extended, or the rest get letters. See journal/registrar/bounces.md.
	pastClose := cmd.Flags().Bool("past-close", false, "go on even if the mailing cannot finish before the poll closes")
	cli.Require(cmd, "smtp", "from")
	return withBook(cmd, func(book *registrar.Book, _ []string) error {
		server, err := m.open(cmd)
		if err != nil {
			return err
		}
		sender := sending.New(book)
		sender.Planned = func(p sending.Plan) error {
			if p.Resumed {
				fmt.Fprintln(cmd.ErrOrStderr(), "This goes on with the last mailing that had --again, and leaves out the members whom that has reached.")
			}
			text, late := describePlan(p, m.Rate, len(m.URLs), time.Now())
			fmt.Fprint(cmd.ErrOrStderr(), text)
			switch {
			case late == afterClosing && !*pastClose:
				return cli.WithHint(errors.New("no member was mailed, since the last would get their mail after the poll has closed"), "raise the rate, or give --past-close to go on at this one")
			case late == afterOpening:
				return confirm("Go on at this rate?")
			}
			return nil
		}
		showProgress(cmd, sender, sending.Tally.String)
		tally, err := send(sender, server, o)
		if err == nil || tally.Total > 0 {
			fmt.Fprintln(cmd.ErrOrStderr(), tally)
		}
		switch {
		case errors.Is(err, mailer.ErrStalled):
			return cli.WithHint(err, "run the command again when the server allows, which is usually in an hour or tomorrow, or with another --smtp; it goes on where it stopped")
		case err != nil && tally.Total > 0 && !errors.Is(err, registrar.ErrTooLate):
			return cli.WithHint(err, "run the command again, and it goes on where it stopped")
		case err != nil:
			return err
		}
		adviseOnBook(cmd, book)
		switch {
		case tally.Deferred > tally.OnPaper:
			return cli.WithHint(fmt.Errorf("the mail server did not take %d of the mails", tally.Deferred), "run the same command again in half an hour; 'hustings roll letters' writes to any of these members who has no code yet")
		case tally.Failed > 0:
			return cli.WithHint(fmt.Errorf("the mail server refused, or never answered, %d of the mails", tally.Failed), hint)
		case tally.Held > 0:
			return fmt.Errorf("members who were left out, since their addresses may be out of date: %d", tally.Held)
		}
		return nil
	})
}

const momentLayout = "Mon 2 Jan 2006 15:04 MST"

// lateness is the last of a poll's times that a mailing would overrun.
type lateness int

const (
	inTime lateness = iota
	afterOpening
	afterClosing
)

// describePlan says when a mailing can finish at a rate for each of some relays, and if that is late, how to finish in time.
func describePlan(p sending.Plan, rate float64, relays int, now time.Time) (text string, late lateness) {
	mailsEach := float64(p.Mails) / float64(relays)
	seconds := mailsEach / rate
	if seconds < time.Minute.Seconds() && seconds < p.Closes.Sub(now).Seconds() || seconds < 1 {
		return fmt.Sprintf("Mails to send: %d. At --rate %v, that takes less than a minute.\n", p.Mails, rate), inTime
	}
	finish := time.Unix(now.Unix()+int64(min(seconds, 1e11)), 0).In(now.Location())
	text = fmt.Sprintf("At --rate %v, %d mails take until %s at the earliest.\n", rate, p.Mails, finish.Format(momentLayout))
	var due time.Time
	switch {
	case finish.After(p.Closes):
		late = afterClosing
		due = p.Closes
		text += fmt.Sprintf("warning: that is after the poll closes, on %s. ", due.Format(momentLayout))
	case finish.After(p.Opens) && now.Before(p.Opens):
		late = afterOpening
		due = p.Opens
		text += fmt.Sprintf("warning: that is after the poll opens, on %s. ", due.Format(momentLayout))
	default:
		return text, inTime
	}
	// This leaves a tenth of the time over, and allows a fifth of a second for each mail on its connection.
	needed := math.Ceil(mailsEach / (0.9 * max(due.Sub(now).Seconds(), 1)))
	connections := max(mailer.DefaultConnections, math.Ceil(needed/5))
	if connections > mailer.MaxConnections {
		return text + "No one server is likely to finish in time: give --smtp for several, give a bulk mailer the files of 'hustings roll export', or ask the officer for more time.\n", late
	}
	return text + fmt.Sprintf("To finish by then, give --rate %v --connections %v, if your mail provider allows that.\n", needed, connections), late
}

// showProgress prints how far a long job has come every ten seconds, and when it will finish.
func showProgress(cmd *cobra.Command, sender *sending.Sender, describe func(sending.Tally) string) {
	reported := time.Now()
	sender.Progress = func(t sending.Tally) {
		if min(time.Since(reported), time.Since(t.Began)) > 10*time.Second {
			reported = time.Now()
			t.Troubles = nil
			fmt.Fprintf(cmd.ErrOrStderr(), "%s At this pace, it will finish on %s.\n", describe(t), t.Finish().Format(momentLayout))
		}
	}
}

// adviseOnBook is adviseOnRoll after work that stands whether or not the board answers.
// It does not count millions of members after work for a few who were named.
func adviseOnBook(cmd *cobra.Command, book *registrar.Book) {
	if named := cmd.Flags().Changed("member") || cmd.Flags().NArg() > 0; named && !book.Small() {
		return
	}
	if status, err := book.Status(cmd.Context()); err == nil {
		adviseOnRoll(cmd.ErrOrStderr(), status)
	}
}

func newRollLettersCommand() *cobra.Command {
	var s sending.Selection
	cmd := &cobra.Command{Use: "letters --out FOLDER", Short: "Write printable letters for the members whom mail has not reached"}
	// --all reaches every member on paper, and is off since letters cost more than mail. Turn it on if there is no mail server, or it cannot finish in time.
	cmd.Flags().BoolVar(&s.All, "all", false, "also the members whose mail has not been tried yet")
	return withCodeFiles(cmd, &s, (*sending.Sender).Letters)
}

func newRollExportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "export --out FOLDER", Short: "Write the codes that have not gone out to a mail-merge CSV file"}
	var s sending.Selection
	// --postal keeps other members' codes from the printer, and is off since a mail merge may be for everyone. Turn it on if 'roll send' does the
	// mail.
	cmd.Flags().BoolVar(&s.Postal, "postal", false, "only the members whom mail has not reached")
	return withCodeFiles(cmd, &s, (*sending.Sender).Export)
}

type codeWriter func(*sending.Sender, context.Context, string, sending.Selection, letter.Options) ([]string, int, error)

func withCodeFiles(cmd *cobra.Command, s *sending.Selection, write codeWriter) *cobra.Command {
	var o letter.Options
	dir := cmd.Flags().String("out", "", "the `folder` for the files; none in it is replaced")
	cli.Require(cmd, "out")
	selectionFlags(cmd, s)
	letterFlags(cmd, &o)
	vouch := vouchFlag(cmd)
	return withBook(cmd, func(book *registrar.Book, _ []string) error {
		if err := vouch(book); err != nil {
			return err
		}
		sender := sending.New(book)
		showProgress(cmd, sender, func(t sending.Tally) string { return fmt.Sprintf("Codes written: %d of %d.", t.Sent, t.Total) })
		files, n, err := write(sender, cmd.Context(), *dir, *s, o)
		for _, file := range files {
			fmt.Fprintln(cmd.OutOrStdout(), file)
		}
		switch {
		case err != nil:
			return err
		case n == 0:
			fmt.Fprintln(cmd.ErrOrStderr(), "Nothing to write. Name a member with --member, or give --again to repeat codes that have gone out.")
		default:
			fmt.Fprintf(cmd.ErrOrStderr(), "Codes written: %d. Whoever reads these files holds the codes, so delete them after use.\n", n)
		}
		adviseOnBook(cmd, book)
		return nil
	})
}
