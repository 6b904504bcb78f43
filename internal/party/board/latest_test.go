package board

import (
	"testing"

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
