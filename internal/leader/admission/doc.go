// Package admission decides how much log the leader may produce, and for whom.
//
// A write is admitted if it is within the guaranteed rate, or if the window has room. The window bounds the
// log that the slowest replica has yet to confirm. Staging and expiry wait for the same window instead of
// being refused. The fixed limits of the voters' settings apply to all of them.
//
// Log is measured by its cost: the time that it takes a replica at the rated load, which is a tenth below
// the guaranteed rate. So every rule scales with that setting.
//
// The sequencer drives a Limiter from its loop: it performs no I/O and has no timer.
//
// Invariants:
//   - A load within the guaranteed rate is never refused because of a report. A flood gets that rate as
//     compressed log while a replica lags.
//   - Log beyond that rate is sealed only while less than maxWindow is unconfirmed. A replica with the capacity
//     that the guaranteed rate needs applies that much within the freshness promise, however suddenly it slows down.
//   - No report can stop a staging, or expiry.
//
// docs/design/admission.md explains the rules, and journal/admission-slow-hosts.md has their measurements.
package admission
