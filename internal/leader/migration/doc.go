// Package migration converts a state of format 1 or 2 to format 3. It is the only code that knows how those
// formats implied the facts that format 3 stores: who owns an expiring key, by how much its expiry is delayed,
// and which version precedes another.
//
// Replicas take no decisions, so the leader converts the state through the log, in bounded transactions
// that take no index. The same path serves a rolling upgrade, an upgrade with a stop and the restore of an
// old backup: a leader whose state lacks a finished system.Migration continues where that record says.
//
// Nothing else ever sees an unconverted key. Facts.Wrap returns a view in which each item and undo record
// is as the migration will leave it, and the leader evaluates every request against that view. So most of the
// migration only writes out what readers already see, and cannot conflict with a request. A write that gets
// to a key first wins, because a planned change is dropped unless the key still has the ModIndex that was read.
//
// The view does not cover the first two phases, which record the pruned temporary values, convert the version
// records and save what the view needs of each mark. They write little. Until they end, a request that would
// read or change those records waits.
package migration
