package board

import (
	"context"
	"sync"
	"testing"
	"time"

	"hustings/internal/party/board/health"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// The other three could log a withdrawal meanwhile, and a liar among them could bring a device the words of these two.
func TestAReplicaThatIsCutOffGivesNoWord(t *testing.T) {
	t.Parallel()
	c := openPoll(t, sevenWitnesses, Options{})
	peer := c.at(4).node.Peer(health.Replica(3))
	givesWord := func() bool {
		_, err := remote.Call(c.context(), peer.Client, peer.URL+boardapi.WordPath, make([]byte, boardapi.NonceSize), boardapi.MaxLatestSize, patience)
		return err == nil
	}
	c.eventually("it gives its word", givesWord)
	c.partition([]int{3, 4})
	c.replicas[3].skew.Add(int64(maxWordAge))
	if givesWord() {
		t.Error("it vouches for a log that may be old")
	}
	c.partition()
	c.eventually("it gives its word again", givesWord)
}

// Every new connection costs both replicas a handshake, which a board that is already slow cannot afford.
func TestACrowdThatAsksASlowBoardOpensFewConnections(t *testing.T) {
	t.Parallel()
	c := openPoll(t, sevenWitnesses, Options{})
	c.partition([]int{3, 4})
	c.replicas[3].skew.Add(int64(maxWordAge))
	connections := func() (count int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, ends := range c.conns {
			if ends == [2]int{4, 3} {
				count++
			}
		}
		return count
	}
	const crowd = 200
	before, w := connections(), c.at(4).newWords(nil)
	ctx, cancel := context.WithTimeout(c.context(), time.Second)
	defer cancel()
	var asking sync.WaitGroup
	for range crowd {
		asking.Go(func() {
			if _, err := w.ask(ctx, 3, make([]byte, boardapi.NonceSize)); err == nil {
				t.Error("a replica that is cut off gives its word")
			}
		})
	}
	most := 0
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		most = max(most, connections())
	}
	asking.Wait()
	if most-before > crowd/8 {
		t.Errorf("%d questions opened %d connections", crowd, most-before)
	}
}
