package main

// More checks of a history: reads against what was confirmed before them, every refusal against the log, and the order of entries against real time.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// beganInTime reports whether a moment lies before a closing time that had been confirmed by then.
func (t *trial) beganInTime(at float64) bool {
	return slices.ContainsFunc(t.deadlines, func(e event) bool { return e.T <= at && at < e.T0 })
}

func (t *trial) audit() {
	shown := map[string]int{}
	must := func(name string, ok bool, e event) {
		if !t.check(name, ok) {
			if shown[name]++; shown[name] <= 4 {
				fmt.Printf("  BAD %s: %s at %.2f to %.2f s from the deadline, %s %d %.200s %.200q\n", name, e.K, e.T0-t.deadline, e.T-t.deadline, e.Who, e.Status, e.Note, e.Body)
			}
		}
	}
	index := map[string]int{}
	for i, entry := range t.log {
		index[string(entry)] = i
	}
	// seen[n] is the first time at which a client had proof of n entries. firstSent is when an entry first left a client.
	type proof struct {
		at   float64
		size int
	}
	var proofs []proof
	firstSent, confirmed := map[string]float64{}, []event{}
	for e := range t.honestEvents {
		switch e.K {
		case "/ballot", "/claim":
			if old, ok := firstSent[string(e.Entry)]; !ok || e.T0 < old {
				firstSent[string(e.Entry)] = e.T0
			}
			if _, note, _ := strings.Cut(string(e.Body), "\n\n"); e.K == "/ballot" && e.Status == 200 {
				proofs = append(proofs, proof{e.T, t.size(note)})
			}
		case "checkpoint":
			proofs = append(proofs, proof{e.T, t.size(string(e.Body))})
		case "confirmed":
			confirmed = append(confirmed, e)
		}
	}
	slices.SortFunc(proofs, func(a, b proof) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(proofs); i++ {
		proofs[i].size = max(proofs[i].size, proofs[i-1].size)
	}
	known := func(at float64) int {
		i, _ := slices.BinarySearchFunc(proofs, at, func(p proof, at float64) int { return cmp.Compare(p.at, at) })
		if i == 0 {
			return 0
		}
		return proofs[i-1].size
	}
	for entry, at := range firstSent {
		if i, ok := index[entry]; ok {
			must("B9 an entry comes after all that was proved before it was sent", i >= known(at), event{T0: at})
		}
	}
	var pollEntries []int
	for i, entry := range t.log {
		if slices.Contains([]byte{kindLastCall, kindClose, kindWithdraw, kindCorrect}, entry[0]) {
			pollEntries = append(pollEntries, i)
		}
	}
	forged := map[string]bool{}
	codes, wallets, late := map[string]int{}, map[string]int{}, 0
	var waits []float64
	for e := range t.honestEvents {
		var problem struct{ Code string }
		if e.Status >= 400 {
			_ = json.Unmarshal(e.Body, &problem)
		}
		if e.Status != 0 && (strings.HasPrefix(e.K, "look") || e.K[0] == '/') {
			codes[fmt.Sprint(e.K, " ", e.Status, " ", problem.Code)]++
		}
		switch e.K {
		case "sealed":
			forged[string(e.Body)] = e.Who == "forger"
		case "forged-claim":
			forged[string(e.Entry[3:7])] = true
		case "/ballot":
			if e.Status < 400 || e.Status == 409 || problem.Code == "busy" || forged[ciphertext(e.Entry)] {
				continue
			}
			_, logged := index[string(e.Entry)]
			must("D5 a true ballot is refused only as too late, after the close, and is not in the log", problem.Code == "too-late" && !logged && t.first[kindClose] > 0 && e.T > t.seenAt[kindClose]-3, e)
		case "/claim":
			if e.Status < 400 || e.Status == 409 || problem.Code == "busy" || forged[string(e.Entry[3:7])] {
				continue
			}
			_, logged := index[string(e.Entry)]
			// A front holds a claim without a stamp back from the cutoff on, which a postponement or an earlier copy can undo.
			heldBack := problem.Code == "too-late" && len(stampIn(e.Entry)) == 0
			must("D73 a claim that a node refused is never logged", !logged || heldBack, e)
			switch problem.Code {
			case "too-late", "out-of-order":
				must("D9 a claim is refused as late only after the cutoff or the stop", e.T > cmp.Or(t.stop, t.table.announced+allowance-1), e)
				if stamp := stampIn(e.Entry); problem.Code == "too-late" && len(stamp) > 0 && dateOf(stamp) < t.table.leastClosing+allowance {
					must("D10 a claim with a timely stamp is late only after the close", t.first[kindClose] > 0 && e.T > t.seenAt[kindClose]-3, e)
				}
			case "changed":
				must("D73 a claim is refused as changed only if it names too few changes", int(binary.BigEndian.Uint32(e.Entry[changesAt:])) < t.kinds[kindWithdraw]+t.kinds[kindCorrect], e)
			case "not-on-roll", "old-code": // The scenario that changes the roll judges these itself.
			default:
				must("D14 a true claim gets no other refusal", false, e)
			}
		case "look-ballot", "look-entry":
			if e.Status == 200 {
				must("D120 a look-up gives the receipt of that entry", e.N < len(t.log) && bytes.Equal(t.receipt(string(e.Body)), t.log[e.N]), e)
			} else if e.Status != 0 {
				must("D120 a look-up never denies a ballot that has a receipt", problem.Code == "busy", e)
			}
		case "look-slot":
			var slot struct {
				OnRoll  bool `json:"on_roll"`
				Receipt string
			}
			if e.Status == 200 {
				_ = json.Unmarshal(e.Body, &slot)
				claim := t.receipt(slot.Receipt)
				must("D121 an issuer shows the claim of a member who has voted", slot.OnRoll && claim != nil && int(binary.BigEndian.Uint32(claim[3:])) == e.N, e)
			} else if e.Status != 0 {
				must("D121 an issuer's only other answer about a slot is busy", problem.Code == "busy", e)
			}
		case "look-poll":
			var receipts []string
			if e.Status != 200 || json.Unmarshal(e.Body, &receipts) != nil {
				continue
			}
			listed := map[int]bool{}
			for _, receipt := range receipts {
				_, i := entryOf(receipt)
				listed[i] = true
				must("B9 each entry that an issuer lists is proved", t.receipt(receipt) != nil, e)
			}
			must("D20 an issuer lists every change, last call and close that was proved 1 s before", !slices.ContainsFunc(pollEntries, func(i int) bool { return i < known(e.T0-1) && !listed[i] }), e)
			must("D13 an issuer lists each of the officer's entries that was confirmed", len(receipts) > len(slices.DeleteFunc(slices.Clone(confirmed), func(c event) bool { return c.T > e.T0-1 })), e)
		case "wallet":
			wallets[e.Note]++
			if t.beganInTime(e.T0) && t.stop == 0 {
				waits = append(waits, e.T-e.T0)
				must("D10 a device that began by the closing time gets a receipt", e.Note == "ok", e)
			} else {
				late++
			}
			if slot := binary.BigEndian.AppendUint32(nil, uint32(e.N)); t.claims[string(slot)] != nil {
				must("D10 a device whose claim is logged has its ballot logged", t.inLog[string(e.Body)], e)
			}
		}
	}
	slices.Sort(waits)
	if len(waits) > 0 {
		fmt.Printf("devices in time waited: median %.1f s, worst %.1f s\n", waits[len(waits)/2], waits[len(waits)-1])
	}
	fmt.Printf("devices: %v, %d of them late or in a poll that was stopped; answers: %v\n", wallets, late, codes)
}

// honestEvents leaves out what lying issuers and intake nodes answered. That the entry was sent still counts.
func (t *trial) honestEvents(yield func(event) bool) {
	for e := range events(t.dir) {
		if t.dishonest[e.Who] && strings.HasPrefix(e.K, "/") {
			e.Status = 0
		}
		if !yield(e) {
			return
		}
	}
}
