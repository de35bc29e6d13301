// Package pacing decides how much log the leader may produce, from the lag that the fleet reports.
//
// A Controller estimates the capacity of the slowest replica that is keeping up. While that
// replica has no queue, the estimate stays a margin above what it has been seen to apply.
// While it has one, the estimate is the rate at which it applies. As the queue grows, staging
// slows first, and the limit past which writes are refused falls later.
//
// Rates are in multiples of the rated load, and ComputeCost converts a block to that unit.
// The sequencer drives a Controller from its loop: it performs no I/O and has no timer.
//
// Invariants:
//   - The write limit is never below FloorRate, and equals it while no replica reports.
//   - The staging limit is below the write limit, so staging alone gets no write refused.
//   - The estimate exceeds initialCapacity only after the fleet has applied nearly that much.
//
// journal/admission-feedback.md has the measurements behind the constants.
package pacing
