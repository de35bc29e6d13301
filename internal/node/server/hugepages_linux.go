package server

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	// The kernel refuses a page that another process is collapsing, or that is not yet on the disk.
	collapseAttemptCount, collapseRetryDelay = 4, 2 * time.Second
)

// collapseProgramPages maps the program's code and constants with huge pages, which all its processes share. A node
// sleeps between blocks, so it starts each with an empty TLB; see journal/follower-cpu.md. It needs Linux 6.1.
func collapseProgramPages() error {
	// MADV_COLLAPSE itself ignores this setting.
	if mode, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); err != nil {
		return err
	} else if bytes.Contains(mode, []byte("[never]")) {
		return nil
	}
	ranges, err := listProgramRanges()
	if err != nil {
		return err
	}
	for _, next := range ranges {
		err = errors.Join(err, collapseRange(next))
	}
	return err
}

type addressRange struct{ start, end uintptr }

// listProgramRanges returns the whole huge pages in each read-only mapping of the executable.
func listProgramRanges() (ranges []addressRange, err error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	path, err := self.Executable()
	if err != nil {
		return nil, err
	}
	mappings, err := self.ProcMaps()
	for _, mapping := range mappings {
		start, end := (mapping.StartAddr+hugePageSize-1)&^(hugePageSize-1), mapping.EndAddr&^(hugePageSize-1)
		if mapping.Pathname == path && !mapping.Perms.Write && start < end {
			ranges = append(ranges, addressRange{start, end})
		}
	}
	return ranges, err
}

func collapseRange(pages addressRange) error {
	for attempt := 1; ; attempt++ {
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, pages.start, pages.end-pages.start, unix.MADV_COLLAPSE)
		if errno == 0 {
			return nil
		} else if errno != unix.EAGAIN || attempt == collapseAttemptCount {
			return fmt.Errorf("collapse the pages at %#x: %w", pages.start, errno)
		}
		time.Sleep(collapseRetryDelay)
	}
}
