// Package auth holds the cluster's certificate authority, and the credentials with which a node
// authenticates its peers and signs or verifies blocks.
//
// A certificate states a name and a role. Only a voter's key is endorsed for signing, so a replica
// can pass a block on but cannot forge one. The node calls Credentials.Reload periodically; it
// adopts replaced files only once they are consistent.
package auth
