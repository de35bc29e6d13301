package capacity

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestIdleTimeIncludesNiceAndIOWaitOfAllowedCores(t *testing.T) {
	// The columns are user, nice, system, idle, iowait, irq, softirq and steal.
	const statistics = `cpu  9 9 9 9 9 9 9 9 0 0
cpu0 7 7 7 7 7 7 7 7 0 0
cpu1 1000 1 2000 20 300 3000 4000 5000 0 0
intr 1 2 3 4 5 6
`
	var allowed unix.CPUSet
	allowed.Set(1)
	if actual, expected := sumIdleTime(statistics, &allowed), 3210*time.Millisecond; actual != expected {
		t.Errorf("sumIdleTime = %v, expected %v", actual, expected)
	}
}
