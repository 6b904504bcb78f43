package portable

// Step is one addition or subtraction among numbered vectors of points.
type Step struct {
	Dst, A, B int
	Subtract  bool
}
