package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/peer"
)

// ClusterFileName is the file of a data directory that names its cluster. It holds
// the cluster's ID on two lines, which tells another cluster from a damaged file.
const ClusterFileName = "cluster-id"

// ErrInUse reports files that another process has locked.
var ErrInUse = errors.New("in use by a running node; stop it first")

// LockDataDirectory creates directory if needed, and keeps every other node and
// restore out of it until the result is closed.
func LockDataDirectory(directory string) (io.Closer, error) {
	if err := fsutil.CreateDirectory(directory); err != nil {
		return nil, err
	}
	return lockPath(directory, os.O_RDONLY, "data directory "+directory)
}

func lockPath(path string, openFlags int, description string) (io.Closer, error) {
	lock := flock.New(path, flock.SetFlag(openFlags), flock.SetPermissions(0o644))
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", description, err)
	} else if !isLocked {
		return nil, fmt.Errorf("%s is %w", description, ErrInUse)
	}
	return lock, nil
}

// claimDataDirectory must precede every other access: recovery truncates and
// removes files that a running node has mapped.
func (n *Node) claimDataDirectory() error {
	if n.config.Role == peer.Voter && containsPath(n.config.DataDirectory, n.config.WitnessPath) {
		return fmt.Errorf("witness file %s is inside data directory %s, so it could not detect a rollback; use a "+
			"separate data directory", n.config.WitnessPath, n.config.DataDirectory)
	}
	lock, err := LockDataDirectory(n.config.DataDirectory)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, lock.Close)
	if n.config.Role == peer.Voter {
		if lock, err = LockWitness(n.config); err != nil {
			return err
		}
		n.closers = append(n.closers, lock.Close)
	}
	return checkCluster(n.config.DataDirectory, n.credentials.ClusterID())
}

func containsPath(directory, path string) bool {
	directory, directoryErr := filepath.Abs(directory)
	path, pathErr := filepath.Abs(path)
	relative, err := filepath.Rel(directory, path)
	return errors.Join(directoryErr, pathErr, err) == nil && filepath.IsLocal(relative)
}

// checkCluster refuses the data of another cluster, and otherwise records clusterID.
// A longer log of another cluster would pass for one that is ahead of the peers,
// and be served as current.
func checkCluster(directory, clusterID string) error {
	switch recorded, err := readClusterID(directory); {
	case err != nil:
		return err
	case recorded == "":
		path := filepath.Join(directory, ClusterFileName)
		return fsutil.WriteFileAtomic(path, []byte(strings.Repeat(clusterID+"\n", 2)), 0o600)
	case recorded != clusterID:
		return fmt.Errorf("data directory %s belongs to cluster %s, but the bundle to cluster %s; use another "+
			"directory or empty it", directory, recorded, clusterID)
	}
	return nil
}

// readClusterID returns "" if ClusterFileName is missing or corrupt.
func readClusterID(directory string) (string, error) {
	content, err := fsutil.ReadOptionalFile(filepath.Join(directory, ClusterFileName))
	if recorded := strings.Fields(string(content)); len(recorded) == 2 && recorded[0] == recorded[1] {
		return recorded[0], err
	}
	return "", err
}
