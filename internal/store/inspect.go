package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/hulvane/epilog/internal/base/fsutil"
)

// ErrTemporaryDirectory reports that Inspect had no space for its copy.
var ErrTemporaryDirectory = errors.New("cannot copy the store to a temporary directory; set TMPDIR to another one")

// Inspect calls read with the state of the stopped store in directory, and changes no
// file there. Open would migrate, truncate and remove files, so it runs on a temporary copy.
func Inspect(directory string, read func(*View) error) error {
	copyDirectory, err := os.MkdirTemp("", "epilog-store-")
	if err != nil {
		return fmt.Errorf("%w: %w", ErrTemporaryDirectory, err)
	}
	defer os.RemoveAll(copyDirectory)
	var opened *Store
	if err = copyStore(directory, copyDirectory); err == nil {
		opened, err = Open(Options{Directory: copyDirectory})
	}
	if IsDiskFull(err) {
		return fmt.Errorf("%w: %w", ErrTemporaryDirectory, err)
	} else if err != nil {
		return fmt.Errorf("read a copy of %s: %w", directory, err)
	}
	defer opened.Close()
	if err := opened.CheckApplyPanic(); err != nil { // The view would silently lack the later writes.
		return fmt.Errorf("read a copy of %s: %w", directory, err)
	}
	view := opened.Acquire()
	defer view.Release()
	return read(view)
}

// copyStore copies the files of source, except that it links to the chunks, which
// are most of the data and are never written in place.
func copyStore(source, target string) error {
	source, err := filepath.Abs(source)
	if err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		sourcePath, targetPath := filepath.Join(source, path), filepath.Join(target, path)
		switch {
		case err != nil:
			return err
		case isRetainedDirectory(path, entry) || path == fsutil.RecoveryDirectoryName && entry.IsDir():
			return fs.SkipDir
		case entry.IsDir():
			return os.MkdirAll(targetPath, 0o700)
		case filepath.Base(filepath.Dir(path)) == chunksName:
			return os.Symlink(sourcePath, targetPath)
		default:
			return copyFile(sourcePath, targetPath)
		}
	})
}

func copyFile(sourcePath, targetPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
