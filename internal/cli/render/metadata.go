package render

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxLinkCount is Linux's limit of symbolic links in one path.
	maxLinkCount = 40
	// maxAttributeSize is Linux's limit of an extended attribute, and of their names.
	maxAttributeSize = 64 << 10
)

// contentAttributes describe the old content, so they are not copied.
var contentAttributes = []string{"security.ima", "security.evm"}

// resolveLinks returns the file that a write to path would reach. Unlike
// filepath.EvalSymlinks, it allows that file to be missing.
func resolveLinks(path string) (string, error) {
	for range maxLinkCount {
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", err
		}
		path = filepath.Join(directory, name)
		target, err := os.Readlink(path)
		switch {
		case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EINVAL):
			return path, nil
		case err != nil:
			return "", err
		case filepath.IsAbs(target):
			path = target
		default:
			// filepath.Join would resolve ".." before the links that precede it.
			path = directory + string(filepath.Separator) + target
		}
	}
	return "", &fs.PathError{Op: "resolve", Path: path, Err: syscall.ELOOP}
}

// copyMetadata gives destination the owner, group, extended attributes and mode of
// source. The attributes include access control lists and SELinux labels.
func copyMetadata(destination, source *os.File) error {
	status, err := source.Stat()
	if err != nil {
		return err
	}
	details := status.Sys().(*syscall.Stat_t)
	if details.Nlink > 1 {
		return fmt.Errorf("%s has %d hard links, and an atomic rename would update only one; use symbolic links",
			source.Name(), details.Nlink)
	}
	if err := destination.Chown(int(details.Uid), int(details.Gid)); err != nil {
		return fmt.Errorf("keep owner %d and group %d of %s: %w; run as that owner, or change the file's owner",
			details.Uid, details.Gid, source.Name(), errors.Unwrap(err))
	}
	if err := copyAttributes(destination, source); err != nil {
		return fmt.Errorf("keep the extended attributes of %s: %w", source.Name(), err)
	}
	return destination.Chmod(status.Mode())
}

// copyAttributes changes only those that differ, because setting even an equal
// security label can need a privilege.
func copyAttributes(destination, source *os.File) error {
	expected, sourceErr := readAttributes(source)
	actual, destinationErr := readAttributes(destination)
	err := errors.Join(sourceErr, destinationErr)
	for name := range actual {
		if _, isExpected := expected[name]; !isExpected && err == nil {
			err = unix.Fremovexattr(int(destination.Fd()), name)
		}
	}
	for name, value := range expected {
		if actualValue, found := actual[name]; err == nil && (!found || !bytes.Equal(actualValue, value)) {
			err = unix.Fsetxattr(int(destination.Fd()), name, value, 0)
		}
	}
	return err
}

func readAttributes(file *os.File) (map[string][]byte, error) {
	buffer := make([]byte, maxAttributeSize)
	size, err := unix.Flistxattr(int(file.Fd()), buffer)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	attributes := map[string][]byte{}
	for name := range strings.SplitSeq(string(buffer[:size]), "\x00") {
		if name == "" || slices.Contains(contentAttributes, name) {
			continue
		}
		size, err := unix.Fgetxattr(int(file.Fd()), name, buffer)
		if err != nil {
			return nil, fmt.Errorf("read attribute %s: %w", name, err)
		}
		attributes[name] = bytes.Clone(buffer[:size])
	}
	return attributes, nil
}
