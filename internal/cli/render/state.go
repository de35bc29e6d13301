package render

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
	"github.com/hulvane/epilog/internal/base/fsutil"
)

// The suffixes of the hidden files beside an output file.
const (
	// stateSuffix names the file that holds a fileState.
	stateSuffix = ".state"
	// reloadSuffix names the file that holds a reloadRecord.
	reloadSuffix = ".reloaded"
	// registrationSuffix names the file that holds the endpoint at which the output is registered.
	registrationSuffix = ".registered"
	// entriesSuffix names the file that starts with an entriesHeader.
	entriesSuffix = ".entries"
	// constraintsSuffix names the file that holds mapConstraints.
	constraintsSuffix = ".haproxy"
	// sentSuffix names the file that holds a sentRecord.
	sentSuffix = ".sent"
)

// fileState records what an output file was last rendered from. It is written
// before the file, so its Index is never below the file's.
type fileState struct {
	// Prefix is a byte slice because it need not be UTF-8.
	Prefix []byte `json:"prefix_base64"`
	Index  uint64 `json:"index"`
	// ClusterID is optional in version 1 of the state.
	ClusterID string `json:"cluster_id,omitempty"`
	// Site is optional too. It lets a start during an outage of the first endpoint load that site's state elsewhere.
	Site string `json:"site,omitempty"`
	// FileIdentity is the result of formatFileIdentity for the file. It is optional too.
	FileIdentity string `json:"fingerprint,omitempty"`
	// Fingerprint is the one in the file's content, if any.
	Fingerprint fingerprint `json:"content_fingerprint,omitzero"`
}

// formatFileIdentity returns text that changes when a file is written or replaced.
func formatFileIdentity(status fs.FileInfo) string {
	return fmt.Sprintf("%d-%d-%d", status.Sys().(*syscall.Stat_t).Ino, status.Size(), status.ModTime().UnixNano())
}

// isOverwritten reports whether a program other than render has changed or deleted the file since its
// last installation, or a render has since replaced it with an index below minIndex. It is safe to call during
// install, and does not wait for it.
func (f *File) isOverwritten(minIndex uint64) bool {
	path, err := resolveLinks(f.Path)
	if err != nil {
		return true
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return true
	}
	defer unlockDirectory(directory)
	if errors.Is(syscall.Flock(int(directory.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return false // The state may already describe a file that is not yet renamed.
	}
	return !f.isRenderedSince(path, minIndex)
}

// isRenderedSince reports whether the file at path is a rendering of minIndex or later. The caller holds the
// directory's lock.
func (f *File) isRenderedSince(path string, minIndex uint64) bool {
	state, err := readFileState(path)
	f.trackRecordedIndex(state)
	return err == nil && state.describesFile(path) && state.Index >= minIndex
}

// trackRecordedIndex returns the index of state, or the last one seen if state is the zero value.
func (f *File) trackRecordedIndex(state fileState) uint64 {
	if state.Index == 0 {
		return f.lastRecordedIndex.Load()
	}
	f.lastRecordedIndex.Store(state.Index)
	return state.Index
}

// describesFile reports whether the file at path is the one that s was recorded for.
func (s fileState) describesFile(path string) bool {
	status, err := os.Stat(path)
	return err == nil && s.Index != 0 && (s.FileIdentity == "" || s.FileIdentity == formatFileIdentity(status))
}

// isFromOtherCluster is false if either ID is unknown.
func (s fileState) isFromOtherCluster(clusterID string) bool {
	return s.ClusterID != "" && clusterID != "" && s.ClusterID != clusterID
}

func buildSiblingPath(path, suffix string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+suffix)
}

// readFileState returns the state of the output file at path, or the zero value if
// none is recorded.
func readFileState(path string) (state fileState, err error) {
	err = fsutil.ReadJSON(buildSiblingPath(path, stateSuffix), &state)
	if _, isUnreadable := errors.AsType[*fs.PathError](err); err != nil && !isUnreadable {
		return fileState{}, fmt.Errorf("%w; delete it to continue", err)
	} else if errors.Is(err, fs.ErrNotExist) {
		return fileState{}, nil
	}
	return state, err
}

// writeFileState records state beside the output file at path, which has outputStatus.
func writeFileState(path string, state fileState, outputStatus fs.FileInfo) error {
	content, err := json.Marshal(state)
	if err != nil {
		return err
	}
	file, err := createPrivateSibling(path, stateSuffix, outputStatus)
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	// The key of a fingerprint matches in the proxy, so it is as private as the file's other keys.
	if state.Fingerprint.Key == "" {
		if err := file.Chmod(0o644); err != nil {
			return err
		}
	}
	if _, err := file.Write(content); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// createPrivateSibling starts a hidden file that only the owner of the output file at path can read. outputStatus is
// that of the output, or nil if it does not exist.
func createPrivateSibling(path, suffix string, outputStatus fs.FileInfo) (*renameio.PendingFile, error) {
	file, err := renameio.NewPendingFile(buildSiblingPath(path, suffix),
		renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(newFileMode))
	if err == nil && outputStatus != nil {
		// After a run as root, the output's owner must still be able to render. Only root can change the owner.
		_ = file.Chown(int(outputStatus.Sys().(*syscall.Stat_t).Uid), -1)
	}
	return file, err
}
