package voter

import (
	"context"
	"time"
)

// EncodePending and DecodePending write and read a wallet's pending file.
func (c *Client) EncodePending(x *Encryption) []byte { return c.encodePending(x) }

func (c *Client) DecodePending(data []byte) (*Encryption, Marks, error) { return c.decodePending(data) }

// SuspendInPause makes the wallet's wait between claim and cast last an hour, in which meanwhile runs.
func (w *Wallet) SuspendInPause(meanwhile func()) {
	w.sleep = func(context.Context, time.Duration) bool {
		meanwhile()
		w.now = func() time.Time { return time.Now().Add(time.Hour) }
		return true
	}
}

// CheckCodeAt makes a check code that names any entry, as a dishonest device can.
func (x *Encryption) CheckCodeAt(index int64) CheckCode {
	return CheckCode{Index: index, seed: *x.seed}
}
