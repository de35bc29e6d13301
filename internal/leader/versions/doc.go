// Package versions keeps earlier states of marked prefixes, however old, as
// replicated system records. The leader calls AppendOps for each transaction on
// such a prefix, and any node reads a state back with ScanAt.
//
// A version is a transaction that changed the prefix. It is an applied version if
// it also puts the prefix's mark, as apply and rollback do, or if it deletes the
// whole prefix. Any other version is an edit.
// Expiry creates no version, because a rollback never revives an expired key.
// The last RetainedCount versions are kept, and also the last RetainedCount
// applied ones, so no number of edits displaces an applied version.
//
// Each item that a version overwrites or deletes is stored once, in an undo record:
//
//   - If an edit replaces an item that existed at the preceding applied version,
//     the record belongs to that applied version and is deleted with it. So does the
//     record of a lifted block, until Version.RemovedDeadline. There is at most one
//     such record for each key and applied version.
//   - Any other record belongs to the version that replaced the item.
//
// Invariant: an item was live from its own ModIndex until the ModIndex of its undo
// record, or the index in its entry if BuildRewriteOp has put the record again.
// The state at an index is therefore the current and the stored items
// whose interval contains that index, in whichever records they are.
package versions
