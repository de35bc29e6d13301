// Package restore starts a new history from a backup.
//
// CreatePlan makes every choice once, and Plan.Apply then gives each voter the
// same state from that plan. The plan's hash is the first block hash, so voters
// with different plans never form a cluster.
//
// A restore returns the data to the past, but never the access rights. A token or
// certificate of the backup stays valid only if a later state of the same cluster
// still accepts it, or if the operator vouches for it. Without a later state, the
// plan revokes them all.
package restore
