package store

import "github.com/hulvane/epilog/internal/model/system"

// ReadGuaranteedRate returns the rate in the current state of s, or the default if that cannot be read.
func ReadGuaranteedRate(s *Store) system.GuaranteedRate {
	view := s.Acquire()
	defer view.Release()
	rate := system.DefaultGuaranteedRate
	_ = view.CatchFault(func() { rate = system.ReadGuaranteedRate(view) }) // The damage has an alarm of its own.
	return rate
}
