// Package revocation decides which voters' keys may sign blocks and staleness proofs.
//
// A signature shows that the authority has endorsed its key, but not whose key it is. So the leader logs each voter's
// key in system.VoterKeys, and marks those that are revoked. A Verifier refuses a key only for blocks beyond its
// state, so the earlier log stays valid.
//
// The log need not name a key yet: the leader's certificate may have been renewed just now, or the node may be behind.
// The Verifier then fetches that key's certificate from its peers, and accepts the key only if it would accept a
// session with that certificate. That refuses a voter whose addition a restore has lost, although no record names it.
//
// An honest leader can still have a refused key, as after a restore from an older backup. So a Verifier asks the
// voters for each block that it refuses. If their log has that block, it accepts the key for that block's term.
package revocation
