package powerloss

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/priority"
)

// Call is a system call on a file.
type Call struct{ Name, Path string }

// callNames omits close, which cannot be repeated, and mmap and madvise, which the runtime uses.
var callNames = map[uint32]string{
	unix.SYS_OPENAT: "open", unix.SYS_READ: "read", unix.SYS_PREAD64: "read", unix.SYS_GETDENTS64: "list",
	unix.SYS_FSTAT: "stat", unix.SYS_NEWFSTATAT: "stat", unix.SYS_STATX: "statx", unix.SYS_STATFS: "statfs",
	unix.SYS_WRITE: "write", unix.SYS_PWRITE64: "write", unix.SYS_FSYNC: "sync", unix.SYS_FDATASYNC: "sync",
	unix.SYS_FTRUNCATE: "truncate", unix.SYS_TRUNCATE: "truncate", unix.SYS_FCHMOD: "chmod",
	unix.SYS_MKDIRAT: "mkdir", unix.SYS_LINKAT: "link", unix.SYS_RENAMEAT: "rename", unix.SYS_UNLINKAT: "unlink",
}

// allowRuntimeWakeUps exempts calls whose third argument is 8. The runtime writes that many bytes
// to wake its poller, and blocking it there would deadlock with the garbage collector.
var allowRuntimeWakeUps = []unix.SockFilter{
	{Code: loadWord, K: 32}, {Code: jumpIfEqual, K: 8, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
}

// InjectErrors calls action, and passes each system call that its goroutine makes on files to
// selectError, which returns the call's error or 0. A sync without an error returns at once.
// selectError runs while action is blocked, and may call getStack for action's source lines, innermost first.
//
// The kernel allows one interception for each thread, so InjectErrors skips a test that runs after
// the process's first NewDisk. Parallel tests start after all others.
func InjectErrors(t testing.TB, action func(), selectError func(call Call, getStack func() []string) syscall.Errno) {
	t.Helper()
	var numbers []uint32
	for number := range callNames {
		numbers = append(numbers, number)
	}
	var listener uintptr
	var goroutine string
	installed, finished := make(chan error), make(chan struct{})
	go priority.RunOnTemporaryThread(func() {
		defer close(finished)
		goroutine, _, _ = strings.Cut(readStacks(false), "[")
		var err error
		// Without this flag, a preemption signal makes the kernel drop the response and repeat the call.
		// selectError would see that call twice, and the injected error would be lost.
		listener, err = installFilter(unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, allowRuntimeWakeUps, numbers...)
		if installed <- err; err == nil {
			action()
		}
	})
	if err := <-installed; err != nil {
		t.Skipf("cannot intercept system calls: %v", err)
	}
	defer unix.Close(int(listener))
	getStack := func() []string {
		_, stack, _ := strings.Cut(readStacks(true), goroutine)
		stack, _, _ = strings.Cut(stack, "\n\n")
		return sourceLinePattern.FindAllString(stack, -1)
	}
	for waitForCall(listener) {
		var call notification
		if controlListener(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) != nil {
			continue // A signal has interrupted the call, which will be repeated.
		}
		reply, name := response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}, callNames[call.number]
		// For its cache, `go test` logs the opened files from the goroutine that opens them.
		if path := call.findPath(); !strings.HasSuffix(path, "/testlog.txt") {
			if errno := selectError(Call{name, path}, getStack); errno != 0 || name == "sync" {
				reply.negatedErrno, reply.flags = -int32(errno), 0
			}
		}
		sendResponse(listener, reply)
	}
	<-finished
}

var sourceLinePattern = regexp.MustCompile(`\S+\.go:\d+`)

// findPath returns the path of the call's descriptor, or else its first path argument.
func (n *notification) findPath() string {
	address := n.arguments[0]
	if n.number != unix.SYS_STATFS && n.number != unix.SYS_TRUNCATE {
		if int32(address) != unix.AT_FDCWD {
			path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", address))
			return path
		}
		address = n.arguments[1]
	}
	// The race detector does not know that the caller is blocked, so the kernel copies its memory.
	path := make([]byte, unix.PathMax)
	local := unix.Iovec{Base: &path[0]}
	local.SetLen(len(path))
	_, _ = unix.ProcessVMReadv(os.Getpid(), []unix.Iovec{local}, // A failure leaves path empty.
		[]unix.RemoteIovec{{Base: uintptr(address), Len: len(path)}}, 0)
	return unix.ByteSliceToString(path)
}

func readStacks(includesAll bool) string {
	buffer := make([]byte, 1<<20)
	return string(buffer[:runtime.Stack(buffer, includesAll)])
}

// waitForCall returns false once the intercepted thread has ended.
func waitForCall(listener uintptr) bool {
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		// The kernel reports POLLERR if a signal interrupts its wait for the listener's lock.
		if _, err := unix.Poll(events, -1); !errors.Is(err, unix.EINTR) && events[0].Revents != unix.POLLERR {
			return events[0].Revents&unix.POLLIN != 0
		}
	}
}
