package fsutil

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// WriteFileAtomic durably replaces path: after a crash it holds either its old
// content or data.
func WriteFileAtomic(path string, data []byte, mode os.FileMode) error {
	directory := filepath.Dir(path)
	err := renameio.WriteFile(path, data, mode, renameio.WithTempDir(directory), renameio.WithStaticPermissions(mode))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(directory)
}

// SyncDirectory makes the creations, renames and removals in path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory durably creates path and its missing parents, for this user only.
func CreateDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	return errors.Join(CreateUnsyncedDirectory(path), SyncDirectory(parent))
}

// CreateUnsyncedDirectory is CreateDirectory for a directory that a power loss may remove.
func CreateUnsyncedDirectory(path string) error {
	// os.MkdirAll would report a failed stat of an existing directory as EEXIST.
	err := os.Mkdir(path, 0o700)
	if parent := filepath.Dir(strings.TrimRight(path, "/")); errors.Is(err, os.ErrNotExist) && parent != path {
		if err = CreateUnsyncedDirectory(parent); err != nil {
			return err
		}
		err = os.Mkdir(path, 0o700)
	}
	if errors.Is(err, os.ErrExist) {
		if status, err := os.Stat(path); err != nil || status.IsDir() {
			return err
		}
	}
	return err
}

// MeasureFreeSpace returns the bytes that an unprivileged user may still write to the file system of path.
func MeasureFreeSpace(path string) (int64, error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(path, &filesystem); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	return int64(filesystem.Bavail * uint64(filesystem.Bsize)), nil
}

// ReadOptionalFile is os.ReadFile, except that a missing file is empty.
func ReadOptionalFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// IsUnavailable reports whether err is a lack of kernel resources, or a network file system that does not
// respond. Such an error says nothing about the file.
func IsUnavailable(err error) bool {
	errnos := []error{unix.ENFILE, unix.EMFILE, unix.ENOMEM, unix.ESTALE, unix.ETIMEDOUT, unix.ENOTCONN}
	return slices.ContainsFunc(errnos, func(errno error) bool { return errors.Is(err, errno) })
}

// IsTransient reports whether the call that returned err may succeed later, with the same files.
func IsTransient(err error) bool { return errors.Is(err, unix.EIO) || IsUnavailable(err) }
