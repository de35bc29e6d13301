package logtime

import "golang.org/x/sys/unix"

const bootClockID = unix.CLOCK_MONOTONIC_RAW

// readBootID returns "" if the ID is unknown.
func readBootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
