// Package peer describes the nodes of a cluster to each other, and resolves their addresses.
//
// A name and a role are trustworthy only when they come from the transport's handshake. A region, a
// failure domain and an address are hints.
package peer
