package render

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// errFileIsNewer reports that another process has rendered a later index.
var errFileIsNewer = errors.New("the file is newer")

// errFileIsOverwritten reports content that must not reach the proxy.
var errFileIsOverwritten = errors.New("another program has changed or deleted the file")

// File is an output file and the shell commands that validate and activate it.
type File struct {
	// Path may be a symbolic link, whose target is then replaced.
	Path string
	// Mode, unless it is 0, overrides the permissions of the existing file, and
	// newFileMode if there is none.
	Mode fs.FileMode
	// CheckCommand and ReloadCommand are optional.
	CheckCommand, ReloadCommand string
	// ProbeURL, if set, is where the proxy answers with the fingerprint of the version that it serves. Without it,
	// the exit code of ReloadCommand is the only evidence of a reload.
	ProbeURL string
	// TrustsReload accepts a reload whose outcome render cannot observe, which otherwise is a failure.
	TrustsReload bool
	// CommandTimeout bounds each command and each wait for the proxy, so that one that hangs cannot stop updates.
	CommandTimeout time.Duration
	// IsStrict keeps the last good file while any entry cannot be rendered as it is stored.
	IsStrict bool

	// isWatched is set by Run, whose reports confirm the file. It cannot know what the proxy loaded before its start.
	isWatched bool
	// lastRecordedIndex is the index of the fileState that was last seen. It outlasts the deletion of that state.
	lastRecordedIndex atomic.Uint64
	// loadedVersion is the version of the reloadRecord that last needed no further reload, or nil.
	loadedVersion atomic.Pointer[string]
	// servedFingerprint is the one that the proxy last confirmed, or nil.
	servedFingerprint atomic.Pointer[fingerprint]
	// identityAfterReload keeps a ReloadCommand that only touches the file from causing another reload.
	identityAfterReload string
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
	entries := startEntries(path, snapshot)
	defer entries.close()
	candidate, err := f.writeCandidate(path, format, snapshot)
	if err != nil {
		return result, err
	}
	defer candidate.close()
	result.warnings = candidate.warnings
	incompleteErr := f.describeIncompleteness(candidate, snapshot.withheld)
	if err := f.prepareCandidate(ctx, candidate); err != nil {
		return result, fmt.Errorf("%s is unchanged: %w", f.Path, err)
	}
	if err := f.commitCandidate(candidate, entries, snapshot, supersededIndex); errors.Is(err, errFileIsNewer) {
		// The other process may have no reload command, and its file may lack the same entries.
		return result, cmp.Or(f.activateFile(ctx, path, snapshot.Index), incompleteErr, err)
	} else if err != nil {
		return result, err
	}
	result.isChanged = candidate.isChanged
	return result, cmp.Or(f.activateFile(ctx, path, 0), incompleteErr)
}

// describeIncompleteness returns nil if candidate has every entry as it is stored.
func (f *File) describeIncompleteness(candidate *candidate, withheld *withheldKeys) error {
	switch {
	case withheld != nil && f.IsStrict:
		return stepError{withheld.cause.getStep(), fmt.Errorf("%s keeps its last good state because of --strict: %s",
			f.Path, withheld.cause.Error())}
	case withheld != nil:
		return stepError{withheld.cause.getStep(), fmt.Errorf("%s is installed, but %s, because %w",
			f.Path, withheld.summary, errors.Join(withheld.cause.describeFaults(), candidate.unrenderable))}
	case candidate.unrenderable != nil:
		return stepError{apitypes.RenderFormat, fmt.Errorf("%s is installed, but %w", f.Path, candidate.unrenderable)}
	}
	return nil
}

// activateFile is reloadIfPending for an installation. If that is to be confirmed without a probe, it also looks for
// mounts that the reload has not renewed. A single run confirms nothing, and may precede the restart of a container.
func (f *File) activateFile(ctx context.Context, path string, minIndex uint64) error {
	if err := f.reloadIfPending(ctx, path, minIndex); err != nil || f.ProbeURL != "" || !f.isWatched {
		return err
	}
	return checkBindMounts(path)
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
	if status, err := file.Stat(); err == nil && status.Mode() == f.Mode {
		return nil // Chmod would update the change time, and so cause a reload.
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

// commitCandidate records the index and the entries of snapshot, and renames candidate.
func (f *File) commitCandidate(
	candidate *candidate, entries *pendingEntries, snapshot *Snapshot, supersededIndex uint64,
) error {
	if entries.writer.Wait(); entries.err != nil {
		return entries.err
	}
	directory, err := lockDirectory(candidate.path)
	if err != nil {
		return err
	}
	defer unlockDirectory(directory)
	state, err := readFileState(candidate.path)
	if err != nil {
		return err
	}
	if index := f.trackRecordedIndex(state); index > snapshot.Index && index != supersededIndex {
		cause := errFileIsNewer
		if _, err := os.Stat(candidate.path); err != nil {
			cause = errFileIsOverwritten
		}
		return fmt.Errorf("%s was rendered at index %d, above index %d: %w", f.Path, index, snapshot.Index, cause)
	}
	if !candidate.isChanged && !candidate.isExistingInstalled() {
		return fmt.Errorf("another process has replaced %s meanwhile", f.Path)
	}
	status := candidate.existingStatus
	if candidate.isChanged {
		if status, err = os.Stat(candidate.Name()); err != nil { // The check command may have replaced it.
			return err
		}
	}
	isRepair := !state.describesFile(candidate.path)
	// The proxy may have loaded other content before another program restored this one.
	if candidate.isChanged || isRepair && formatFileIdentity(status) != f.identityAfterReload {
		// Also without a ReloadCommand, because a later run may have one.
		if err := renewReloadRecord(candidate.path, isRepair); err != nil {
			return err
		}
	}
	state = fileState{
		Prefix: []byte(snapshot.Prefix), Index: snapshot.Index, ClusterID: snapshot.clusterID, Site: snapshot.siteName,
		FileIdentity: formatFileIdentity(status), Fingerprint: candidate.fingerprint,
	}
	if err := entries.file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	if err := writeFileState(candidate.path, state, status); err != nil {
		return err
	}
	f.trackRecordedIndex(state)
	if !candidate.isChanged {
		return nil
	}
	if err := candidate.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return directory.Sync()
}

// readState returns the recorded state of the file, also of one that was deleted, and whether it has content.
func (f *File) readState() (state fileState, hasContent bool, err error) {
	path, err := resolveLinks(f.Path)
	if err != nil {
		return fileState{}, false, err
	}
	status, err := os.Stat(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fileState{}, false, err
	}
	hasContent = err == nil && status.Size() > 0
	state, err = readFileState(path)
	state.Index = f.trackRecordedIndex(state)
	return state, hasContent, err
}
