package bootclock

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const bootClockID, awakeClockID, unslewedClockID = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC, unix.CLOCK_MONOTONIC_RAW

// ReadBootID returns an ID of the boot clock, or "" if it is unknown. It differs for each boot of each host, and for
// each offset of a time namespace, which shifts that clock but keeps the kernel's ID.
func ReadBootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel without time namespaces lacks it.
	return buildBootID(string(id), string(offsets))
}

func buildBootID(kernelID, offsets string) string {
	if kernelID == "" || !strings.ContainsAny(offsets, "123456789") {
		return kernelID
	}
	return kernelID + offsets
}
