// Package logtime tells a new leader the time from which it continues block time, and how much of
// the gap since the log's last block has certainly passed.
//
// Block time never decreases and an expiry cannot be undone, so both results err toward the past.
// A minority of voters whose clocks are ahead cannot advance FetchMajorityTime, which the sequencer
// calls if it has not seen a live log. No minority can move FetchInitialTime either way.
// No wall clock affects an AgeTracker.
package logtime
