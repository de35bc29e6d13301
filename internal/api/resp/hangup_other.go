//go:build !linux

package resp

// pollHangup needs POLLRDHUP, which only Linux has. Elsewhere an abandoned scan runs to its end.
func pollHangup(int) bool { return false }
