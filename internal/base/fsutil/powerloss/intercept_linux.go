package powerloss

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	loadWord    = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
	jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
)

// notification is the kernel's struct seccomp_notif.
type notification struct {
	id        uint64
	threadID  uint32
	_         uint32 // The flags.
	number    uint32
	_         [3]uint32 // The architecture and instruction pointer.
	arguments [6]uint64
}

// response is the kernel's struct seccomp_notif_resp.
type response struct {
	id           uint64
	_            int64 // The return value.
	negatedErrno int32
	flags        uint32
}

// interceptSyncs blocks each later sync of this process and of its children until
// handleSync has returned. The call then succeeds at once if handleSync returned
// true, and otherwise goes to the file system. It cannot be undone.
func interceptSyncs(handleSync func(descriptorPath string) bool) error {
	listener, err := installFilter(unix.SECCOMP_FILTER_FLAG_TSYNC|unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH, nil,
		unix.SYS_FSYNC, unix.SYS_FDATASYNC)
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
	sendResponse(listener, reply)
}

func sendResponse(listener uintptr, reply response) {
	// The only other error means that the caller was killed or will repeat its call.
	for errors.Is(controlListener(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&reply)), unix.EINTR) {
		runtime.Gosched()
	}
}

// installFilter passes the system calls with numbers to the returned listener, unless the
// instructions of preamble decide otherwise.
func installFilter(flags uintptr, preamble []unix.SockFilter, numbers ...uint32) (listener uintptr, err error) {
	instructions := append(slices.Clip(preamble), unix.SockFilter{Code: loadWord}) // Offset 0 holds the call's number.
	for i, number := range numbers {
		instructions = append(instructions, unix.SockFilter{Code: jumpIfEqual, K: number, Jt: uint8(len(numbers) - i)})
	}
	instructions = append(instructions, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	runtime.LockOSThread() // The two calls below must come from one thread.
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	flags |= unix.SECCOMP_FILTER_FLAG_NEW_LISTENER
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
