// Package apitypes defines the bodies and headers of the HTTP API, and encodes them. The server
// and the Go client share it, so the two cannot disagree about a format. It performs no network
// I/O.
//
// Keys are Go strings that may hold any bytes. In JSON, a key or value that is not UTF-8 moves
// to the member with the suffix "_base64". The Append and Stream functions encode a page one
// item at a time, so that a server need not hold all of it.
package apitypes
