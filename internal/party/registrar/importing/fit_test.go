package importing

import "testing"

func TestEachSlotGetsItsFit(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*slotFacts)
		want   fit
	}{
		"both lists have the member":         {func(*slotFacts) {}, needsNameCheck},
		"another id, before publishing":      {func(s *slotFacts) { s.isPublished, s.hasSameID = false, false }, needsRedraw},
		"another class, before publishing":   {func(s *slotFacts) { s.isPublished, s.hasSameClass = false, false }, needsRedraw},
		"the file ends before the slot":      {func(s *slotFacts) { s.isInFile, s.hasSameID = false, false }, fits},
		"another id, even in a spent slot":   {func(s *slotFacts) { s.hasSameID, s.isSpent = false, true }, usurped},
		"another class, which can be mended": {func(s *slotFacts) { s.hasSameClass = false }, inOtherClass},
		"another class, which both publish":  {func(s *slotFacts) { s.hasSameClass, s.isPublishedByFirst = false, true }, needsNameCheck},
		"a spent slot":                       {func(s *slotFacts) { s.isSpent = true }, fits},
		"only the first has struck them":     {func(s *slotFacts) { s.hasLeft = true }, onlyOurs},
		"only the first lists them":          {func(s *slotFacts) { s.isListed = false }, onlyTheirs},
		"neither lists them":                 {func(s *slotFacts) { s.isListed, s.hasLeft = false, true }, fits},
		"their row is skipped here":          {func(s *slotFacts) { s.isListed, s.isSkipped = false, true }, fits},
		"an older file shows no leavers":     {func(s *slotFacts) { s.isListed, s.showsLeavers = false, false }, fits},
	} {
		s := slotFacts{isPublished: true, isInFile: true, hasSameID: true, hasSameClass: true, isListed: true, showsLeavers: true}
		c.change(&s)
		if got := s.classify(); got != c.want {
			t.Errorf("%s: got fit %d, want %d", name, got, c.want)
		}
	}
}
