package election

import (
	"crypto/sha256"

	"hustings/internal/crypto/shuffle"
)

// LeastApart is the number of ballots from which a box is mixed by itself. Its list can then be
// stored and decoded during the poll, and its hops overlap with those of other lists.
const LeastApart = 1 << 15

// A Stack is the boxes whose ballots are mixed as one list, with one chain of shuffles and one decryption.
// Its boxes lie end to end in that list, and no row leaves its own.
type Stack struct {
	// Box is the first of them. Its index names the stack in entries, and its width is that of all.
	*Box
	// Parts has an item for each box, in rising order, and Ballots is the sum of their counts.
	Parts   []shuffle.Part
	Ballots int
	// Partition is what the proofs say of the parts. It is nil unless the rules have Stacks.
	Partition *shuffle.Partition
}

// Stack sorts the boxes into stacks, given the ballots in each class. The stacks are in the order of their first boxes.
func (e *Election) Stack(ballotsIn func(class int) int) (stacks []*Stack) {
	byWidth := map[int]*Stack{}
	for _, box := range e.Boxes {
		part := shuffle.Part{Box: box.Index}
		for _, class := range box.Classes {
			part.Count += ballotsIn(class)
		}
		stack, shares := byWidth[box.Width()], e.Rules().Stacks && part.Count < LeastApart
		if stack == nil || !shares {
			stack = &Stack{Box: box}
			stacks = append(stacks, stack)
		}
		if shares {
			byWidth[box.Width()] = stack
		}
		stack.Parts = append(stack.Parts, part)
		stack.Ballots += part.Count
	}
	if e.Rules().Stacks {
		for _, stack := range stacks {
			stack.Partition = shuffle.NewPartition(stack.Parts)
		}
	}
	return stacks
}

// Stacking hashes which boxes lie in which stack, and how many ballots each holds.
func Stacking(stacks []*Stack) Hash {
	var digests []byte
	for _, stack := range stacks {
		digests = append(digests, stack.Partition.Digest()...)
	}
	return sha256.Sum256(digests)
}

// Stacks returns the stacks of a closed poll, and otherwise nil. The caller must not change them.
func (s *State) Stacks() []*Stack {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.stacks
}

// stackBoxes fixes the stacks, once no ballot can follow.
func (s *State) stackBoxes() {
	s.stacks = s.e.Stack(func(class int) int { return s.turnout[class].Ballots })
	s.stackAt, s.outputs = map[int]*Stack{}, map[stackList]bool{}
	for _, stack := range s.stacks {
		s.stackAt[stack.Index] = stack
	}
}

// checkStack refuses an entry of the mix that names a box which begins no stack.
func (s *State) checkStack(entry Entry) *Refusal {
	if box, inOne := BoxOf(entry); inOne && s.stackAt[box] == nil {
		return refuse(Malformed, "box %d is mixed together with an earlier box, and has no entries of its own", box+1)
	}
	return nil
}
