package congestion

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

func selectAlgorithm(descriptor uintptr, name string) (isSelected bool) {
	return unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil
}

func readState(descriptor uintptr) socketState {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Min_rtt == math.MaxUint32 {
		return socketState{}
	}
	return socketState{
		minRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
		roundTrip:    time.Duration(info.Rtt) * time.Microsecond,
		unsentSize:   int(info.Notsent_bytes), retransmissionCount: int(info.Total_retrans),
		acknowledgedSize: info.Bytes_acked, deliveredCount: info.Delivered, packetSize: info.Snd_mss,
	}
}
