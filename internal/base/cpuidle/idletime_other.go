//go:build !linux

package cpuidle

import "time"

// ReadIdleTime returns zero, which means that the cores' idle time is unknown.
func ReadIdleTime() time.Duration { return 0 }
