//go:build !linux

package capacity

import "time"

// ReadIdleTime returns zero, which means that the cores' idle time is unknown.
func ReadIdleTime() time.Duration { return 0 }
