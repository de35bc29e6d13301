package render

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// errFileIsNewer reports that another process has rendered a later index.
var errFileIsNewer = errors.New("the file is newer")

// errRuleOmitted reports that the file is installed and reloaded without a key that cannot match.
var errRuleOmitted = errors.New("lacks a rule")

// File is an output file and the shell commands that validate and activate it.
type File struct {
	// Path may be a symbolic link, whose target is then replaced.
	Path string
	// Mode, unless it is 0, overrides the permissions of the existing file, and
	// newFileMode if there is none.
	Mode fs.FileMode
	// CheckCommand and ReloadCommand are optional.
	CheckCommand, ReloadCommand string
	// CommandTimeout bounds each command, so that one that hangs cannot stop updates.
	CommandTimeout time.Duration

	// reloaded is the version of the file that last needed no further reload, or nil.
	reloaded fs.FileInfo
}

// installResult describes an installation, also one that failed at the reload.
type installResult struct {
	isChanged bool
	warnings  []string
}

// install formats snapshot, checks the result, renames it over the file and
// reloads. If the file already has that content and its reload succeeded, it only
// records the index. It fails with errFileIsNewer if a later index is recorded,
// unless that is supersededIndex.
func (f *File) install(
	ctx context.Context, format Formatter, snapshot *Snapshot, supersededIndex uint64,
) (result installResult, err error) {
	path, err := resolveLinks(f.Path)
	if err != nil {
		return result, err
	}
	candidate, err := writeCandidate(path, format, snapshot)
	if err != nil {
		return result, err
	}
	defer candidate.close()
	result.warnings = candidate.warnings
	if err := f.prepareCandidate(ctx, candidate); err != nil {
		return result, fmt.Errorf("%s is unchanged: %w", f.Path, err)
	}
	if err := f.commitCandidate(candidate, snapshot, supersededIndex); errors.Is(err, errFileIsNewer) {
		// The other process may have no reload command.
		return result, cmp.Or(f.reloadIfPending(ctx, path), err)
	} else if err != nil {
		return result, err
	}
	result.isChanged = candidate.isChanged
	if err := f.reloadIfPending(ctx, path); err != nil || candidate.omission == nil {
		return result, err
	}
	return result, stepError{
		apitypes.RenderFormat, fmt.Errorf("%s is installed, but %w: %w", f.Path, errRuleOmitted, candidate.omission),
	}
}

// prepareCandidate sets the metadata of the file that will be in use, and checks
// the content if it is new.
func (f *File) prepareCandidate(ctx context.Context, candidate *candidate) error {
	if !candidate.isChanged {
		return f.applyMode(candidate.existing)
	}
	if candidate.existing != nil {
		if err := copyMetadata(candidate.File, candidate.existing); err != nil {
			return err
		}
	}
	if err := f.applyMode(candidate.File); err != nil {
		return err
	}
	if err := runCommand(ctx, f.CheckCommand, candidate.Name(), f.CommandTimeout); err != nil {
		return stepError{apitypes.RenderCheck, fmt.Errorf("the check command failed: %w", err)}
	}
	return candidate.Sync()
}

func (f *File) applyMode(file *os.File) error {
	if f.Mode == 0 {
		return nil
	}
	return file.Chmod(f.Mode)
}

// lockDirectory orders the caller with other processes that render the file at path.
func lockDirectory(path string) (*os.File, error) {
	directory, err := os.Open(filepath.Dir(path))
	if err == nil {
		// Some network file systems cannot lock a directory. One process needs no lock.
		_ = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX)
	}
	return directory, err
}

func unlockDirectory(directory *os.File) {
	_ = syscall.Flock(int(directory.Fd()), syscall.LOCK_UN)
	directory.Close()
}

// commitCandidate records the index of snapshot and renames candidate.
func (f *File) commitCandidate(candidate *candidate, snapshot *Snapshot, supersededIndex uint64) error {
	directory, err := lockDirectory(candidate.path)
	if err != nil {
		return err
	}
	defer unlockDirectory(directory)
	state, err := readFileState(candidate.path)
	if err != nil {
		return err
	}
	if candidate.existing != nil && state.Index > snapshot.Index && state.Index != supersededIndex {
		return fmt.Errorf("%s is at index %d, above index %d: %w", f.Path, state.Index, snapshot.Index, errFileIsNewer)
	}
	if !candidate.isChanged && !candidate.isExistingInstalled() {
		return fmt.Errorf("another process has replaced %s meanwhile", f.Path)
	}
	state = fileState{[]byte(snapshot.Prefix), snapshot.Index, snapshot.clusterID}
	if err := writeFileState(candidate.path, state); err != nil {
		return err
	}
	if !candidate.isChanged {
		return nil
	}
	// Also without a ReloadCommand, because a later run may have one.
	markerPath := buildSiblingPath(candidate.path, reloadMarkerSuffix)
	err = renameio.WriteFile(markerPath, []byte(rand.Text()), 0o644, renameio.WithTempDir(directory.Name()))
	if err != nil {
		return err
	}
	if err := candidate.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return directory.Sync()
}

// reloadIfPending runs the reload command if the file at resolvedPath awaits it, or if another process
// has replaced the file since the last call. The reload of that process may have been for another program.
func (f *File) reloadIfPending(ctx context.Context, resolvedPath string) error {
	if f.ReloadCommand == "" {
		return nil
	}
	current, err := os.Stat(resolvedPath)
	if err != nil {
		return err
	}
	// The time tells two versions apart that got the same inode.
	isReplaced := f.reloaded != nil &&
		(!os.SameFile(f.reloaded, current) || !f.reloaded.ModTime().Equal(current.ModTime()))
	var marker []byte
	err = useReloadMarker(resolvedPath, func(_ string, content []byte) error {
		marker = content
		return nil
	})
	if err != nil {
		return err
	} else if marker == nil && !isReplaced {
		f.reloaded = current
		return nil
	}
	if err := runCommand(ctx, f.ReloadCommand, f.Path, f.CommandTimeout); err != nil {
		return stepError{
			apitypes.RenderReload, fmt.Errorf("%s is current, but the reload command failed: %w", f.Path, err),
		}
	}
	f.reloaded = current
	return useReloadMarker(resolvedPath, func(markerPath string, content []byte) error {
		if !bytes.Equal(content, marker) {
			return nil // Another process has replaced the file during the reload.
		}
		return os.Remove(markerPath)
	})
}

// useReloadMarker calls use under the directory's lock, if the file at resolvedPath awaits a reload.
func useReloadMarker(resolvedPath string, use func(markerPath string, content []byte) error) error {
	directory, err := lockDirectory(resolvedPath)
	if err != nil {
		return err
	}
	defer unlockDirectory(directory)
	markerPath := buildSiblingPath(resolvedPath, reloadMarkerSuffix)
	content, err := os.ReadFile(markerPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return use(markerPath, content)
}

// readState returns the recorded state of the file, and whether it has content. A
// file that is missing has no state.
func (f *File) readState() (state fileState, hasContent bool, err error) {
	path, err := resolveLinks(f.Path)
	if err != nil {
		return fileState{}, false, err
	}
	status, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fileState{}, false, nil
	} else if err != nil {
		return fileState{}, false, err
	}
	state, err = readFileState(path)
	return state, status.Size() > 0, err
}
