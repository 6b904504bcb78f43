package importing

// A fit is how one of the book's slots compares with a slot file.
type fit int

const (
	// fits leaves nothing to check.
	fits fit = iota
	// needsRedraw is an unpublished slot that the file lacks, or gives to another id or class.
	needsRedraw
	// usurped is a published slot that the file gives to another id.
	usurped
	// inOtherClass is a published slot to which the file gives another class, which the first registrar can still mend.
	inOtherClass
	// onlyOurs and onlyTheirs are a member whom only this registrar's list has, or only the first registrar's.
	onlyOurs
	onlyTheirs
	// needsNameCheck is a member whom both lists have, and who is still to vote in this slot.
	needsNameCheck
)

// slotFacts is all on which a fit depends.
type slotFacts struct {
	// isPublished is by this registrar, and isPublishedByFirst by the first.
	isPublished, isPublishedByFirst bool
	// isInFile says that the file reaches as far as the slot, and hasSameID and hasSameClass what it has there.
	isInFile, hasSameID, hasSameClass bool
	// isSpent says that no member will vote in the slot. The file need not have the present name there.
	isSpent bool
	// isListed and isSkipped are by this registrar's list.
	isListed, isSkipped bool
	// hasLeft says that the file shows the member as struck. The file of an earlier release shows no leavers.
	hasLeft, showsLeavers bool
}

func (s slotFacts) classify() fit {
	switch {
	case !s.isPublished && (!s.hasSameID || !s.hasSameClass):
		return needsRedraw
	case !s.isInFile:
		return fits
	case !s.hasSameID:
		return usurped
	case !s.hasSameClass && !s.isPublishedByFirst: // Once both have published a slot, its class must not stop every later list.
		return inOtherClass
	case s.isSpent:
		return fits
	case s.isListed && s.hasLeft:
		return onlyOurs
	case s.isListed:
		return needsNameCheck
	case s.showsLeavers && !s.hasLeft && !s.isSkipped:
		return onlyTheirs
	}
	return fits
}
