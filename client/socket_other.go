//go:build !linux

package client

import "net"

func countDeliveredSegments(net.Conn) int64 { return 0 }
