package voter

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// reader returns a client that reads from these nodes as from replicas. It begins with the one at the URL home, if any.
func (n *nodes) reader(home string) *boardapi.Client {
	urls := slices.Clone(n.urls)
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	first := max(slices.Index(urls, home), 0)
	client := boardapi.NewClient(n.e, remote.Servers(n.http, slices.Concat(urls[first:], urls[:first])...))
	client.Majority = n.mostGroups()
	return client
}

// mostGroups returns how many of the nodes it takes to be sure of a majority of their groups, so that a group's word counts once.
func (n *nodes) mostGroups() int {
	byGroup := map[string]int{}
	for i, card := range n.e.Cards(n.role) {
		if n.urls[i] != "" {
			byGroup[card.Name]++
		}
	}
	sizes := slices.Sorted(maps.Values(byGroup))
	slices.Reverse(sizes)
	count := 1
	for _, size := range sizes[:election.Majority(len(sizes))-1] {
		count += size
	}
	return count
}

// askClaimSide puts a question to the fronts, or to the replicas if those give no answer, as they may not after the close.
func askClaimSide[T any](ctx context.Context, c *connection, ask func(*boardapi.Client) (T, error)) (T, error) {
	value, err := ask(c.fronts)
	if err == nil || errors.Is(err, boardapi.ErrNone) || ctx.Err() != nil {
		return value, err
	}
	return ask(c.board)
}
