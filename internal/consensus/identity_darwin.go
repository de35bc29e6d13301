package consensus

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func readFileIdentity(file *os.File) (fileIdentity, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return fileIdentity{}, fmt.Errorf("stat %s: %w", file.Name(), err)
	}
	return fileIdentity{inode: status.Ino, birthTime: uint64(status.Btim.Nano())}, nil
}
