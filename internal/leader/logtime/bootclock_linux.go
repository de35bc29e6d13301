package logtime

import "os"

// readBootID returns "" if the ID is unknown.
func readBootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
