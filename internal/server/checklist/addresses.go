package checklist

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
)

const (
	// maxAddresses is how many of one node's addresses are watched for good, beside its present one.
	maxAddresses = 8

	hostsFile, hostsVersion, maxHostsSize = "hosts.json", 1, 16 << 20
	// unreadEnding is added to the name of a file that cannot be read. A person may still find evidence in it.
	unreadEnding = ".unread"
)

// A hostAddress is the URL of a page's folder. Replica is the index of the node that signed it, if any.
type hostAddress struct {
	URL     string `json:"url"`
	Replica int    `json:"replica"`
	// Issuer says that this node is an issuer, and no replica.
	Issuer bool `json:"issuer,omitempty"`
	// Moved says that nobody but that node has approved it.
	Moved bool `json:"moved"`
}

func (a hostAddress) signer() election.Party {
	if a.Issuer {
		return election.Party{Role: election.Issuer, Index: a.Replica}
	}
	return election.Party{Role: election.Board, Index: a.Replica}
}

func holds(addresses []hostAddress, url string) bool {
	return slices.ContainsFunc(addresses, func(a hostAddress) bool { return a.URL == url })
}

// noteAddresses returns those that the manifest names or the nodes that serve the page have signed, and remembers each node's first ones.
func (p *Prober) noteAddresses(e *election.Election, network *addressbook.Network) (present []hostAddress) {
	for _, url := range e.PageAddresses {
		present = append(present, hostAddress{URL: url})
	}
	present = p.noteIssuers(present, network, e.Issuers)
	return slices.DeleteFunc(present, func(a hostAddress) bool { return a.Issuer && !e.ServesMembers(a.signer()) })
}

// noteIssuers adds the issuers' addresses to those that are present.
func (p *Prober) noteIssuers(present []hostAddress, network *addressbook.Network, cards []election.Card) []hostAddress {
	for i, card := range cards {
		signed := network.Nodes[election.Party{Role: election.Issuer, Index: i}]
		a := hostAddress{URL: signed.Public + "/", Replica: i, Issuer: true, Moved: signed.Unapproved()}
		if signed.Public == "" || !signed.SignedBy(election.Issuer, card.SigningKey) || holds(present, a.URL) {
			continue
		}
		own := slices.DeleteFunc(slices.Clone(p.had), func(had hostAddress) bool { return had.signer() != a.signer() })
		present = append(present, a)
		if len(own) < maxAddresses && !holds(own, a.URL) {
			p.had = append(p.had, a)
		}
	}
	return present
}

// storedHosts is the content of hostsFile.
type storedHosts struct {
	Version   int           `json:"version"`
	Addresses []hostAddress `json:"addresses"`
	Caught    []Host        `json:"caught"`
}

// recall takes up the watch where a file has left it, and returns the function that brings the file up to date.
// The other replicas watch too, so a file that cannot be read or written does not stop this one.
func (p *Prober) recall(path string, log *slog.Logger) (store func()) {
	stored := storedHosts{Version: hostsVersion}
	held, err := durable.ReadFile(path, maxHostsSize)
	if err == nil {
		err = json.Unmarshal(held, &stored)
	}
	if err == nil && stored.Version != hostsVersion {
		err = fmt.Errorf("it has version %d, and this release reads version %d", stored.Version, hostsVersion)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		if unmoved := os.Rename(path, path+unreadEnding); unmoved != nil {
			log.Error("cannot read what was known of the page's hosts, and will store nothing until the file is removed", "file", path, "error", errors.Join(err, unmoved))
			return func() {}
		}
		log.Error("cannot read what was known of the page's hosts, and has set the file aside", "file", path+unreadEnding, "error", err)
		stored = storedHosts{}
		held = nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	// Up to release 6, replicas served the page too.
	p.had = slices.DeleteFunc(stored.Addresses, func(a hostAddress) bool { return !a.Issuer })
	p.hosts = stored.Caught
	return func() {
		now, err := json.Marshal(storedHosts{hostsVersion, p.had, caught(p.Hosts())})
		if err == nil && !bytes.Equal(now, held) {
			err = durable.WriteFile(path, now, 0o644)
		}
		if err != nil {
			log.Warn("cannot store what is known of the page's hosts", "error", err)
		} else {
			held = now
		}
	}
}
