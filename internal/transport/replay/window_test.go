package replay

import (
	"math/rand/v2"
	"testing"
)

func TestWindowMatchesSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var window Window
	added, largest := map[uint64]bool{}, uint64(0)
	for step := range 100_000 {
		number := uint64(max(0, int64(largest)+5-random.Int64N(Size+50)))
		if step%5000 == 0 {
			number += random.Uint64N(3 * Size)
		}
		expected := !added[number] && number+Size > largest
		if actual := window.Add(number); actual != expected || expected && !window.Contains(number) {
			t.Fatalf("Add(%d) after %d = %t, expected %t", number, largest, actual, expected)
		}
		added[number], largest = true, max(largest, number)
	}
}
