package fsutil

import (
	"errors"
	"fmt"
	"io"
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
// It also syncs the name of an existing empty directory, which a failed or interrupted call may have left.
func CreateDirectory(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	isEmpty, err := isEmptyDirectory(path)
	if errors.Is(err, os.ErrNotExist) && parent != path {
		if err = CreateDirectory(parent); err == nil {
			err = CreateUnsyncedDirectory(path)
		}
	} else if !isEmpty {
		return err
	}
	if err == nil {
		err = SyncDirectory(parent)
	}
	// An operator's directory, such as a mount point, may be in a parent that this user cannot sync.
	if isEmpty && (errors.Is(err, os.ErrPermission) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EROFS) ||
		errors.Is(err, errors.ErrUnsupported)) {
		return nil
	}
	return err
}

// isEmptyDirectory returns false for a file, and for a directory that this user may not list.
func isEmptyDirectory(path string) (bool, error) {
	if status, err := os.Stat(path); err != nil || !status.IsDir() {
		return false, err
	}
	directory, err := os.Open(path)
	if err == nil {
		defer directory.Close()
		_, err = directory.Readdirnames(1)
	}
	if isEmpty := errors.Is(err, io.EOF); isEmpty || errors.Is(err, os.ErrPermission) {
		return isEmpty, nil
	}
	return false, err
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

// IsIOError reports whether err is a failure of the device, or of the file system's own structures.
func IsIOError(err error) bool {
	return slices.ContainsFunc(ioErrnos, func(errno error) bool { return errors.Is(err, errno) })
}

// IsTransient reports whether the call that returned err may succeed later, with the same files.
func IsTransient(err error) bool { return IsIOError(err) || IsUnavailable(err) }
