// Package lag tells the voters how far the slowest replica of each region trails the log,
// and how little CPU the busiest one has to spare.
//
// A replica's log time is the Time of the block that it applied last, plus the time since.
// It trails the leader's elapsed time by the replica's delay. A report carries the earliest
// log time of a subtree, and each receiver continues it with its own monotonic clock, so
// no wall clock is compared with another.
//
// A report also carries the last mark that the whole subtree has applied. Marks are blocks at a fixed distance in
// bytes, and each is reported at once, so the leader learns within a round trip how much log is still on its way.
//
// The replicas of a region form a tree of pairs, in the order of their names' hashes. Each
// reports to both replicas of the parent pair, and the first pair reports to every voter.
// The tree is independent of the overlay that carries the log. Recipients acknowledge the reports.
// A replica without an acknowledgement also has its report relayed to the leader, along the
// links over which gossip confirms its staleness.
//
// A Core holds the logic and performs no I/O. A Runner adds the timer and the transport.
//
// Invariants:
//   - Reports travel only toward lower hashes, so differing member lists cause no cycle.
//   - Only the leader records a relayed report, which takes at most maxRelayHops.
//   - A replica sends at most one report to each recipient in each minMarkInterval.
//   - A replica that is cut off, returning, in maintenance or applies nothing is in no report.
//     Nor is one that cannot carry the guaranteed rate. None of them forwards its children's reports.
//     If it is short of CPU, its last prefetch position stays in the reports for departedLifetime.
package lag
