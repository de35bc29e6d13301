// Package secure turns a TLS 1.3 handshake into keys for datagrams, and defines the outer packet
// format. It performs no I/O.
//
// A Session never reuses a nonce, and accepts each packet at most once. Package transport drives a
// Handshake with the packets that it receives, and sends those that it returns.
package secure
