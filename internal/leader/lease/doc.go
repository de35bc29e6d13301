// Package lease decides what leases do to the leader's state. It performs no I/O.
//
// The log holds what must outlast a leader: a record for each lease, the lease's ID in each of its items, and an index
// from the lease to its keys. A Table holds what need not, the deadlines. So a renewal is not logged, and a new leader,
// which cannot know of the last one, gives every lease its whole TTL again.
//
// Invariants:
//   - An item with a LeaseID has that lease's record and an index record. The converse does not hold: a put or delete
//     through another protocol changes only the item, and leaves a stale index record. Every reader checks the item.
//   - Every put with a lease writes its index record, even one that exists. A large transaction that has read the
//     index therefore conflicts with it.
//   - Each key of a lease starts with one of its Prefixes, and only a token that may write all of those uses the lease.
package lease
