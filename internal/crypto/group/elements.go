package group

// Join returns the encodings of elements, one after another.
func Join(elements []Element) []byte {
	joined := make([]byte, 0, len(elements)*ElementSize)
	for i := range elements {
		joined = append(joined, elements[i][:]...)
	}
	return joined
}

// Elements encodes each of points.
func Elements(g Group, points Points) []Element {
	encoded := make([]byte, points.Len()*ElementSize)
	g.Encode(encoded, points)
	elements := make([]Element, points.Len())
	for i := range elements {
		elements[i] = Element(encoded[i*ElementSize:])
	}
	return elements
}
