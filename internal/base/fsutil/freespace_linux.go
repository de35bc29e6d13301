package fsutil

import (
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// ext4InternalBlockCount is the most that ext4 counts as free, but keeps for its own metadata.
const ext4InternalBlockCount = 4096

// isHostRoot is false for the root of a user namespace, which a file system treats as any other user.
var isHostRoot = sync.OnceValue(func() bool {
	userMap, _ := os.ReadFile("/proc/self/uid_map") // Without it, the smaller figure is the safe one.
	fields := strings.Fields(string(userMap))
	return os.Geteuid() == 0 && len(fields) > 2 && slices.Equal(fields[:2], []string{"0", "0"})
})

// countWritableBlocks includes the share, 5% by default, that ext4 reserves for root.
func countWritableBlocks(filesystem *unix.Statfs_t) uint64 {
	if filesystem.Type == unix.EXT4_SUPER_MAGIC && isHostRoot() {
		return max(filesystem.Bavail, filesystem.Bfree-min(filesystem.Bfree, ext4InternalBlockCount))
	}
	return filesystem.Bavail
}
