package voter

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// askForLatest returns news that lacks no change which the board had made when it was called.
func (c *connection) askForLatest(ctx context.Context) (*news, error) {
	known, err := c.askForWords(ctx)
	if err == nil {
		return known, nil
	}
	// After the close most replicas may be gone, and no change matters any more.
	known, unheard := c.askAnyone(ctx)
	if unheard == nil && phaseAfter(known.entries) > election.Closing {
		return known, nil
	}
	return nil, err
}

// askForWords gets the words of a majority of the replicas through any one node, and the entries that those count.
func (c *connection) askForWords(ctx context.Context) (*news, error) {
	if err := c.followRestore(ctx); err != nil {
		return nil, err
	}
	nonce := make([]byte, boardapi.NonceSize)
	rand.Read(nonce)
	path := fmt.Sprintf("%s?nonce=%x&known=%d%s&%s=%s", boardapi.LatestPath, nonce, len(c.news.Load().entries), c.classQuery(), remote.ElectionQuery, c.e.ID)
	return askClaimSide(ctx, c, func(side *boardapi.Client) (*news, error) {
		return boardapi.AskAny(ctx, side, func(node *boardapi.Client) (*news, error) {
			return boardapi.Get(ctx, node, path, boardapi.MaxListSize, func(answer []byte) (*news, error) { return c.noteLatest(ctx, node, nonce, answer) })
		})
	})
}

// noteLatest checks a node's answer for a nonce, and has that node prove the entries that the answer counts.
func (c *connection) noteLatest(ctx context.Context, node *boardapi.Client, nonce, answer []byte) (*news, error) {
	var latest boardapi.Latest
	if err := json.Unmarshal(answer, &latest); err != nil {
		return nil, err
	}
	if !bytes.Contains(latest.Challenge, nonce) {
		return nil, errors.New("the replicas' words are for another question")
	}
	if err := latest.Check(c.e); err != nil {
		return nil, err
	}
	if latest.Poll != nil {
		if _, err := c.noteList(latest.Poll); err != nil {
			return nil, err
		}
	}
	count := latest.EntriesFor(c.audience)
	if len(c.news.Load().entries) < count {
		entries, err := node.AnyEntries(ctx, boardapi.PollKinds(c.e)...)
		if err != nil {
			return nil, err
		}
		c.note(entries)
	}
	known := c.news.Load()
	if len(known.entries) < count {
		return nil, fmt.Errorf("the replicas count %d entries about the poll, and the node proves %d", count, len(known.entries))
	}
	return known, nil
}

// askAnyone returns what is known once the nodes that answer have been heard. They may have left a change out.
func (c *connection) askAnyone(ctx context.Context) (*news, error) {
	if err := c.followRestore(ctx); err != nil {
		return nil, err
	}
	entries, err := askClaimSide(ctx, c, func(side *boardapi.Client) ([]election.Entry, error) {
		return side.AnyEntries(ctx, boardapi.PollKinds(c.e)...)
	})
	if err != nil {
		return nil, err
	}
	return c.note(entries), nil
}

// askForNews is askForLatest for a caller that can make do with less, as in an outage.
func (c *connection) askForNews(ctx context.Context) (*news, error) {
	known, err := c.askForWords(ctx)
	if err != nil {
		return c.askAnyone(ctx)
	}
	return known, nil
}
