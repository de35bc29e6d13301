//go:build !linux

package server

import "net"

// Without Linux's /proc, pressure refuses new work and ends stalled transfers, but closes no other connection.

func readAnonymousSize() int64 { return 0 }

func listClientSockets([]net.Addr) []clientSocket { return nil }

func shutDownClientSocket(int, []net.Addr) {}
