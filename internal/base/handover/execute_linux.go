package handover

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const isSupported = true

// ParentDeathSignal is that of the main thread, on which variables are initialized. Other
// threads have none, so executing from one of them would lose it.
var ParentDeathSignal = getParentDeathSignal()

// Execute replaces the program with the one at s.Command.Path, or with itself if that fails.
// It returns only if both fail.
func (s *State) Execute() error {
	executable, err := unix.Open("/proc/self/exe", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open the running program: %w", err)
	}
	s.Previous = Descriptor(executable)
	return s.executePrevious(s.executePath(s.Command.Path).Error())
}

// Revert executes the previous program again, because this one has failed with cause. It returns nil if
// there is nothing to revert: there was no handover, it is committed, or this is already the previous program.
func Revert(cause string) error {
	state, err := GetInherited()
	if _, isUncommitted := os.LookupEnv(stateVariable); !isUncommitted || err != nil || state.IsReverted() {
		return nil
	}
	state.descriptor.Close()
	return state.executePrevious(cause)
}

func (s *State) executePrevious(failure string) error {
	s.Failure = cmp.Or(failure, "the program has ended")
	return s.executePath(fmt.Sprintf("/proc/self/fd/%d", s.Previous))
}

// RestoreProcessName follows a Revert. The kernel has named the process after the descriptor
// that was executed, so that pgrep and pidof would miss it.
func RestoreProcessName() {
	_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // The name is only a convenience.
}

func (s *State) executePath(path string) error {
	descriptor, err := unix.MemfdCreate("handover", 0)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "handover state")
	defer file.Close()
	if err := json.NewEncoder(file).Encode(s); err != nil {
		return err
	}
	for _, passed := range s.listDescriptors() {
		if _, err := unix.FcntlInt(uintptr(passed), unix.F_SETFD, 0); err != nil {
			return fmt.Errorf("pass descriptor %d: %w", passed, err)
		}
	}
	// An ignored signal stays so after execve. Otherwise a second SIGHUP would end the next program, until
	// that has installed its handler.
	signal.Ignore(syscall.SIGHUP)
	environment := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, stateVariable+"=")
	})
	return ReplaceProgram(path, s.Command.listArguments(),
		append(environment, fmt.Sprintf("%s=%d", stateVariable, descriptor)))
}

// ReplaceProgram is execve, but keeps the signal that the process gets when its parent ends.
// It returns only after a failure.
func ReplaceProgram(path string, arguments, environment []string) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(ParentDeathSignal), 0, 0, 0))
	return errors.Join(err, fmt.Errorf("execute %s: %w", path, syscall.Exec(path, arguments, environment)))
}

// getParentDeathSignal returns that of the calling thread.
func getParentDeathSignal() syscall.Signal {
	var number int32
	// It fails only for an invalid address.
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&number)), 0)
	return syscall.Signal(number)
}
