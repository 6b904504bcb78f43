package voter_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"hustings/voter"
)

// A whole vote, from what a member's letters say.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	const board, fingerprint = "https://board.example.org", "FINGERPRINT"

	e, err := voter.FetchElection(ctx, board, fingerprint, false)
	if err != nil {
		log.Fatal(err)
	}
	network, err := voter.FetchNetwork(ctx, board)
	if err != nil {
		log.Fatal(err)
	}
	code, err := e.ParseCode("CODE")
	if err != nil {
		log.Fatal(err)
	}
	config, codes := voter.Config{Election: e, Network: network, Class: code.Class}, []voter.Code{code}

	// From now on the member is in time, even if the poll closes while they choose.
	if err := voter.Arrive(ctx, config, "wallets", codes); err != nil {
		log.Fatal(err)
	}
	client, err := voter.Connect(ctx, config)
	if err != nil {
		log.Fatal(err)
	}
	wallet, err := client.Wallet("wallets", codes)
	if err != nil {
		log.Fatal(err)
	}

	// The third candidate and then the first in one contest, and yes to a motion.
	encryption, err := client.EncryptFor(code.Slot, voter.Marks{{3, 1}, {voter.For}})
	if err != nil {
		log.Fatal(err)
	}
	receipt, err := wallet.Vote(ctx, encryption, 5*time.Second)
	refusal, refused := errors.AsType[*voter.Refusal](err)
	switch {
	case receipt != nil:
		fmt.Println("saved as entry", receipt.Index)
		checkCode, _ := encryption.CheckCode(e, receipt)
		fmt.Println("check it on another device with", checkCode.Spell(e))
	case errors.As(err, new(*voter.TakenError)):
		fmt.Println("these codes were used before")
	case refused && refusal.Reason == voter.TooEarly:
		fmt.Println("the poll has not opened")
	default:
		fmt.Println("no receipt:", err)
	}
}
