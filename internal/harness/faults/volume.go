package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

// volumeSize holds a voter's WAL segments and a few minutes of the workload.
const volumeSize = "512M"

// Linux ioctl requests, and the flag that makes a shutdown discard the unwritten journal.
const (
	freezeRequest   = 0xc0045877 // FIFREEZE
	thawRequest     = 0xc0045878 // FITHAW
	shutdownRequest = 0x8004587d // EXT4_IOC_SHUTDOWN
	noLogFlush      = 2          // EXT4_GOING_FLAGS_NOLOGFLUSH
)

// volume is a file system that belongs to one node.
type volume struct {
	mountPoint     string
	mountArguments []string
	// root is open only while mountPoint is known to be a separate file system,
	// so that an ioctl can never freeze or shut down one of the machine's own.
	root *os.File
}

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}

func (v *volume) mountFileSystem() error {
	if err := runCommand("mount", append(v.mountArguments, v.mountPoint)...); err != nil {
		return err
	}
	root, err := os.Open(v.mountPoint)
	if err != nil {
		return err
	}
	var inside, outside unix.Stat_t
	err = errors.Join(unix.Fstat(int(root.Fd()), &inside), unix.Stat(filepath.Dir(v.mountPoint), &outside))
	if err != nil || inside.Dev == outside.Dev {
		return errors.Join(fmt.Errorf("%s is not a mount point", v.mountPoint), err, root.Close())
	}
	v.root = root
	return nil
}

func (v *volume) unmountFileSystem() (err error) {
	if v.root == nil {
		return nil
	}
	v.root.Close()
	v.root = nil
	// A child that another scenario has forked holds a copy of root until its exec.
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(pollInterval) {
		if err = unix.Unmount(v.mountPoint, 0); !errors.Is(err, unix.EBUSY) || time.Now().After(deadline) {
			return os.NewSyscallError("umount "+v.mountPoint, err)
		}
	}
}

func (v *volume) sendRequest(request uint, argument int) error {
	return os.NewSyscallError(fmt.Sprintf("ioctl %#x on %s", request, v.mountPoint),
		unix.IoctlSetPointerInt(int(v.root.Fd()), request, argument))
}

func (r *run) mountVolume(n *node, mountArguments ...string) {
	if runtime.GOOS != "linux" {
		r.skipOnError(errors.New("disk faults need Linux"))
	}
	r.requireNoError(os.MkdirAll(n.directory, 0o700))
	n.volume = &volume{mountPoint: n.directory, mountArguments: mountArguments}
	r.skipOnError(n.volume.mountFileSystem())
	r.addCleanup(n.volume.unmountFileSystem)
}

// mountMemoryVolumes gives each node a tmpfs, for fillDisk.
func (r *run) mountMemoryVolumes() {
	for _, n := range r.listNodes() {
		r.mountVolume(n, "-t", "tmpfs", "-o", "size="+volumeSize, "tmpfs")
	}
}

// mountDiskVolumes gives each node an ext4 file system on a loop device, for cutPower and stallDisk.
func (r *run) mountDiskVolumes() {
	for _, n := range r.listNodes() {
		r.mountDiskVolume(n)
	}
}

func (r *run) mountDiskVolume(n *node) {
	imagePath := filepath.Join(r.Directory, n.Name+".img")
	r.skipOnError(runCommand("mkfs.ext4", "-q", "-b", "4096", imagePath, volumeSize))
	r.mountVolume(n, "-t", "ext4", "-o", "loop", imagePath)
}

// cutPower kills nodes and discards whatever they have not synced.
func (r *run) cutPower(nodes ...*node) {
	r.beginFault("power loss of", nodes...)
	signalNodes(nodes, syscall.SIGSTOP)
	for _, n := range nodes {
		r.requireNoError(n.volume.sendRequest(shutdownRequest, noLogFlush))
	}
	r.killNodes(nodes...)
	for _, n := range nodes {
		// While another mount namespace holds a copy of the mount, mounting yields the shut-down instance again.
		r.waitUntil(recoveryTimeout, "the disk of "+n.Name+" is readable", func() bool {
			r.requireNoError(n.volume.unmountFileSystem())
			r.requireNoError(n.volume.mountFileSystem())
			_, err := os.ReadFile(n.getConfigPath())
			return err == nil
		})
	}
}

// stallDisk blocks every write of n. The caller must defer resume: a blocked process cannot be killed.
func (r *run) stallDisk(n *node) (resume func()) {
	r.beginFault("stall the disk of", n)
	r.requireNoError(n.volume.sendRequest(freezeRequest, 0))
	return func() {
		r.logEvent("resume the disk of %s", n)
		r.reportError(n.volume.sendRequest(thawRequest, 0))
	}
}

var zeros [1 << 20]byte

func writeUntilFull(file *os.File) (err error) {
	for err == nil {
		_, err = file.Write(zeros[:])
	}
	return err
}

// createFiller takes all free space of the node's volume. The caller must close the file.
func (r *run) createFiller(n *node) *os.File {
	r.beginFault("fill the disk of", n)
	file, err := os.Create(filepath.Join(n.volume.mountPoint, "filler"))
	r.requireNoError(err)
	if err := writeUntilFull(file); !errors.Is(err, syscall.ENOSPC) {
		r.reportError(err)
	}
	return file
}

// fillDisk takes all free space of the node's volume, and whatever the node frees, until release is called.
func (r *run) fillDisk(n *node) (release func()) {
	file := r.createFiller(n)
	ctx, cancel := context.WithCancel(r.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for syncutil.Sleep(ctx, time.Millisecond) {
			_ = writeUntilFull(file) // It ends with ENOSPC.
		}
	})
	return func() {
		cancel()
		group.Wait()
		r.logEvent("free the disk of %s", n)
		r.reportError(errors.Join(file.Close(), os.Remove(file.Name())))
	}
}
