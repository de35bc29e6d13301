// Package pacing decides how much log the leader may produce, from the spare CPU and the lag
// that the fleet reports.
//
// A Controller estimates the capacity of the slowest replica that is keeping up. While no
// replica has a queue, the estimate is what the fleet has been seen to apply, plus what the least
// spare CPU allows. While one has a queue, the estimate is the rate at which it applies. As the
// queue grows, staging slows first, and the limit past which writes are refused falls later.
//
// Rates are in multiples of the rated load, and ComputeCost converts a block to that unit.
// The sequencer drives a Controller from its loop: it performs no I/O and has no timer.
//
// Invariants:
//   - The write limit is BaseWriteLimit while no replica reports, and lower only with a queue.
//   - Without a queue, the staging limit is below the write limit.
//   - The estimate is at most maxHeadroom above a rate that the fleet has applied.
//
// journal/admission-feedback.md has the measurements behind the constants.
package pacing
