package bootclock

import "golang.org/x/sys/unix"

const bootClockID, awakeClockID = unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_UPTIME_RAW

// On macOS, Go's clock is never slewed.
const unslewedClockID = awakeClockID

// ReadBootID returns an ID that differs for each boot of each host, or "" if it is unknown.
func ReadBootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
