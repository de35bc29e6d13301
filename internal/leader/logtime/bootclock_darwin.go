package logtime

import "golang.org/x/sys/unix"

// readBootID returns "" if the ID is unknown.
func readBootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
