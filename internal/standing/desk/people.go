package desk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/signin"
	"hustings/internal/setup"
	"hustings/internal/util/durable"
)

const maxPeople = 10_000

// A person has a link to the desk. A secretary holds every office, and gives and revokes links.
type person struct {
	Name      string   `json:"name"`
	Secretary bool     `json:"secretary,omitempty"`
	Offices   []string `json:"offices,omitempty"`
	// Hash is that of the credential in their link.
	Hash string `json:"hash,omitempty"`
}

func (p person) holds(office string) bool { return p.Secretary || slices.Contains(p.Offices, office) }

// PeopleFile returns the file that says who may use the desk in a folder.
func PeopleFile(dir string) string { return filepath.Join(dir, deskFolder, peopleFile) }

func readPeople(dir string) ([]person, error) {
	return setup.ReadStored[[]person](PeopleFile(dir), "delete it, and give everyone a new link")
}

// personWith reads the file each time, so that a command's change holds at once.
func (d *Desk) personWith(hash string) (person, error) {
	people, err := readPeople(d.Dir)
	if err != nil {
		return person{}, err
	}
	if i := slices.IndexFunc(people, func(p person) bool { return p.Hash == hash }); i >= 0 {
		return people[i], nil
	}
	return person{}, errors.New("this link has been revoked or replaced, or a part of it is missing: ask the secretary for a new one")
}

// changingPeople makes this process's changes wait for one another. One that meets a command's fails.
var changingPeople sync.Mutex

// replacePerson removes whoever has a name, however its capitals are written, and adds those who take their place.
func replacePerson(dir, name string, with ...person) error {
	changingPeople.Lock()
	defer changingPeople.Unlock()
	folder := filepath.Join(dir, deskFolder)
	if err := durable.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	lock, err := durable.LockJob(folder, peopleFile)
	if err != nil {
		return err
	}
	defer lock.Close()
	people, err := readPeople(dir)
	if err != nil {
		return err
	}
	people = append(slices.DeleteFunc(people, func(p person) bool { return strings.EqualFold(p.Name, name) }), with...)
	if len(people) > maxPeople {
		return fmt.Errorf("a desk has at most %d people", maxPeople)
	}
	return setup.WriteStored(filepath.Join(folder, peopleFile), people, 0o600)
}

func give(dir, address string, p person) (link string, err error) {
	credential := rand.Text()
	p.Name, p.Hash = strings.Join(strings.Fields(p.Name), " "), signin.Hash(credential)
	if err := errors.Join(CheckURL(address), election.CheckLine("the name", p.Name)); err != nil {
		return "", err
	}
	return strings.TrimSuffix(address, "/") + "/#key=" + credential, replacePerson(dir, p.Name, p)
}

// Link returns a secretary's personal link to the desk at a URL. Any earlier link of that name stops working.
func Link(dir, address, name string) (string, error) {
	return give(dir, address, person{Name: name, Secretary: true})
}

// CheckURL refuses an address at which links would cross the network in the clear.
func CheckURL(address string) error {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || strings.ContainsAny(address, "?#@") || u.Scheme != "https" && (u.Scheme != "http" || !node.IsLoopback(u.Hostname())) {
		return fmt.Errorf("%.80q is no address for a desk: give one such as https://desk.example.org, or http://127.0.0.1:8080", address)
	}
	return nil
}

func (d *Desk) listPeople(context.Context, person, struct{}) ([]person, error) {
	people, err := readPeople(d.Dir)
	for i := range people {
		people[i].Hash = ""
	}
	slices.SortFunc(people, func(a, b person) int { return strings.Compare(a.Name, b.Name) })
	return people, err
}

// errSelf keeps the last secretary from locking everyone out.
var errSelf = errors.New("that is you: only another secretary, or 'hustings desk link', can change your own link")

func (d *Desk) addPerson(ctx context.Context, by, p person) (string, error) {
	switch {
	case strings.EqualFold(strings.Join(strings.Fields(p.Name), " "), by.Name):
		return "", errSelf
	case p.Secretary:
		p.Offices = nil
	case len(p.Offices) == 0 || slices.ContainsFunc(p.Offices, func(office string) bool { return d.officers[office] == nil }):
		return "", errors.New("choose at least one of this desk's offices")
	}
	p.Offices = slices.Compact(slices.Sorted(slices.Values(p.Offices)))
	link, err := give(d.Dir, d.URL, p)
	if err == nil {
		d.Log.Info("gave a link", "by", by.Name, "person", p.Name, "secretary", p.Secretary, "offices", p.Offices)
		err = d.keepPeople(ctx)
	}
	return link, err
}

func (d *Desk) removePerson(ctx context.Context, by person, name string) (none struct{}, err error) {
	if strings.EqualFold(name, by.Name) {
		return none, errSelf
	}
	if err = replacePerson(d.Dir, name); err == nil {
		d.Log.Info("revoked a link", "by", by.Name, "person", name)
		err = d.keepPeople(ctx)
	}
	return none, err
}

func (d *Desk) keepPeople(ctx context.Context) error {
	if d.KeepPeople == nil {
		return nil
	} else if err := d.KeepPeople(ctx); err != nil {
		return fmt.Errorf("any earlier link of that name has stopped working, but a restart could bring it back, since the journal cannot be written: %w", err)
	}
	return nil
}
