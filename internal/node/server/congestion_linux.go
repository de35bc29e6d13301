package server

import "golang.org/x/sys/unix"

// selectBBR leaves the default in place if the kernel lacks BBR, or net.ipv4.tcp_allowed_congestion_control does.
func selectBBR(descriptor uintptr) {
	_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}
