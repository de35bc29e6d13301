package capacity

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ReadIdleTime returns the total idle time of the cores that this process may use,
// or zero if that is unknown. Time in processes of lowered priority counts as idle.
func ReadIdleTime() (total time.Duration) {
	const tick = 10 * time.Millisecond // USER_HZ
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	content, _ := os.ReadFile("/proc/stat")
	_, coreLines, _ := strings.Cut(string(content), "\n")
	for line := range strings.Lines(coreLines) {
		var core, user, nice, system, idle int
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d", &core, &user, &nice, &system, &idle); err != nil {
			break
		}
		if allowed.IsSet(core) {
			total += time.Duration(idle+nice) * tick
		}
	}
	return total
}
