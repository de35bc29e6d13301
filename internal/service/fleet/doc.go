// Package fleet answers questions about every node of a cluster: its status,
// whether it has applied an index, and whether its state equals the others'.
//
// The node that is asked polls the others, and only while someone asks. Concurrent
// requesters share the polls: at most one per site is in flight. A site behind NAT
// cannot be called by most nodes, so Fleet.Run keeps each site in contact with two
// voters, which relay calls to it. A large fleet is polled through them; see gather.go.
//
// Nobody calls a follower. The nodes to which it reports include it in their own reports; see census.
//
// Invariants:
//   - Only a recent report of the site itself makes it current, or counts it as
//     having an index. SWIM's opinion never does.
//   - A node that is cut off blames no other node.
//   - A report has its own wire format, which does not follow the API's JSON.
package fleet
