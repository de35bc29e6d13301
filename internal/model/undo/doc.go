// Package undo is the format of undo records, the system records that hold the items which a version of a
// rule set has overwritten or deleted. Package versions decides which records exist, and what they mean.
//
// A record is a list of entries in key order. Every node already stores the items that a transaction replaces,
// so the log may carry a reference instead: the first and the last key of the record. A reference stands for
// one entry for each user key between the two that its own transaction changes.
//
// No reader sees a reference. The store resolves it from the states just before and just after that transaction,
// which it can read until the next checkpoint, and that checkpoint stores the entries. So applying a block
// reads no stored item, and the result is a function of the log alone.
package undo
