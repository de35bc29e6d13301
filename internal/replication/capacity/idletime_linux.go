package capacity

import (
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ReadIdleTime returns the total idle time of the cores that this process may use,
// or zero if that is unknown. Time in processes of lowered priority counts as idle, and so
// does iowait, in which a core is idle while some thread waits for the disk.
func ReadIdleTime() time.Duration {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	content, _ := os.ReadFile("/proc/stat")
	return sumIdleTime(string(content), &allowed)
}

func sumIdleTime(statistics string, allowed *unix.CPUSet) (total time.Duration) {
	const tick = 10 * time.Millisecond // USER_HZ
	_, coreLines, _ := strings.Cut(statistics, "\n")
	for line := range strings.Lines(coreLines) {
		const niceField, idleField, ioWaitField = 2, 4, 5
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		// fmt.Sscanf would take a fifth of the CPU time of an idle node with 32 cores.
		fields := strings.Fields(line[len("cpu"):])
		if len(fields) <= ioWaitField {
			break
		} else if core, err := strconv.Atoi(fields[0]); err != nil || !allowed.IsSet(core) {
			continue
		}
		for _, index := range [...]int{niceField, idleField, ioWaitField} {
			tickCount, _ := strconv.ParseInt(fields[index], 10, 64) // The kernel writes decimal numbers.
			total += time.Duration(tickCount) * tick
		}
	}
	return total
}
