// Package replay records which recent packet numbers have arrived. Sessions use
// it to reject replays, and the reliable layer sends it as an acknowledgement.
package replay

// Size is how many packet numbers a Window covers: 50 ms of reordering at
// 200 Mbit/s.
const Size = 1024

// Window is the set of received numbers in (Largest-Size, Largest].
type Window struct {
	Largest uint64
	// Bits is a ring: number n is bit n modulo Size.
	Bits [Size / 64]uint64
}

// Add records number. It returns false for a duplicate or a number that is too
// old to tell.
func (w *Window) Add(number uint64) bool {
	if number > w.Largest {
		for offset := range min(number-w.Largest, Size) {
			expired := number - offset
			w.Bits[expired%Size/64] &^= 1 << (expired % 64)
		}
		w.Largest = number
	} else if w.Largest-number >= Size || w.Contains(number) {
		return false
	}
	w.Bits[number%Size/64] |= 1 << (number % 64)
	return true
}

// Contains reports whether number is inside the window and was added.
func (w *Window) Contains(number uint64) bool {
	return number <= w.Largest && w.Largest-number < Size && w.Bits[number%Size/64]>>(number%64)&1 == 1
}
