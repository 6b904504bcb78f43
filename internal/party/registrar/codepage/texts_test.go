package codepage

import (
	"testing"

	"hustings/internal/testkit/jargontest"
)

func TestCodePagesHaveNoJargon(t *testing.T) {
	for _, w := range wordings {
		jargontest.Check(t, w.Tag, w.texts)
	}
}
