// Package roster knows which nodes exist, where they are, and which may connect.
//
// A Registry follows the site, voter and revocation records of the local store,
// and resolves their host names. Its readers take no lock and never wait for the
// name service. Registry.Run drives it, and Registry.Changed tells the node when
// to hand new peers to gossip, catch-up and membership.
//
// Registry.ChooseBinding decides which address the node binds and advertises. A
// ConnectivityMonitor explains in the log why peers are unreachable, and a
// CloneDetector finds two processes that use one certificate. A Locator finds the voters
// that were restarted with a new address, and the Registry then directs Raft, writes and gossip there.
//
// Invariants: a failed lookup keeps the previous address, a slow lookup delays no
// revocation, and a damaged store keeps the last roster, so that the node still
// finds the peers that repair it.
package roster
