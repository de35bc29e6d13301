//go:build !linux

package netem

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
)

var errNeedsLinux = fmt.Errorf("network emulation needs Linux: %w", errors.ErrUnsupported)

func createNamespace(netip.Addr) (namespace, device *os.File, err error) {
	return nil, nil, errNeedsLinux
}

func runInNamespace(*os.File, func() error) error { return errNeedsLinux }
