package recent

import "testing"

func TestKeepsTheLatestAndForgetsTheRest(t *testing.T) {
	const size = 4
	m := Map[int, bool]{Size: size}
	for put := range 5 * size {
		m.Put(put, true)
		for key := range put + 1 {
			if age, kept := put-key, m.Get(key); age < size && !kept || age >= 2*size && kept {
				t.Fatalf("after %d later values, kept is %v", age, kept)
			}
		}
	}
}
