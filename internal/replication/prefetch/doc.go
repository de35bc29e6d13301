// Package prefetch fetches the attachments of a large transaction ahead of the log, and passes them on.
//
// The leader announces attachments in blocks. Each node that applies an announcement requests attachment n from its
// gossip parent for stripe n, which answers as soon as it has the attachment itself. So the attachments follow the
// paths of the log, but at bulk priority and at each receiver's own pace, and no write waits behind them. Once the lag
// reports show that the sites hold an attachment, the leader includes it in a block, which then travels without it.
//
// A Core holds the logic and performs no I/O. A Runner adds the timer and the transport.
//
// Invariants:
//   - An attachment is used only if it has the hash that a signed block states.
//   - Nothing here is durable, or needs to be. A node that cannot complete a block has a gap in its log,
//     which catch-up closes with the complete block.
//   - A node holds at most block.ComputeMaxPendingSize of what no block has included, plus maxRetainedSize.
//   - A node whose log is late requests nothing, unless its next block waits for an attachment.
//
// docs/design/prefetch.md describes the protocol.
package prefetch
