package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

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
	return (&Config{DataDirectory: directory}).lockDataDirectory()
}

func (c *Config) lockDataDirectory() (*fileLock, error) {
	return c.lockPath(c.DataDirectory, c.DataDirectory, os.O_RDONLY, "data directory "+c.DataDirectory)
}

// fileLock is an exclusive flock, which belongs to all descriptors that are duplicates of file.
type fileLock struct {
	file *os.File
	// isShared says that a duplicate may have to keep the lock for another program of this process.
	isShared atomic.Bool
}

// Close unlocks explicitly if it may, because a child that another goroutine forks holds a duplicate until its exec.
func (l *fileLock) Close() (err error) {
	if !l.isShared.Load() {
		err = unix.Flock(int(l.file.Fd()), unix.LOCK_UN)
	}
	return errors.Join(err, l.file.Close())
}

// lockPath creates directory and locks path. After a handover it takes the previous program's lock instead.
func (c *Config) lockPath(directory, path string, openFlags int, description string) (*fileLock, error) {
	file, err := c.findInheritedLock(path)
	lock := &fileLock{file: file}
	if lock.isShared.Store(file != nil); err == nil && file == nil {
		if err := fsutil.CreateDirectory(directory); err != nil {
			return nil, err
		}
		lock.file, err = os.OpenFile(path, openFlags, 0o644)
	}
	if err == nil {
		if err = unix.Flock(int(lock.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return lock, nil
		}
		lock.file.Close()
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s is %w", description, ErrInUse)
	}
	return nil, fmt.Errorf("lock %s: %w", description, err)
}

// holdLock keeps lock until the node closes, unless err is set.
func (s *localState) holdLock(lock *fileLock, err error) error {
	if err == nil {
		s.locks, s.closers = append(s.locks, lock), append(s.closers, lock.Close)
	}
	return err
}

// claimDataDirectory must precede every other access: recovery truncates and
// removes files that a running node has mapped.
func (n *Node) claimDataDirectory() error {
	if n.config.Role == peer.Voter && containsPath(n.config.DataDirectory, n.config.WitnessPath) {
		return fmt.Errorf("witness file %s is inside data directory %s, so it could not detect a rollback; use a "+
			"separate data directory", n.config.WitnessPath, n.config.DataDirectory)
	}
	if err := n.holdLock(n.config.lockDataDirectory()); err != nil {
		return err
	}
	if n.config.Role == peer.Voter {
		if err := n.holdLock(n.config.lockWitness()); err != nil {
			return err
		}
	}
	return checkCluster(n.config.DataDirectory, n.credentials.ClusterID())
}

// checkWritable returns an error if a start could not change the directories of dataDirectory that exist. A node that
// receives no block does not notice that by itself.
func checkWritable(dataDirectory string) error {
	err := checkDirectoryAccess(dataDirectory)
	for _, name := range []string{StoreDirectoryName, CatchupDirectoryName, RaftDirectoryName} {
		err = cmp.Or(err, filepath.WalkDir(filepath.Join(dataDirectory, name),
			func(path string, entry fs.DirEntry, _ error) error {
				if entry == nil || !entry.IsDir() {
					return nil
				} else if entry.Name() == fsutil.RecoveryDirectoryName {
					return fs.SkipDir
				}
				return checkDirectoryAccess(path)
			}))
	}
	return err
}

// checkDirectoryAccess accepts a missing directory, which a start creates, or the running node has just removed.
func checkDirectoryAccess(path string) error {
	if err := unix.Access(path, unix.R_OK|unix.W_OK|unix.X_OK); err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("directory %s is not writable: %w", path, err)
	}
	return nil
}

func containsPath(directory, path string) bool {
	directory, directoryErr := filepath.Abs(directory)
	path, pathErr := filepath.Abs(path)
	relative, err := filepath.Rel(directory, path)
	return errors.Join(directoryErr, pathErr, err) == nil && filepath.IsLocal(relative)
}

// checkCluster is compareCluster, but also records clusterID.
func checkCluster(directory, clusterID string) error {
	if isRecorded, err := compareCluster(directory, clusterID); err != nil || isRecorded {
		return err
	}
	path := filepath.Join(directory, ClusterFileName)
	return fsutil.WriteFileAtomic(path, []byte(strings.Repeat(clusterID+"\n", 2)), 0o600)
}

// compareCluster refuses the data of another cluster. A longer log of another cluster would pass for one that is
// ahead of the peers, and be served as current.
func compareCluster(directory, clusterID string) (isRecorded bool, err error) {
	recorded, err := readClusterID(directory)
	if err == nil && recorded != "" && recorded != clusterID {
		err = fmt.Errorf("data directory %s belongs to cluster %s, but the bundle to cluster %s; use another "+
			"directory or empty it", directory, recorded, clusterID)
	}
	return recorded != "", err
}

// readClusterID returns "" if ClusterFileName is missing or corrupt.
func readClusterID(directory string) (string, error) {
	content, err := fsutil.ReadOptionalFile(filepath.Join(directory, ClusterFileName))
	if recorded := strings.Fields(string(content)); len(recorded) == 2 && recorded[0] == recorded[1] {
		return recorded[0], err
	}
	return "", err
}
