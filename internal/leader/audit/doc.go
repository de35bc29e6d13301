// Package audit keeps a record of administrative commits, publications of rule sets,
// bypasses of guards and changes of overlays, beyond the log.
//
// The sequencer calls DescribeCommit while it evaluates a request, and BuildOps when it
// sequences the result. Entries are derived from the operations, so no protocol or
// command can omit one. Any node reads them with List.
//
// Invariants:
//   - An entry is a system record in the transaction that it describes. So it exists
//     exactly if that committed, and it is part of every checkpoint and backup.
//   - An entry holds no secret, no hash of a secret and no value of a user key.
//   - Each class of entries takes at most MaxClassSize, and drops its own
//     oldest entries. Only an administrator displaces an administrator's change of a token, a site or a policy.
package audit
