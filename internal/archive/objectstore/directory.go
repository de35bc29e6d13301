package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
)

const (
	// temporaryDirectory holds the files of the Puts in progress.
	temporaryDirectory = "incomplete"
	// A temporary file that has had no write for abandonedFileAge belongs to a process that has crashed.
	abandonedFileAge = time.Hour
)

// directoryStore has a file for each object.
type directoryStore struct{ root string }

func (d directoryStore) getPath(name string) string {
	return filepath.Join(d.root, filepath.FromSlash(name))
}

func (d directoryStore) Prepare(context.Context) error { return d.prepareOnVolume(systemMountTables) }

// prepareOnVolume begins no archive below the mount point of an absent volume. It continues one that exists there.
func (d directoryStore) prepareOnVolume(tables mountTables) error {
	if _, err := os.Stat(d.getPath(temporaryDirectory)); err != nil {
		if err := tables.checkMounted(d.root); err != nil {
			return err
		}
	}
	return fsutil.CreateDirectory(d.getPath(temporaryDirectory))
}

// Put fails without the temporaryDirectory of Prepare. That vanishes with the volume, and a Put that created it
// again would write below the mount point, where the returning volume hides the object.
func (d directoryStore) Put(_ context.Context, name string, content io.Reader, size int64) error {
	path := d.getPath(name)
	d.removeAbandonedFiles()
	file, err := os.CreateTemp(d.getPath(temporaryDirectory), "")
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has vanished; mount its volume again, or restart the archiver if it was deleted: %w",
			d.getPath(temporaryDirectory), err)
	} else if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if _, err := io.CopyN(file, content, size); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if _, err := os.Stat(file.Name()); err != nil { // The volume has been unmounted during the write.
		return err
	}
	if err := fsutil.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return fsutil.SyncDirectory(filepath.Dir(path))
}

// removeAbandonedFiles ignores failures, which only waste space.
func (d directoryStore) removeAbandonedFiles() {
	entries, _ := os.ReadDir(d.getPath(temporaryDirectory))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedFileAge {
			_ = os.Remove(filepath.Join(d.getPath(temporaryDirectory), entry.Name()))
		}
	}
}

func (d directoryStore) Open(_ context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	file, err := os.Open(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("open %s: %w", d.getPath(name), ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, size), file}, nil
}

// List visits each directory in the order of its entries' names. That is the order of the whole names as long
// as no subdirectory's name starts that of a sibling.
func (d directoryStore) List(_ context.Context, directory, startAfter string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		err := fs.WalkDir(os.DirFS(d.root), directory, func(name string, entry fs.DirEntry, err error) error {
			switch {
			case errors.Is(err, fs.ErrNotExist):
				return nil
			case err != nil:
				return err
			case entry.IsDir() && name+"/\xff" < startAfter:
				return fs.SkipDir
			case !entry.IsDir() && name > startAfter && !yield(name, nil):
				return fs.SkipAll
			}
			return nil
		})
		if err != nil {
			yield("", fmt.Errorf("list %s: %w", d.root, err))
		}
	}
}

func (d directoryStore) Delete(_ context.Context, names []string) error {
	for _, name := range names {
		if err := os.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if filepath.Dir(name) != "." {
			_ = os.Remove(filepath.Dir(d.getPath(name))) // It fails unless the directory is empty.
		}
	}
	return nil
}
