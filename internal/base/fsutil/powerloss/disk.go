package powerloss

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

var (
	// disks maps each open Disk's Root to it. The interception is process-wide.
	disks             sync.Map
	startInterception = sync.OnceValue(func() error { return interceptSyncs(handleSync) })
)

// Disk records what has been synced in one directory tree. It is safe for concurrent use.
type Disk struct {
	// Root is a directory that starts empty and durable.
	Root string

	t     testing.TB
	mutex sync.Mutex
	root  *inode
	// inodes is nil once the test has ended.
	inodes inodeTable
	// recorded is nil unless RecordSyncs is running.
	recorded []*Snapshot
}

// NewDisk returns a Disk that lasts as long as the test. If the system cannot
// intercept syncs, it skips the test or, in CI, fails it.
func NewDisk(t testing.TB) *Disk {
	t.Helper()
	if err := startInterception(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("cannot observe syncs: %v", err)
	}
	testutil.RequireNoError(t, startInterception())
	path, err := filepath.EvalSymlinks(t.TempDir())
	testutil.RequireNoError(t, err)
	d := &Disk{Root: path, t: t, inodes: inodeTable{}}
	d.root, err = d.inodes.openInode(path)
	testutil.RequireNoError(t, err)
	disks.Store(path, d)
	t.Cleanup(func() {
		disks.Delete(path)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.inodes.closeFiles()
		d.inodes = nil
	})
	return d
}

// handleSync reports whether the file at descriptorPath belongs to a Disk.
func handleSync(descriptorPath string) (isHandled bool) {
	path, _ := os.Readlink(descriptorPath) // It fails only if the caller was killed.
	for root, disk := range disks.Range {
		if strings.HasPrefix(path+"/", root.(string)+"/") {
			disk.(*Disk).syncInode(descriptorPath)
			return true
		}
	}
	return false
}

func (d *Disk) syncInode(descriptorPath string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.inodes == nil {
		return
	}
	if d.recorded != nil {
		d.recorded = append(d.recorded, d.buildSnapshot())
	}
	synced, err := d.inodes.openInode(descriptorPath)
	if err == nil {
		synced.durable, err = d.inodes.readVersion(synced)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.t.Errorf("record the sync of %s: %v", descriptorPath, err)
	}
}

// TakeSnapshot returns the disk's current state.
func (d *Disk) TakeSnapshot() *Snapshot {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.buildSnapshot()
}

// CutPower undoes every unsynced change in Root itself, for programs that would refuse
// a copy. Nothing may be using Root. The Disk is inaccurate afterwards.
func (d *Disk) CutPower() {
	d.t.Helper()
	testutil.RequireNoError(d.t, d.TakeSnapshot().revertDirectory(d.Root, d.root))
}

// RecordSyncs calls action, and returns the disk's state just before each sync
// that happened meanwhile. Those are the instants at which most is unsynced.
func (d *Disk) RecordSyncs(action func()) []*Snapshot {
	swapRecorded := func(next []*Snapshot) (previous []*Snapshot) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		previous, d.recorded = d.recorded, next
		return previous
	}
	swapRecorded([]*Snapshot{})
	action()
	return swapRecorded(nil)
}

func (d *Disk) buildSnapshot() *Snapshot {
	snapshot := &Snapshot{root: d.root, states: map[*inode]inodeState{}}
	for pending := []*inode{d.root}; len(pending) > 0; pending = pending[1:] {
		next := pending[0]
		if _, isVisited := snapshot.states[next]; isVisited {
			continue
		}
		current, err := d.inodes.readVersion(next)
		if err != nil {
			d.t.Errorf("take a snapshot of %s: %v", d.Root, err)
		}
		state := inodeState{durable: next.durable, current: current}
		snapshot.states[next] = state
		for _, entries := range []map[string]*inode{state.durable.entries, state.current.entries} {
			for _, child := range entries {
				pending = append(pending, child)
			}
		}
	}
	return snapshot
}
