package caller

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/groupapi"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
)

// An officer's folder holds a key folder, a file for each office that they hold, and a folder for each call.
const (
	// OfficeSuffix ends the name of an office's file.
	OfficeSuffix = ".office"
	callsFolder  = "calls"
)

type officeFile struct {
	Charter     []byte              `json:"charter"`
	Appointment charter.Appointment `json:"appointment"`
}

// Appoint writes, in the secretary's folder, the file with which an officer holds an office.
func Appoint(dir, office string, card election.Card) (path string, err error) {
	secretary, err := secretaryIn(dir, office)
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, office+OfficeSuffix)
	return path, setup.WriteStored(path, officeFile{secretary.Charter.Bytes, secretary.Charter.Appoint(office, card, secretary.Key.Signing())}, 0o644)
}

// secretaryIn returns the secretary as the holder of an office, to which they could appoint themselves anyway.
func secretaryIn(dir, office string) (*Officer, error) {
	secretary, err := loadSecretary(dir)
	if err != nil {
		return nil, err
	} else if _, found := secretary.Charter.Office(office); !found {
		return nil, fmt.Errorf("the charter has no office %.40q", office)
	}
	return secretary.holding(office), nil
}

func (o Officer) holding(office string) *Officer {
	o.Office, o.Appointment = office, o.Charter.Appoint(office, o.Key.Card(), o.Key.Signing())
	return &o
}

// loadSecretary returns the secretary with no office.
func loadSecretary(dir string) (*Officer, error) {
	key, err := partykey.Load(setup.FilesIn(dir).KeyDir)
	if err != nil {
		return nil, err
	}
	c, err := groupapi.ReadCharter(filepath.Join(dir, charter.File), false)
	if err != nil {
		return nil, err
	} else if c.Secretary != key.Card() {
		return nil, errors.New("the key in this folder is not that of the charter's secretary")
	}
	return &Officer{Dir: dir, Charter: c, Key: key}, nil
}

// Load returns the holder of an office, from an officer's folder or the secretary's.
func Load(dir, office string) (*Officer, error) {
	if groupapi.IsArchive(dir) {
		if secretary, err := secretaryIn(dir, office); err == nil {
			return secretary, nil
		}
	}
	path := filepath.Join(dir, office+OfficeSuffix)
	file, err := setup.ReadStored[officeFile](path, "ask the secretary for it again")
	if err != nil {
		return nil, err
	} else if file.Charter == nil {
		return nil, fmt.Errorf("there is no %s: check the office's id, or ask the secretary for 'hustings charter appoint'", path)
	}
	o := &Officer{Dir: dir, Office: office, Appointment: file.Appointment}
	if o.Charter, err = charter.Load(file.Charter, false); err != nil {
		return nil, err
	}
	if o.Key, err = partykey.Load(setup.FilesIn(dir).KeyDir); err == nil && o.Key.Card() != o.Appointment.Officer {
		err = fmt.Errorf("%s appoints another key than the one in this folder", path)
	}
	return o, err
}

// LoadAll returns the holder of each office that a folder has, which in the secretary's is all of them.
func LoadAll(dir string) (officers []*Officer, err error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	if groupapi.IsArchive(dir) {
		secretary, err := loadSecretary(dir)
		if err != nil {
			return nil, err
		}
		for _, office := range secretary.Charter.Offices {
			officers = append(officers, secretary.holding(office.ID))
		}
		return officers, nil
	}
	for _, file := range files {
		if office, found := strings.CutSuffix(file.Name(), OfficeSuffix); found {
			o, err := Load(dir, office)
			if err != nil {
				return nil, err
			} else if officers != nil && officers[0].Charter.ID != o.Charter.ID {
				return nil, fmt.Errorf("%s is of another charter than %s: keep each charter's offices in a folder of their own", file.Name(), officers[0].Office+OfficeSuffix)
			}
			officers = append(officers, o)
		}
	}
	if officers == nil {
		return nil, fmt.Errorf("this folder has neither a secretary's %s nor any file from 'hustings charter appoint'", charter.File)
	}
	return officers, nil
}

