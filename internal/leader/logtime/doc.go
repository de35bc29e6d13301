// Package logtime gives a leader the two clocks of kv.Instant.
//
// A Clock continues both from the log's last block at the rate of real time. An
// AgeTracker proves how much of the gap since that block has passed. Bounds, from a poll of the
// voters, then move wall time alone. An expiry cannot be undone, so each errs toward the past.
//
// A "host time" is a result of ReadHostTime.
package logtime
