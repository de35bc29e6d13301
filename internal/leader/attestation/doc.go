// Package attestation decides when the leader certifies a checkpoint. A node installs
// a snapshot only if the log holds a certificate with its manifest hash.
//
// A certificate needs a majority of the voting members to report the same position
// and manifest hash, so a voter whose state is wrong cannot spread it, even as leader.
// Within one leadership, the certified positions increase.
//
// Leadership events drive an Attester. It is idle on a follower. On the leader it
// polls the other voters only while the leader's newest checkpoint has no certificate.
package attestation
