package bootclock

import (
	"os"

	"golang.org/x/sys/unix"
)

const bootClockID, awakeClockID, unslewedClockID = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC, unix.CLOCK_MONOTONIC_RAW

// ReadBootID returns an ID that differs for each boot of each host, or "" if it is unknown.
func ReadBootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
