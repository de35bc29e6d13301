// Package gossip spreads committed blocks from the voters to every replica, and
// bounds each node's staleness. docs/design/gossip.md describes the protocol.
//
// A block is erasure-coded, and its shards are dealt into stripes. In each group of
// replicas, one relay for each stripe receives it from a voter and forwards it
// without decoding. Anti-entropy pulls what is still missing.
//
// Core is the state machine. Its caller passes in the time, datagrams and ticks, and
// after each call collects the effects: TakeDatagrams, NextDelivery and NextDeadline.
// Runner is the production caller. The parts of a Core share one environment:
//
//   - topology orders the candidates for each stripe, from the membership list alone;
//   - leafMode takes a slow replica out of the mesh of relays, and chooses its two feeders;
//   - upstream chooses a parent for each stripe, and downstream serves the children;
//   - prober exchanges summaries, subscriptions and confirmations;
//   - gapTable assembles shards, repairer pulls them, and jumper skips what no peer holds;
//   - window holds the verified blocks, and stalenessTracker bounds the store's age;
//   - prover accepts a replica's confirmation only with a voter's signature.
//
// Invariants:
//   - Only a block with a voter's signature enters the window. Shards are relayed unverified.
//   - Deliveries ascend, and are contiguous except after a jump.
//   - Reported staleness is never less than the actual one.
//   - No choice of parents affects safety, and every table that a peer can fill is bounded.
package gossip