// Folder returns that of a call. Once the call is gathered, it is laid out as a single election's officer's.
func (o *Officer) Folder(c *charter.Called) string { return filepath.Join(o.Dir, callsFolder, c.Name) }

// callFile is where the call for an election is kept, whatever its number. So the same election is never called twice by mistake.
func (o *Officer) callFile(m election.Manifest) string {
	office, _ := o.Charter.Office(o.Office) // Sign refuses one that is not there.
	m.Page = election.Hash{}
	data, _ := json.Marshal(o.Charter.Complete(m, office, 0, o.Key.Card())) // Every field can be marshalled.
	return filepath.Join(o.Dir, callsFolder, fmt.Sprintf("%.12x.json", sha256.Sum256(data)))
}

// stored returns the call that the folder has for an election, if any.
func (o *Officer) stored(m election.Manifest) (*charter.Called, error) {
	call, err := setup.ReadStored[*charter.Call](o.callFile(m), "delete it")
	if call == nil {
		return nil, err
	}
	return o.Charter.Open(*call)
}

// Prepare returns the call for an election file. If the folder has none that may still open, it signs one, and stores it once approve has agreed.
func (o *Officer) Prepare(ctx context.Context, draft *officer.Draft, page election.Hash, approve func(*charter.Called) error) (*charter.Called, error) {
	if err := draft.CheckForCall(); err != nil {
		return nil, err
	}
	m := draft.Manifest
	m.Page = page
	if earlier, err := o.stored(m); earlier != nil || err != nil {
		return earlier, err
	}
	called, err := o.Sign(ctx, m, time.Now())
	if err != nil {
		return nil, err
	}
	if err := approve(called); err != nil {
		return nil, err
	}
	lock, err := durable.LockJob(filepath.Join(o.Dir, callsFolder), filepath.Base(o.callFile(m)))
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	// Another command may have called this election while the officer was reading.
	if earlier, err := o.stored(m); earlier != nil || err != nil {
		return earlier, err
	}
	// The call's time must not include that of reading.
	if called, err = o.Sign(ctx, m, time.Now()); err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(o.Folder(called), 0o700); err != nil {
		return nil, err
	}
	if err := draft.SaveImages(setup.FilesIn(o.Folder(called)).Manifest); err != nil {
		return nil, err
	}
	return called, setup.WriteStored(o.callFile(m), &called.Call, 0o600)
}

// Forget lets Prepare make a new call for the election of one that has been refused.
func (o *Officer) Forget(c *charter.Called) error {
	if err := os.Remove(o.callFile(c.Election.Manifest)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Hold takes a prepared call through Gather and Approve. If it is refused, the next Prepare makes a new one.
func (o *Officer) Hold(ctx context.Context, c *charter.Called) (members int, err error) {
	defer func() {
		if errors.As(err, new(*Refused)) {
			err = errors.Join(err, o.Forget(c))
		}
	}()
	id, err := o.Gather(ctx, c)
	if err != nil {
		return 0, err
	}
	if err := o.furnish(c, id.Network); err != nil {
		return 0, err
	}
	return o.Approve(ctx, c, id, func(ctx context.Context) error {
		return officer.PostImages(ctx, id, setup.FilesIn(o.Folder(c)).Manifest)
	})
}

// furnish writes what the officer's commands need in a call's folder.
func (o *Officer) furnish(c *charter.Called, network *addressbook.Network) error {
	files := setup.FilesIn(o.Folder(c))
	if err := o.Key.Save(files.KeyDir); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errors.Join(durable.WriteFile(files.Manifest, c.Election.Bytes, 0o644), durable.WriteFile(files.Network, network.Bytes(), 0o644))
}

// Recover stores an accepted call that this key made in another folder, as if it had been made in this one.
func (o *Officer) Recover(c *charter.Called, acceptances []charter.Decision) error {
	network, err := groupapi.Network(c, acceptances)
	if err == nil {
		err = o.furnish(c, network)
	}
	if err != nil {
		return err
	}
	if earlier, err := o.stored(c.Election.Manifest); earlier != nil || err != nil {
		return err
	}
	return setup.WriteStored(o.callFile(c.Election.Manifest), &c.Call, 0o600)
}
