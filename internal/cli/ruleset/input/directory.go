package input

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	// maxDirectoryDepth stops a cycle of symbolic links.
	maxDirectoryDepth = 32
	// kubernetesDataLink is the symbolic link to the current version of a mounted ConfigMap.
	kubernetesDataLink = "..data"
)

var (
	ignoredFilePattern = regexp.MustCompile(
		`(?i)^(\.|~\$|thumbs\.db$|desktop\.ini$)|(~|\.bak|\.orig|\.swp)$|` +
			`^readme(\.txt|\.html|(\..*)?\.(md|markdown|rst|adoc))?$`)

	errInputChanged = errors.New("changed while it was read, so the input may mix two versions; run the command again")
)

// listing is the files at a path, with the identity of each when it was listed.
type listing struct {
	paths    []string
	statuses []fs.FileInfo
	// skippedPaths are the ignored files that could have been meant as input.
	skippedPaths []string
}

// addPath follows symbolic links, as a mounted Kubernetes ConfigMap requires.
func (l *listing) addPath(path string, depth int) error {
	status, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !status.IsDir() {
		l.paths, l.statuses = append(l.paths, path), append(l.statuses, status)
		return nil
	}
	if depth == maxDirectoryDepth {
		return fmt.Errorf("directory %s is nested more than %d levels deep", path, maxDirectoryDepth)
	}
	children, err := os.ReadDir(path)
	if err == nil {
		err = checkKubernetesLinks(path, children)
	}
	for i := 0; i < len(children) && err == nil; i++ {
		if name := children[i].Name(); !ignoredFilePattern.MatchString(name) {
			err = l.addPath(filepath.Join(path, name), depth+1)
		} else if !strings.HasPrefix(name, ".git") && !strings.HasPrefix(name, "..") {
			l.skippedPaths = append(l.skippedPaths, filepath.Join(path, name))
		}
	}
	return err
}

// checkKubernetesLinks refuses a mounted ConfigMap whose update is incomplete. The kubelet first points
// kubernetesDataLink at the new version, and only then creates a link for each file that the version adds.
func checkKubernetesLinks(directory string, children []fs.DirEntry) error {
	hasChild := func(name string) bool {
		_, found := slices.BinarySearchFunc(children, name, func(child fs.DirEntry, name string) int {
			return strings.Compare(child.Name(), name)
		})
		return found
	}
	if !hasChild(kubernetesDataLink) {
		return nil
	}
	versionFiles, err := os.ReadDir(filepath.Join(directory, kubernetesDataLink))
	for _, file := range versionFiles {
		if !hasChild(file.Name()) {
			return fmt.Errorf("%s has no link to %s/%s yet, so it is being updated; run the command again",
				directory, kubernetesDataLink, file.Name())
		}
	}
	return err
}

// checkUnchanged lists root again, after its files were read, and refuses any difference.
//
// Files are opened one after another, and a directory can be replaced in between: Kubernetes and git-sync
// swap a symbolic link, and git and rsync replace file after file. If each path names the same unmodified
// file before the first read and after the last, then all that was read existed at one moment.
func (l *listing) checkUnchanged(root string) error {
	if len(l.paths) == 1 && l.paths[0] == root {
		// One open file stays whole when it is replaced or removed. Only a write to it is a change.
		if status, err := os.Stat(root); err == nil && os.SameFile(l.statuses[0], status) &&
			isModified(l.statuses[0], status) {
			return &Error{Path: root, Err: errInputChanged}
		}
		return nil
	}
	var current listing
	if err := current.addPath(root, 0); err != nil || !slices.Equal(current.paths, l.paths) {
		return &Error{Path: root, Err: errInputChanged}
	}
	for i, status := range current.statuses {
		if !os.SameFile(l.statuses[i], status) || isModified(l.statuses[i], status) {
			return &Error{Path: l.paths[i], Err: errInputChanged}
		}
	}
	return nil
}

// isModified is false for a pipe, whose modification time changes as it is filled.
func isModified(before, after fs.FileInfo) bool {
	return before.Mode().IsRegular() && (before.Size() != after.Size() || !before.ModTime().Equal(after.ModTime()))
}
