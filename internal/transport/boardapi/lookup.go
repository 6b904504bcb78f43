package boardapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/remote"
)

// Ballot returns the receipt for the ballot under a credential. It fails as Get does.
func (c *Client) Ballot(ctx context.Context, credential group.Element) (*record.Receipt, error) {
	return Get(ctx, c, fmt.Sprintf("/ballot/%x", credential[:]), record.MaxReceiptSize, func(text []byte) (*record.Receipt, error) {
		return c.receiptOf(c.KeptReceipt, text, func(entry election.Entry) bool {
			ballot, ok := entry.(*election.Ballot)
			return ok && ballot.Credential == credential
		})
	})
}

// Entry returns the receipt for the entry at an index. It fails as Get does.
func (c *Client) Entry(ctx context.Context, index int64) (*record.Receipt, error) {
	return Get(ctx, c, fmt.Sprint("/entry/", index), record.MaxReceiptSize, func(text []byte) (*record.Receipt, error) {
		receipt, err := c.Receipt(text)
		if err == nil && receipt.Index != index {
			return nil, errOtherEntry
		}
		return receipt, err
	})
}

// Claim returns the receipt for a slot's claim. It fails as Get does.
func (c *Client) Claim(ctx context.Context, slot int) (*record.Receipt, error) {
	return Get(ctx, c, fmt.Sprint("/slot/", slot), MaxSlotSize, func(data []byte) (*record.Receipt, error) {
		var status SlotStatus
		if err := json.Unmarshal(data, &status); err != nil {
			return nil, err
		}
		if status.Receipt == "" {
			return nil, remote.Problemf(remote.NotFound, "the node has no claim for this slot")
		}
		return c.receiptOf(c.Receipt, []byte(status.Receipt), func(entry election.Entry) bool {
			claim, ok := entry.(*election.Claim)
			return ok && claim.Slot == slot
		})
	})
}

// MaxSlotSize is above the size of any SlotStatus.
const MaxSlotSize = 2 * record.MaxReceiptSize

var errOtherEntry = errors.New("the node's receipt is for another entry")

func (c *Client) receiptOf(read func([]byte) (*record.Receipt, error), text []byte, wanted func(election.Entry) bool) (*record.Receipt, error) {
	receipt, err := read(text)
	if err != nil {
		return nil, err
	}
	entry, err := c.e.Parse(receipt.Entry)
	if err != nil {
		return nil, err
	}
	if !wanted(entry) {
		return nil, errOtherEntry
	}
	return receipt, nil
}
