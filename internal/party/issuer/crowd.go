package issuer

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/frontapi"
)

// A page pauses between claim and cast, so that the two cannot be matched by time. In a crowd a shorter pause hides a member as well.
// So with its shares, an issuer gives its signed word on which of those slots are in a crowded class. The word holds no time. It is
// fresh because the issuer names only a slot whose claim is in the log, and the device knows when it made that claim.
// See journal/voting/a-shorter-pause-in-a-crowd.md.

const (
	// A class is crowded if the log brought leastCrowd of its claims in each of the last crowdSeconds whole seconds.
	crowdSeconds = 5
	// noSlot fills a word's unused places.
	noSlot = 1<<32 - 1
)

var leastCrowd = 70

// crowds counts each class's claims by the second in which the issuer read them.
type crowds struct {
	least   int
	mu      sync.Mutex
	seconds [crowdSeconds + 1]struct {
		second int64
		claims map[int]int
	}
}

func (c *crowds) note(class int, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	current := &c.seconds[now.Unix()%int64(len(c.seconds))]
	if current.second != now.Unix() {
		current.second, current.claims = now.Unix(), map[int]int{}
	}
	current.claims[class]++
}

func (c *crowds) has(class int, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for second := now.Unix() - crowdSeconds; second < now.Unix(); second++ {
		claims := 0
		if past := c.seconds[second%int64(len(c.seconds))]; past.second == second {
			claims = past.claims[class]
		}
		if claims < c.least {
			return false
		}
	}
	return true
}

// givesWords is false where a lone registrar could make a crowd with codes of its own, or a lone issuer could claim one.
func givesWords(e *election.Election) bool {
	return e.Rules().Crowds && len(e.Registrars) > 1 && e.IssuerThreshold > 1
}

// wordsSize is that of the words on so many claims.
func wordsSize(claims int) int {
	return (claims + frontapi.WordSlots - 1) / frontapi.WordSlots * frontapi.WordSize
}

// words returns one word for each frontapi.WordSlots of the claims, or nil if it would name none. results are those of sign.
func (is *issuer) words(claims []claim, results []signResult) (words []byte) {
	if !givesWords(is.Election) {
		return nil
	}
	now := time.Now()
	slots := slices.Repeat([]uint32{noSlot}, wordsSize(len(claims))/frontapi.WordSize*frontapi.WordSlots)
	for i, c := range claims {
		if results[i].err == nil && is.follower.crowds.has(c.Class, now) {
			slots[i] = uint32(c.Slot)
		}
	}
	if slices.Min(slots) == noSlot {
		return nil
	}
	for some := range slices.Chunk(slots, frontapi.WordSlots) {
		named, _ := binary.Append(nil, binary.BigEndian, some) // Any slice of numbers can be written.
		signature := ed25519.Sign(is.Key.Signing(), slices.Concat([]byte("hustings/v7/crowd\x00"), is.Election.ID[:], named))
		words = append(append(words, named...), signature...)
	}
	return words
}
