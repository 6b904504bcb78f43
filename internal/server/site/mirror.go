package site

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

const (
	fetchTimeout = time.Minute
	maxFileSize  = election.MaxManifestSize
)

// Mirror returns the site that a replica serves. It trusts the replica for nothing: every
// file is checked against the election.
func Mirror(ctx context.Context, e *election.Election, replica remote.Peer) (*Site, error) {
	if e.Page == (election.Hash{}) {
		return nil, errNoneNamed
	}
	m := hostedBy(e, replica)
	network, err := m.network(ctx)
	if err != nil {
		return nil, err
	}
	page, err := FetchPage(ctx, e, replica)
	return New(e, func() *addressbook.Network { return network }, page, m), err
}

// FetchPage returns the election's voting page, with its languages, from a host.
func FetchPage(ctx context.Context, e *election.Election, host remote.Peer) (Page, error) {
	return hostedBy(e, host).Page(ctx)
}

// Page returns the election's voting page, with its languages.
func (m Relay) Page(ctx context.Context) (page Page, err error) {
	page.languages = map[election.Hash][]byte{}
	if page.HTML, err = m.byHash(ctx, m.e.Page); err != nil {
		return Page{}, fmt.Errorf("the voting page: %w", err)
	}
	for tag, hash := range Languages(page.HTML) {
		if page.languages[hash], err = m.byHash(ctx, hash); err != nil {
			return Page{}, fmt.Errorf("the voting page's language %s: %w", tag, err)
		}
	}
	return page, nil
}

// FetchPicture returns one of the manifest's images from a host.
func FetchPicture(ctx context.Context, e *election.Election, host remote.Peer, hash election.Hash) ([]byte, error) {
	return hostedBy(e, host).Picture(ctx, hash)
}

// Fetch returns a file that never changes, from the first replica that has the right one.
func Fetch(ctx context.Context, e *election.Election, board *boardapi.Client, path string) ([]byte, error) {
	check, err := checkOf(e, path)
	if err != nil {
		return nil, err
	}
	return boardapi.Get(ctx, board, "/"+path, maxFileSize, func(data []byte) ([]byte, error) { return data, check(data) })
}

// checkOf returns the check of the file at a path.
func checkOf(e *election.Election, path string) (func([]byte) error, error) {
	if class, err := strconv.Atoi(path[strings.LastIndex(path, "/")+1:]); err == nil && class >= 0 && class < len(e.Classes) && path == KeysPath(e, class) {
		return func(data []byte) error {
			_, err := boardapi.ReadKeys(e, data, class)
			return err
		}, nil
	}
	hash, err := election.ParseHash(strings.TrimPrefix(path, "file/"))
	if err != nil || path != FilePath(hash) {
		return nil, errNoFile
	}
	return func(data []byte) error { return checkHash(data, hash) }, nil
}

// A Relay reads the site's files from elsewhere, and checks them. It implements Source.
type Relay struct {
	e   *election.Election
	get func(ctx context.Context, path string) ([]byte, error)
}

// Relayed returns the relay that gets each file by its path.
func Relayed(e *election.Election, get func(ctx context.Context, path string) ([]byte, error)) Relay {
	return Relay{e, get}
}

func hostedBy(e *election.Election, host remote.Peer) Relay {
	return Relayed(e, func(ctx context.Context, path string) ([]byte, error) {
		return remote.Call(ctx, host.Client, host.URL+"/"+path, nil, maxFileSize, fetchTimeout)
	})
}

var errChanged = errors.New("it is not the file that the manifest names")

func checkHash(data []byte, hash election.Hash) error {
	sum := sha256.Sum256(data)
	if sum != hash {
		return fmt.Errorf("%w: its SHA-256 is %x", errChanged, sum)
	}
	return nil
}

func (m Relay) byHash(ctx context.Context, hash election.Hash) ([]byte, error) {
	data, err := m.get(ctx, FilePath(hash))
	if err == nil {
		err = checkHash(data, hash)
	}
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (m Relay) network(ctx context.Context) (*addressbook.Network, error) {
	data, err := m.get(ctx, NetworkPath)
	if err != nil {
		return nil, fmt.Errorf("the address book: %w", err)
	}
	network, err := addressbook.ParseNetwork(data)
	if err != nil {
		return nil, err
	}
	return network, network.Verify(m.e)
}

// Picture implements Source.
func (m Relay) Picture(ctx context.Context, hash election.Hash) ([]byte, error) {
	return m.byHash(ctx, hash)
}

// Keys implements Source.
func (m Relay) Keys(ctx context.Context, class int) ([]byte, error) {
	data, err := m.get(ctx, KeysPath(m.e, class))
	if err != nil {
		return nil, err
	}
	_, err = boardapi.ReadKeys(m.e, data, class)
	return data, err
}
