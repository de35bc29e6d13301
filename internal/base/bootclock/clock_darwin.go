package bootclock

import "golang.org/x/sys/unix"

const bootClockID, awakeClockID = unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_UPTIME_RAW

// On macOS, Go's clock is never slewed.
const unslewedClockID = awakeClockID
