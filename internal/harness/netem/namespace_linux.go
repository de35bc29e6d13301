package netem

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	threadNamespacePath = "/proc/thread-self/ns/net"
	deviceName          = "wan0"
	// deviceQueueLength absorbs a host's output while the emulator waits for a core.
	deviceQueueLength = 16384
)

// createNamespace returns a new network namespace and its TUN device.
func createNamespace(address netip.Addr) (namespace, device *os.File, err error) {
	err = runOnThread(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() (err error) {
		if device, err = openDevice(); err != nil {
			return err
		}
		if err = configureInterfaces(address); err == nil {
			namespace, err = os.Open(threadNamespacePath)
		}
		if err != nil {
			return errors.Join(err, device.Close())
		}
		return nil
	})
	return namespace, device, err
}

func runInNamespace(namespace *os.File, action func() error) error {
	return runOnThread(func() error { return unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET) }, action)
}

// runOnThread calls enter and then action on one thread. It moves the thread
// back afterwards, since ending it would trigger its children's parent-death
// signal. A thread that cannot be moved back stays locked, so the runtime ends it.
func runOnThread(enter, action func() error) error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		original, err := os.Open(threadNamespacePath)
		if err != nil {
			runtime.UnlockOSThread()
			result <- err
			return
		}
		defer original.Close()
		if err := enter(); err != nil {
			runtime.UnlockOSThread()
			result <- fmt.Errorf("enter network namespace (run as root or under \"unshare -Urn\"): %w", err)
			return
		}
		err = action()
		restoreErr := unix.Setns(int(original.Fd()), unix.CLONE_NEWNET)
		if restoreErr == nil {
			runtime.UnlockOSThread()
		}
		result <- errors.Join(err, restoreErr)
	}()
	return <-result
}

func openDevice() (*os.File, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err := setInterfaceOption(descriptor, deviceName, unix.TUNSETIFF,
		uint16(unix.IFF_TUN|unix.IFF_NO_PI)); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	// The runtime's poller can register the descriptor only after TUNSETIFF.
	return os.NewFile(uintptr(descriptor), deviceName), nil
}

func configureInterfaces(address netip.Addr) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open configuration socket: %w", err)
	}
	return errors.Join(
		setInterfaceOption(socket, "lo", unix.SIOCSIFFLAGS, uint16(unix.IFF_UP)),
		setInterfaceOption(socket, deviceName, unix.SIOCSIFADDR, address.AsSlice()),
		setInterfaceOption(socket, deviceName, unix.SIOCSIFNETMASK, []byte{255, 255, 0, 0}),
		setInterfaceOption(socket, deviceName, unix.SIOCSIFMTU, uint32(MTU)),
		lengthenQueue(socket),
		setInterfaceOption(socket, deviceName, unix.SIOCSIFFLAGS, uint16(unix.IFF_UP|unix.IFF_NOARP)),
		unix.Close(socket),
	)
}

// lengthenQueue keeps the default length in a user namespace, which lacks the privilege.
func lengthenQueue(socket int) error {
	err := setInterfaceOption(socket, deviceName, unix.SIOCSIFTXQLEN, uint32(deviceQueueLength))
	if errors.Is(err, unix.EPERM) {
		return nil
	}
	return err
}

func setInterfaceOption(descriptor int, interfaceName string, option uint, value any) error {
	request, err := unix.NewIfreq(interfaceName)
	if err != nil {
		return err
	}
	switch value := value.(type) {
	case uint16:
		request.SetUint16(value)
	case uint32:
		request.SetUint32(value)
	case []byte:
		if err := request.SetInet4Addr(value); err != nil {
			return err
		}
	}
	if err := unix.IoctlIfreq(descriptor, option, request); err != nil {
		return fmt.Errorf("set option %#x of interface %s to %v: %w", option, interfaceName, value, err)
	}
	return nil
}
