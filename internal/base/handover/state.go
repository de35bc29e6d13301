package handover

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Version is that of State, with all that it contains. A program hands over only to one of the same
	// version. A new member needs no new version if a program may ignore it and can do without it.
	Version = 1
	// stateVariable is the environment variable with the descriptor of the encoded State.
	stateVariable = "EPILOG_HANDOVER_STATE"
)

// Descriptor is a file descriptor that no os.File owns, so no finalizer closes it.
type Descriptor int

// Duplicate returns another descriptor for source. Unlike os.File.Fd, it leaves a socket in non-blocking mode.
func Duplicate(source syscall.Conn) (duplicate Descriptor, err error) {
	raw, err := source.SyscallConn()
	if err != nil {
		return 0, err
	}
	if controlErr := raw.Control(func(original uintptr) {
		duplicate, err = Descriptor(original).duplicate()
	}); controlErr != nil {
		return 0, controlErr
	}
	return duplicate, err
}

func (d Descriptor) duplicate() (Descriptor, error) {
	duplicate, err := unix.FcntlInt(uintptr(d), unix.F_DUPFD_CLOEXEC, 0)
	return Descriptor(duplicate), os.NewSyscallError("fcntl", err)
}

// OpenFile returns a duplicate of d.
func (d Descriptor) OpenFile() (*os.File, error) {
	duplicate, err := d.duplicate()
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(duplicate), "inherited descriptor"), nil
}

// Close releases d.
func (d Descriptor) Close() { _ = unix.Close(int(d)) } // The descriptor is released even after an error.

// Stats describes the handovers of a process, over all its programs.
type Stats struct {
	SuccessCount uint64 `json:"success_count"`
	FailureCount uint64 `json:"failure_count"`
	// LastPause is how long the clients waited in the last handover that has suspended them.
	LastPause time.Duration `json:"last_pause"`
}

// State is what one program passes to the next.
type State struct {
	Command Command `json:"command"`
	// Previous is the executable of the program that has handed over. The file may have left Command.Path.
	Previous Descriptor `json:"previous"`
	// Failure is set if the State has returned to that program. It says why the other one did not start.
	Failure   string       `json:"failure,omitempty"`
	Listeners []Listener   `json:"listeners"`
	Locks     []Descriptor `json:"locks"`
	// Settings holds those of the previous program. It needs them after a Failure, because its configuration
	// file may be the cause.
	Settings json.RawMessage `json:"settings,omitempty"`
	// Stats continues the process's counts, without this handover.
	Stats Stats `json:"stats"`
	// SuspendedAt is the bootclock.ReadUnslewedBootTime from which the clients have waited.
	SuspendedAt time.Duration `json:"suspended_at"`
	// Payload is the rest of what the caller passes.
	Payload json.RawMessage `json:"payload,omitempty"`

	// descriptor is the memory file from which the State was read.
	descriptor Descriptor
}

var loadInherited = sync.OnceValues(func() (*State, error) {
	text, isSet := os.LookupEnv(stateVariable)
	if !isSet {
		return nil, nil
	}
	state, err := readState(text)
	if err != nil {
		return nil, fmt.Errorf("read the state of a handover from %s=%s: %w", stateVariable, text, err)
	}
	return state, nil
})

// GetInherited returns the State that the previous program has passed, or nil if there was none.
func GetInherited() (*State, error) { return loadInherited() }

func readState(descriptorText string) (*State, error) {
	number, err := strconv.Atoi(descriptorText)
	if err != nil {
		return nil, err
	}
	state := &State{descriptor: Descriptor(number)}
	file, err := state.descriptor.OpenFile()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return state, json.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)).Decode(state)
}

// IsReverted reports whether s, which may be nil, has returned to the program that wrote it.
func (s *State) IsReverted() bool { return s != nil && s.Failure != "" }

// listDescriptors returns the descriptors that must outlast execve.
func (s *State) listDescriptors() []Descriptor {
	descriptors := append([]Descriptor{s.Previous}, s.Locks...)
	for _, listener := range s.Listeners {
		descriptors = append(descriptors, listener.Descriptor)
		for _, connection := range listener.Connections {
			descriptors = append(descriptors, connection.Descriptor)
		}
	}
	return descriptors
}

// Commit ends the possibility of Revert. It closes the descriptors of the inherited State s, except the
// connections: the caller passes those to Listener.TakeConnections. It has duplicates of all else that it needs.
func (s *State) Commit() {
	os.Unsetenv(stateVariable)
	s.descriptor.Close()
	s.Previous.Close()
	for _, lock := range s.Locks {
		lock.Close()
	}
	for _, listener := range s.Listeners {
		listener.Descriptor.Close()
	}
}
