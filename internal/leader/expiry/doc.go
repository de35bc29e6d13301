// Package expiry tells a leader which keys to check for expiry, and when. It performs no I/O.
//
// A ttl ends by elapsed time and an expires_at by wall time. Wall time may step, which changes
// the order between the two kinds, so every collection here is sorted separately for each clock.
package expiry
