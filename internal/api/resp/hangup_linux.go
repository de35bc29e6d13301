package resp

import "golang.org/x/sys/unix"

// pollHangup reports whether the peer has closed its sending side, even if input is unread.
func pollHangup(descriptor int) bool {
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	return readyCount > 0
}
