package audit_test

import (
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

type (
	sliceFaults = electiontest.SliceFaults
	spoils      = map[int]electiontest.Spoil
)

// sliced decrypts by slices, and then by the full decryptions of the given mixers.
func sliced(faults sliceFaults, full ...int) func(*poll) files {
	return func(p *poll) files {
		last := mixAll(p)
		p.DecryptBySlices(last, faults)
		p.Decrypt(last, full...)
		p.PostResult(last)
		return p.Files()
	}
}

func spoilProof(mixer int, spoil func(*election.SliceProof)) sliceFaults {
	return sliceFaults{Proof: map[int]func(*election.SliceProof){mixer: spoil}}
}

var (
	wrongShare   = sliceFaults{Shares: spoils{1: duplicateRow(group.ElementSize)}}
	wrongSlice   = sliceFaults{Slice: spoils{0: func(rows []byte) { copy(rows, rows[group.ElementSize:]) }}}
	invalidSlice = sliceFaults{Slice: spoils{0: func(rows []byte) { rows[31] |= 0x80 }}}
	wrongSum     = spoilProof(2, func(p *election.SliceProof) { copy(p.Sum, p.Lot[:group.ElementSize]) })
	wrongLot     = spoilProof(0, func(p *election.SliceProof) { copy(p.Lot, p.Sum[:group.ElementSize]) })
)

var slicedRecords = []recordCase{
	{name: "the slices hold", build: sliced(sliceFaults{})},
	{name: "the slices hold beside some full decryptions", build: sliced(sliceFaults{}, 1)},
	{name: "the slices hold beside every full decryption", build: sliced(sliceFaults{}, 0, 1, 2)},
	{name: "wrong shares are named by their digest", rejected: []string{"mixer:2 A31"}, build: sliced(wrongShare, 0, 1, 2)},
	{name: "a wrong slice is named", rejected: []string{"mixer:1 A32"}, build: sliced(wrongSlice, 0, 1, 2)},
	{name: "a slice with an invalid element is named", rejected: []string{"mixer:1 D7"}, build: sliced(invalidSlice, 0, 1, 2)},
	{name: "a wrong share of the weighted sum is named", rejected: []string{"mixer:3 A30"}, build: sliced(wrongSum, 0, 1, 2)},
	{name: "a wrong part of the lot in a slice proof is named", rejected: []string{"mixer:1 A11"}, build: sliced(wrongLot, 0, 1, 2)},
	{name: "a digest of another list is named", rejected: []string{"mixer:2 A10"}, build: func(p *poll) files {
		p.Post(&election.SharesDigest{MixerBox: election.MixerBox{Mixer: 1}, List: p.FirstList().Index})
		return honest(p)
	}},
}

const everyMixer = "mixer:1, mixer:2, mixer:3"

var brokenSlices = []recordCase{
	{name: "D8: a result rests on wrong shares", check: "A13", party: everyMixer, build: sliced(wrongShare)},
	{name: "D8: a result rests on a wrong slice", check: "A13", party: everyMixer, build: sliced(wrongSlice)},
	{name: "a result rests on an invalid slice", check: "A13", party: everyMixer, rejected: []string{"mixer:1 D7"}, build: sliced(invalidSlice)},
	{name: "a result rests on a wrong slice proof", check: "A13", party: everyMixer, rejected: []string{"mixer:3 A30"}, build: sliced(wrongSum)},
	{name: "a result rests on a wrong lot", check: "A13", party: everyMixer, rejected: []string{"mixer:1 A11"}, build: sliced(wrongLot)},
	{name: "a slice proof is missing", check: "A13", party: everyMixer, build: editSliced(func(_ *poll, log [][]byte) [][]byte {
		return append(log[:len(log)-2], log[len(log)-1])
	})},
	{name: "a slice comes before a digest", check: "A6", party: "board", build: editSliced(func(_ *poll, log [][]byte) [][]byte {
		at := lastOf(log, election.KindSharesDigest)
		log[at], log[at+1] = log[at+1], log[at]
		return log
	})},
	{name: "a slice proof comes before a slice", check: "A6", party: "board", build: editSliced(func(_ *poll, log [][]byte) [][]byte {
		at := lastOf(log, election.KindSlice)
		log[at], log[at+1] = log[at+1], log[at]
		return log
	})},
	{name: "a slice has a row too many", check: "A6", party: "board", build: editSliced(func(p *poll, log [][]byte) [][]byte {
		at := lastOf(log, election.KindSlice)
		slice := must(p.Parse(log[at])).(*election.Slice)
		slice.Plaintexts = p.Write(group.ElementSize, make([]byte, group.ElementSize))
		log[at] = p.Sign(slice)
		return log
	})},
	{name: "a mixer logs a second slice", check: "A6", party: "board", build: editSliced(func(_ *poll, log [][]byte) [][]byte {
		at := lastOf(log, election.KindSlice)
		log[at+1] = log[at]
		return log
	})},
}

func editSliced(edit func(p *poll, log [][]byte) [][]byte) func(*poll) files {
	return func(p *poll) files {
		sliced(sliceFaults{})(p)
		return p.FilesOf(edit(p, append([][]byte(nil), p.Entries...)))
	}
}

// wideRecords need a ballot of two elements. They spoil only the second, which no check of the first can notice.
var wideRecords = []recordCase{
	{name: "the slices hold", build: sliced(sliceFaults{})},
	{name: "D8: a second element is wrong in a slice", check: "A13", party: everyMixer, build: sliced(sliceFaults{Slice: spoils{0: copyLastElement(1)}})},
	{name: "a second element is wrong in a shuffle", check: "A12", party: "mixer:1", rejected: []string{"mixer:1 S15"}, build: func(p *poll) files {
		p.PostShuffle(p.NewShuffle(0, 0, p.FirstList(), copyLastElement(2)))
		return p.Files()
	}},
	{name: "a second share is wrong in a decryption", rejected: []string{"mixer:2 D5"}, build: func(p *poll) files {
		last := mixAll(p)
		p.Post(p.NewDecryption(1, last, copyLastElement(1)))
		return conclude(p, last)
	}},
}

// copyLastElement puts a list's last element in the given place too.
func copyLastElement(place int) electiontest.Spoil {
	return func(rows []byte) { copy(rows[place*group.ElementSize:], rows[len(rows)-group.ElementSize:]) }
}

func TestWideVectors(t *testing.T) {
	checkVectors(t, "v2/wide.json", func() vectors {
		base := openPoll(t, electiontest.Config{Version: 2, Suite: election.Production, Contests: []count.Contest{
			{ID: "board", Rule: count.ScottishSTV, Seats: 2, Candidates: 60},
			{ID: "audit", Rule: count.Approval, Seats: 2, Candidates: 3},
			{ID: "merger", Rule: count.Motion},
		}}, len(markings))
		base.Close()
		return makeVectors(t, base, sliced(sliceFaults{}), wideRecords)
	})
}

func TestSlicesHoldOrTheCheatIsNamed(t *testing.T) { runCases(t, slicedRecords) }

func TestAResultNeedsSlicesThatHold(t *testing.T) { runCases(t, brokenSlices) }
