package election

import "hustings/internal/crypto/blindsig"

// From version 3 on, a claim or ballot gives the root of its point, which spares every
// reader of the log a square root.
func (e *Election) hasRoots() bool { return e.Version >= 3 }

func (c *codec) root(r *blindsig.Root) {
	if c.e.hasRoots() {
		c.fixed(r[:])
	}
}

func (e *Election) rootOf(point [48]byte) (r blindsig.Root) {
	if e.hasRoots() {
		r = e.Blind.RootOf(point)
	}
	return r
}

// given returns the roots of a batch, if the entries really hold them.
func (e *Election) given(roots []blindsig.Root) []blindsig.Root {
	if e.hasRoots() {
		return roots
	}
	return nil
}
