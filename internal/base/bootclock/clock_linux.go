package bootclock

import "golang.org/x/sys/unix"

const bootClockID, awakeClockID, unslewedClockID = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC, unix.CLOCK_MONOTONIC_RAW
