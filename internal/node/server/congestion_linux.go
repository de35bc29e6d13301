package server

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// selectBBR leaves the default in place if the kernel lacks BBR, or net.ipv4.tcp_allowed_congestion_control does.
func selectBBR(descriptor uintptr) {
	_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// measureMinRoundTrip returns 0 if the kernel does not say.
func measureMinRoundTrip(descriptor uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Min_rtt == math.MaxUint32 {
		return 0
	}
	return time.Duration(info.Min_rtt) * time.Microsecond
}
