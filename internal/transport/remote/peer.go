package remote

import "net/http"

// Peer is a node, or a plain web server with a copy of the record, that may hold chunks.
type Peer struct {
	// Name is the party, as in "mixer:3", if the peer is known to be one.
	Name string
	// URL is the base below which the peer serves /chunk/HEX.
	URL    string
	Client *http.Client
	// Mixer says that the peer's hints are worth following.
	Mixer bool
	// Urgent, if set, is a client with connections of its own, which no long wait takes from bulk data once they are up to speed.
	Urgent *http.Client
}
