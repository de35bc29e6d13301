package powerloss

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// CrashProcess returns a new Disk with what a killed process leaves of the snapshot: every change is visible,
// and the unsynced ones are still unsynced. So a later power loss can undo what the next process has read.
func (s *Snapshot) CrashProcess(t testing.TB) *Disk {
	t.Helper()
	disk, unlinkedDirectory := NewDisk(t), t.TempDir()
	copies, paths := map[*inode]*inode{s.root: disk.root}, map[*inode]string{}
	var copyInode func(original *inode, path string)
	copyEntries := func(original *inode, path string) {
		for name, child := range s.states[original].current.entries {
			copyInode(child, filepath.Join(path, name))
		}
	}
	copyInode = func(original *inode, path string) {
		var err error
		switch {
		case copies[original] != nil:
			if !original.mode.IsDir() {
				testutil.RequireNoError(t, os.Link(paths[original], path))
			}
			return
		case original.mode.IsDir():
			err = os.Mkdir(path, original.mode.Perm())
		default:
			err = writeFile(path, original.mode, s.states[original].current)
		}
		testutil.RequireNoError(t, err)
		copies[original], err = disk.inodes.openInode(path)
		testutil.RequireNoError(t, err)
		paths[original] = path
		copyEntries(original, path)
	}
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	copyEntries(s.root, disk.Root)
	for original := range s.states {
		if copies[original] == nil {
			copyInode(original, filepath.Join(unlinkedDirectory, fmt.Sprint(len(copies))))
		}
	}
	for original, copied := range copies {
		copied.durable = s.states[original].durable
		copied.durable.entries = map[string]*inode{}
		for name, child := range s.states[original].durable.entries {
			copied.durable.entries[name] = copies[child]
		}
	}
	return disk
}
