package powerloss

import (
	"errors"
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// notification is the kernel's struct seccomp_notif.
type notification struct {
	id        uint64
	threadID  uint32
	_         [5]uint32 // The flags, system call, architecture and instruction pointer.
	arguments [6]uint64
}

// response is the kernel's struct seccomp_notif_resp.
type response struct {
	id    uint64
	_     [3]uint32 // The return value and the error number.
	flags uint32
}

// interceptSyncs blocks each later sync of this process and of its children until
// handleSync has returned. The call then succeeds at once if handleSync returned
// true, and otherwise goes to the file system. It cannot be undone.
func interceptSyncs(handleSync func(descriptorPath string) bool) error {
	listener, err := installFilter()
	if err != nil {
		return fmt.Errorf("install a seccomp filter: %w", err)
	}
	go func() {
		for {
			var call notification
			err := controlListener(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call))
			if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) {
				continue
			} else if err != nil {
				panic(fmt.Sprintf("receive a seccomp notification: %v", err))
			}
			go answerCall(listener, call, handleSync)
		}
	}()
	return nil
}

func answerCall(listener uintptr, call notification, handleSync func(string) bool) {
	reply := response{id: call.id}
	if !handleSync(fmt.Sprintf("/proc/%d/fd/%d", call.threadID, call.arguments[0])) {
		reply.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
	}
	// The only other error means that the caller was killed or will repeat its call.
	for errors.Is(controlListener(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&reply)), unix.EINTR) {
		runtime.Gosched()
	}
}

func installFilter() (listener uintptr, err error) {
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // Offset 0 holds the system call's number.
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	runtime.LockOSThread() // The two calls below must come from one thread.
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER |
		unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags,
		uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return listener, nil
}

func controlListener(listener, request uintptr, argument unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, request, uintptr(argument)); errno != 0 {
		return errno
	}
	return nil
}
