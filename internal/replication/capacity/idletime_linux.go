package capacity

import (
	"fmt"
	"os"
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
		var core, user, nice, system, idle, ioWait int
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &ioWait)
		if err != nil {
			break
		}
		if allowed.IsSet(core) {
			total += time.Duration(idle+ioWait+nice) * tick
		}
	}
	return total
}
