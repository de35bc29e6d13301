package capacity

import (
	"math"
	"os"
	"path"
	"strconv"
	"strings"
)

// readQuota returns the cores that the control groups of this process allow it, or +Inf; see cgroups(7).
func readQuota(root string) float64 {
	cores := math.Inf(1)
	membership, _ := os.ReadFile(path.Join(root, "proc/self/cgroup")) // Other systems have no quota.
	for line := range strings.Lines(string(membership)) {
		_, entry, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(entry, ":")
		mountPoint, names := "sys/fs/cgroup", []string{"cpu.max"}
		if strings.Contains(","+controllers+",", ",cpu,") {
			mountPoint, names = "sys/fs/cgroup/cpu", []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if controllers != "" {
			continue
		}
		for isLast := false; !isLast; group, isLast = path.Dir(group), group == path.Dir(group) {
			cores = min(cores, readGroupQuota(path.Join(root, mountPoint, group), names))
		}
	}
	return cores
}

// readGroupQuota takes the files that hold a quota and its period. The quota is "max" or -1 if there is none.
func readGroupQuota(directory string, names []string) float64 {
	var numbers []float64
	for _, name := range names {
		content, _ := os.ReadFile(path.Join(directory, name)) // A container sees only its own group.
		for field := range strings.FieldsSeq(string(content)) {
			number, _ := strconv.ParseUint(field, 10, 64)
			numbers = append(numbers, float64(number))
		}
	}
	if len(numbers) != 2 || numbers[0] == 0 || numbers[1] == 0 {
		return math.Inf(1)
	}
	return numbers[0] / numbers[1]
}
