package daemon

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"hustings/audit"
	"hustings/internal/party/board/finished"
	"hustings/internal/party/officer/results"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/setup"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/journal"
)

// Publisher stands for a role in the process that calls Publish. A large record's check must not share the server's memory.
const Publisher election.Role = "publisher"

func recordOf(l *ledger.Ledger, name string) string { return filepath.Join(l.Dir, recordsFolder, name) }

// isPublished reports whether a group has a checked copy of a record. Its page of results is written last.
func isPublished(l *ledger.Ledger, name string) bool {
	_, err := os.Stat(filepath.Join(recordOf(l, name), record.IndexFile))
	return err == nil
}

// publish makes sure that a replica's group has a finished election's record, and that a club's journal has it too.
func (d *daemon) publish(ctx context.Context, c ledger.Case) (err error) {
	if _, group := d.ledger.Group(c.Charter); group.Has(election.Board) && !isPublished(d.ledger, c.Name) {
		_, err = d.runProcess(ctx, c.Name, Publisher)
	}
	if err != nil || !c.Charter.IsClub() || c.Record != nil {
		return err
	}
	j, sealed, err := d.ledger.NewJournal(ctx, c.Name+"-record")
	if err != nil {
		return err
	}
	if err := j.WriteTree(ctx, recordOf(d.ledger, c.Name)); err != nil {
		return errors.Join(err, d.ledger.Erase(ctx, sealed))
	}
	return d.ledger.Update(ctx, c.Name, func(c *ledger.Case) error { c.Record = orElse(c.Record, sealed); return nil })
}

// Publish copies a finished election's record from a club's journal or any replica or group that has it, checks it, and adds its page of results.
func Publish(ctx context.Context, l *ledger.Ledger, name string, log *slog.Logger) error {
	c, dir := l.State().Cases[name], recordOf(l, name)
	if c.Record != nil {
		return restoreRecord(ctx, l, c)
	}
	if err := groupapi.CopyRecord(ctx, c.Called, dir); err != nil {
		return err
	}
	closing, err := results.AskClosing(ctx, groupapi.Replicas(c.Called))
	if err != nil {
		log.Warn("the page of results lacks the time of the close", "error", err)
	}
	report, _, err := check(ctx, l, c, closing)
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	return results.WriteIndex(dir, report)
}

func restoreRecord(ctx context.Context, l *ledger.Ledger, c ledger.Case) error {
	locator, err := l.Locate(c.Record)
	if err != nil {
		return err
	}
	j, err := journal.Open(ctx, locator)
	if err == nil {
		err = j.ReadTree(ctx, recordOf(l, c.Name))
	}
	if err == nil {
		_, _, err = check(ctx, l, c, record.Closing{})
	}
	return err
}

func countOf(l *ledger.Ledger, name string) string { return recordOf(l, name) + ".count" }

// check verifies a group's copy of a record, and keeps its count for the readers.
func check(ctx context.Context, l *ledger.Ledger, c ledger.Case, closing record.Closing) (*audit.Report, finished.Count, error) {
	report, err := audit.Verify(ctx, recordOf(l, c.Name), audit.Options{Election: c.Election.ID.String(), AllowInsecure: true, EveryLink: true})
	if err != nil {
		return nil, finished.Count{}, err
	}
	report.Closing = closing
	if err := setup.WriteStored(briefOf(l, c.Name), results.Abridge(report), 0o644); err != nil {
		return nil, finished.Count{}, err
	}
	counted := finished.Count{Result: report.Result, Rejected: report.Rejected, Closing: closing}
	return report, counted, counted.Write(countOf(l, c.Name))
}
