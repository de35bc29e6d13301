package client

import (
	"crypto/tls"
	"net"

	"golang.org/x/sys/unix"
)

// countDeliveredSegments returns the TCP data segments that have arrived at either end of connection, or 0 if
// that is unknown. Probes of a full receive window do not count, so a stopped process makes no progress.
func countDeliveredSegments(connection net.Conn) (segmentCount int64) {
	switch connection := connection.(type) {
	case *tls.Conn:
		return countDeliveredSegments(connection.NetConn())
	case *net.TCPConn:
		socket, err := connection.SyscallConn()
		if err != nil {
			return 0
		}
		_ = socket.Control(func(descriptor uintptr) { // It fails only if the connection is closed.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				segmentCount = int64(info.Delivered) + int64(info.Data_segs_in)
			}
		})
	}
	return segmentCount
}
