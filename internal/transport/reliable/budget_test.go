package reliable

import "testing"

func TestWaitingTransferDelaysNoMuchSmallerOne(t *testing.T) {
	budget := NewBudget(512 << 20)
	for _, size := range []int{180 << 20, 16<<20 + 5000, 100_000} {
		if !budget.reserveMemory(size).isGranted.Load() {
			t.Fatalf("a transfer of %d bytes waits behind larger ones", size)
		}
		for budget.reserveMemory(size).isGranted.Load() {
			continue
		}
	}
}
