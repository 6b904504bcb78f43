package groupapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"hustings/audit"
	"hustings/internal/party/board/export"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
)

// An archive is a folder with a charter, and for each finished election a folder with its call and its record.
const callFile, recordFolder = "call.json", "record"

// IsArchive reports whether a location is such a folder.
func IsArchive(location string) bool {
	_, err := os.Stat(filepath.Join(location, charter.File))
	return err == nil
}

// Export adds to an archive each election that the server at a URL has finished under a charter. It returns their names.
func Export(ctx context.Context, url string, c *charter.Charter, dir string) (names []string, err error) {
	if files, _ := os.ReadDir(dir); len(files) > 0 && !IsArchive(dir) { // One that cannot be read cannot be written either.
		return nil, fmt.Errorf("%s is not empty: name a new folder", dir)
	}
	listing, err := List(ctx, url)
	if err = errors.Join(err, durable.MkdirAll(dir, 0o755)); err != nil {
		return nil, err
	}
	if _, err := durable.WriteOnce(filepath.Join(dir, charter.File), c.Bytes, 0o644); err != nil {
		return nil, fmt.Errorf("%s may hold another charter's elections: %w", dir, err)
	}
	for _, s := range listing.Calls {
		if s.Charter != c.ID || s.Phase != election.Final {
			continue
		}
		called, accepted, err := Fetch(ctx, url, c, c.Name(s.Office, s.Serial))
		if err != nil {
			return names, err
		}
		data, _ := json.Marshal(accepted) // Every field can be marshalled.
		if err := CopyRecord(ctx, called, filepath.Join(dir, called.Name, recordFolder)); err != nil {
			return names, fmt.Errorf("%s: %w", called.Name, err)
		}
		if err := durable.WriteFile(filepath.Join(dir, called.Name, callFile), data, 0o644); err != nil {
			return names, err
		}
		names = append(names, called.Name)
	}
	return names, nil
}

// Fetch returns the call with a name from the server at a URL, if every group has accepted it.
func Fetch(ctx context.Context, url string, c *charter.Charter, name string) (called *charter.Called, a Accepted, err error) {
	if err := remote.CallJSON(ctx, At(url, url), "/calls/"+name, charter.MaxCallSize, patience, &a); err != nil {
		return nil, a, err
	}
	if called, err = a.open(c); err == nil && called.Name != name {
		err = fmt.Errorf("%s gives the call %s for %s", url, called.Name, name)
	}
	return called, a, err
}

// Result returns a standing checkpoint of a log that ends with the result, from any of a call's replicas or their groups.
func Result(ctx context.Context, c *charter.Called) (record.Checkpoint, error) {
	var errs []error
	for _, replica := range Replicas(c) {
		asking, cancel := context.WithTimeout(ctx, patience/5)
		final, err := mixer.FinalCheckpoint(asking, c.Election, remote.NewLog(c.Election, []remote.Peer{replica}).Log)
		cancel()
		if err == nil {
			return final, nil
		}
		errs = append(errs, err)
	}
	return record.Checkpoint{}, errors.Join(errs...)
}

// CopyRecord saves the record of a finished election in a folder, unless that has it.
func CopyRecord(ctx context.Context, c *charter.Called, dir string) error {
	final, err := Result(ctx, c)
	if err == nil {
		_, err = export.Write(ctx, c.Election, export.Source{Servers: Replicas(c), Reach: &final}, dir)
	}
	if errors.Is(err, export.ErrCopied) {
		return nil
	}
	return err
}

func (a Accepted) open(c *charter.Charter) (*charter.Called, error) {
	called, err := c.Open(a.Call)
	if err != nil {
		return nil, err
	}
	return called, called.CheckAccepted(a.Acceptances)
}

// An ArchiveReport is what VerifyArchive found. Ballots is the sum over its elections.
type ArchiveReport struct {
	OK          bool                     `json:"ok"`
	Error       string                   `json:"error,omitempty"`
	Charter     election.Hash            `json:"charter,omitzero"`
	Fingerprint string                   `json:"fingerprint,omitempty"`
	Ballots     int                      `json:"ballots"`
	Elections   map[string]*audit.Report `json:"elections"`
}

// VerifyArchive checks each call in an archive against the charter, and each record against its call with verify.
// o.Election names the charter. The report is never nil.
func VerifyArchive(dir string, o audit.Options, verify func(dir string, o audit.Options) (*audit.Report, error)) (r *ArchiveReport, err error) {
	r = &ArchiveReport{Elections: map[string]*audit.Report{}}
	defer func() {
		r.OK = err == nil
		if err != nil {
			r.Error = err.Error()
		}
	}()
	c, err := ReadCharter(filepath.Join(dir, charter.File), o.AllowInsecure)
	if err != nil {
		return r, err
	}
	r.Charter, r.Fingerprint = c.ID, c.Fingerprint()
	if o.Election != "" {
		err = c.CheckIdentity(o.Election)
	}
	files, errList := os.ReadDir(dir)
	if err = errors.Join(err, errList); err != nil {
		return r, err
	}
	var earlier []*charter.Called
	for _, file := range files {
		if file.Name() == charter.File {
			continue
		}
		called, err := checkCall(c, filepath.Join(dir, file.Name()), earlier)
		if err == nil {
			earlier = append(earlier, called)
			o.Election = called.Election.ID.String()
			r.Elections[called.Name], err = verify(filepath.Join(dir, called.Name, recordFolder), o)
		}
		if err != nil {
			return r, fmt.Errorf("%s: %w", file.Name(), err)
		}
		r.Ballots += r.Elections[called.Name].Ballots
	}
	if len(earlier) == 0 {
		return r, errors.New("the folder holds no election")
	}
	return r, nil
}

// checkCall applies the rules that need nothing but the archive. The groups' acceptances vouch for the others.
func checkCall(c *charter.Charter, dir string, earlier []*charter.Called) (*charter.Called, error) {
	data, err := record.ReadFile(filepath.Join(dir, callFile), charter.MaxCallSize)
	if err != nil {
		return nil, err
	}
	var accepted Accepted
	if err := json.Unmarshal(data, &accepted); err != nil {
		return nil, err
	}
	called, err := accepted.open(c)
	if err != nil {
		return nil, err
	}
	if files, err := os.ReadDir(dir); err != nil || len(files) != 2 || called.Name != filepath.Base(dir) {
		return nil, errors.Join(fmt.Errorf("the folder must be named %s, and hold only %s and %s", called.Name, callFile, recordFolder), err)
	}
	e := called.Election
	return called, called.Allow(charter.Circumstances{Now: called.Call.Time, Rules: *e.Rules(), Page: e.Page, Earlier: earlier})
}

// ReadCharter reads a charter's file.
func ReadCharter(path string, allowInsecure bool) (*charter.Charter, error) {
	data, err := record.ReadFile(path, charter.MaxSize)
	if err != nil {
		return nil, err
	}
	return charter.Load(data, allowInsecure)
}
