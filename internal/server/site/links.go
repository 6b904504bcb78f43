package site

import (
	"net/url"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
)

// spareLinks is the number of further hosts that a letter offers. Voting goes on with two of them down.
const spareLinks = 2

// Hosts says where an election's members get the voting page.
type Hosts struct {
	// Addresses are those that the manifest names, or else the nodes'.
	Addresses []string

	id election.Hash
	// nodes holds the page's address at each issuer.
	nodes []string
}

// NewHosts returns the hosts of an election.
func NewHosts(e *election.Election, network *addressbook.Network) Hosts {
	h := Hosts{Addresses: e.PageAddresses, id: e.ID}
	for _, public := range network.MembersURLs(e, election.Issuer) {
		if public != "" {
			h.nodes = append(h.nodes, pageURL(public+"/"))
		}
	}
	if len(h.Addresses) == 0 {
		h.Addresses = h.nodes
	}
	return h
}

// A Link opens the voting page at one host.
type Link struct {
	// Address is the page's, as a member would type it.
	Address string
	// URL adds the election, the codes and the language in a fragment, which a browser sends to no server.
	URL string
}

// Links are those of one member's letter.
type Links struct {
	Own Link
	// Spare holds the links to try, in order, if Own does not answer.
	Spare []Link
	// Check has no code, and leads to another host than Own. It is zero if there is only one.
	// A letter names its member in it, with Link.For.
	Check Link
}

// Links returns a member's links. The hosts depend on the slot alone, so the letters of all
// registrars agree on them. The members of each host are spread evenly over the others as
// spares. language may be empty. There must be at least one address.
func (h Hosts) Links(slot int, language string, codes ...string) Links {
	own, turn := h.Addresses[slot%len(h.Addresses)], slot/len(h.Addresses)
	links := Links{Own: h.link(own, slot, language, codes)}
	spares := rotated(without(h.Addresses, own), turn)
	for _, address := range spares[:min(spareLinks, len(spares))] {
		links.Spare = append(links.Spare, h.link(address, slot, language, codes))
	}
	if others := slices.Concat(spares, rotated(without(h.nodes, h.Addresses...), slot)); len(others) > 0 {
		links.Check = h.link(others[len(others)-1], slot, language, nil)
	}
	return links
}

// Strands reports whether some letter has only dead links, given for each of the hosts whether it is down. Links to the
// hosts that have moved are dead too. A letter that has no others counts only while one is down, since no wait would mend it.
func Strands(down []bool, moved []int) bool {
	var h Hosts
	for i := range down {
		h.Addresses = append(h.Addresses, strconv.Itoa(i))
	}
	host := func(link Link) int { return slices.Index(h.Addresses, link.Address) }
	isDown := func(link Link) bool { return down[host(link)] }
	works := func(link Link) bool { return !isDown(link) && !slices.Contains(moved, host(link)) }
	for slot := range len(down) * len(down) { // Later slots repeat these letters.
		if works(Link{Address: h.Addresses[slot%len(down)]}) {
			continue
		}
		letter := h.Links(slot, "")
		links := append([]Link{letter.Own}, letter.Spare...)
		if slices.ContainsFunc(links, isDown) && !slices.ContainsFunc(links, works) {
			return true
		}
	}
	return false
}

func (h Hosts) link(address string, slot int, language string, codes []string) Link {
	link := address + "#e=" + h.id.String()
	for _, code := range codes {
		link += "&c=" + url.QueryEscape(code)
	}
	if language != "" {
		link += "&l=" + language
	}
	// The page turns to this node if its own host lacks the election's files. It also knows by it that its host is no front, and must not be told the slot.
	if len(h.nodes) > 0 && !slices.Contains(h.nodes, address) {
		link += "&b=" + url.QueryEscape(strings.TrimSuffix(h.nodes[slot%len(h.nodes)], "/"))
	}
	return Link{address, link}
}

// pageURL drops an address's fragment, and gives a bare host its slash.
func pageURL(address string) string {
	address, _, _ = strings.Cut(address, "#")
	if strings.Count(address, "/") == 2 && !strings.Contains(address, "?") {
		address += "/"
	}
	return address
}

func without(all []string, unwanted ...string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(each string) bool { return slices.Contains(unwanted, each) })
}

func rotated(all []string, by int) []string {
	by %= max(1, len(all))
	return slices.Concat(all[by:], all[:by])
}
