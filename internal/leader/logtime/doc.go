// Package logtime chooses the time from which a new leader continues block time,
// when that leader has not seen a live log, as after a restart of every voter.
//
// Block time never decreases and an expiry cannot be undone, so the result errs
// toward the past: a minority of voters whose clocks are ahead cannot advance it.
//
// The package has no goroutine or state of its own. The sequencer calls
// FetchMajorityTime when a term begins, and each voter answers with EncodeTime.
package logtime
