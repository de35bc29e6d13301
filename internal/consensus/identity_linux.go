package consensus

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readFileIdentity leaves birthTime 0 if the kernel or file system has none.
func readFileIdentity(file *os.File) (fileIdentity, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return fileIdentity{}, fmt.Errorf("stat %s: %w", file.Name(), err)
	}
	identity := fileIdentity{inode: status.Ino}
	var extended unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &extended)
	if err != nil && !isStatxUnavailable(err) {
		return fileIdentity{}, fmt.Errorf("statx %s: %w", file.Name(), err)
	}
	if err == nil && extended.Mask&unix.STATX_BTIME != 0 {
		identity.birthTime = uint64(time.Unix(extended.Btime.Sec, int64(extended.Btime.Nsec)).UnixNano())
	}
	return identity, nil
}

// isStatxUnavailable reports whether err comes from a kernel without statx, or from a seccomp filter that denies it.
func isStatxUnavailable(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, os.ErrPermission) || errors.Is(err, unix.EINVAL)
}
