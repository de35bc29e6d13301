package gossip

import "golang.org/x/sys/unix"

const bootClockID, awakeClockID = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC
