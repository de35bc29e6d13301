// Package versions stores the facts about rule sets as replicated system records: their marks, the hidden
// values of their keys, and their earlier states, however old. docs/ownership.md is its specification.
//
// A Version is a transaction that changed a marked prefix. It is an applied version if it also puts the
// prefix's mark, as apply and rollback do, or if it deletes the whole prefix. Any other is an edit. Expiry
// makes an edit only where it reveals a hidden value, because a rollback never revives an expired one.
// The leader calls AppendOps for each such transaction, and any node reads a state back with ScanAt.
//
// Each item that a version overwrites or deletes is stored once, in an undo record. An item was live from
// its own ModIndex until the index of its undo entry. The state at an index is therefore the current and the
// stored items whose interval contains that index, in whichever records they are. Visible and hidden values
// have separate records with the same layout.
//
// Edits and repeats are dropped long before the applied version that precedes them, so they must not hold
// the only copy of one of its items. For example, if an edit deletes a key that version 1 put, and is
// dropped 20 edits later, a rollback to version 1 still needs that key. So the record of such an item is a
// base record: it belongs to that applied version, and is deleted with it. Any other record belongs to the
// version that replaced the item.
package versions
