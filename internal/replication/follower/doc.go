// Package follower feeds a node that is not on the roster from the HTTP listener of another node, its upstream.
// See docs/design/followers.md.
//
// On the follower, a Runner polls the upstreams and keeps one Session open to the one that its Core selects.
// A Receiver turns the frames of that Session into blocks and snapshots. On the upstream, a Source reads
// those frames from the store. For a scoped follower, it passes the state and each block through a filter.
//
// Invariants:
//   - An upstream keeps no state for a follower beyond one open response. Each request names the follower's
//     position, so any upstream can continue where another has stopped, and none ever waits for a follower.
//   - A bound on staleness is dated from when the follower asked for it, on the follower's clock. It counts
//     only once the follower's own log contains the position that it describes.
package follower
