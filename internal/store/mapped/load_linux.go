package mapped

import (
	"bytes"
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// LoadRegions reads and maps whole regions. Unlike page faults, that lets other
// goroutines use the processor while the disk works.
func LoadRegions(regions ...*Region) {
	for _, region := range regions {
		if !region.isResident() {
			region.StartReadahead()
		}
	}
	for _, region := range regions {
		region.advise(region.Data, unix.MADV_POPULATE_READ)
	}
}

// LoadPages reads and maps the pages of data. A page fault would keep one of the runtime's processors while
// the disk works, and hold up the garbage collector when that stops the world, and so every other goroutine.
// A system call does neither.
func LoadPages(data []byte) {
	if len(data) > os.Getpagesize() {
		StartReading(data) // Otherwise the pages are read one after another.
	}
	advisePages(data, unix.MADV_POPULATE_READ)
}

// isResident reports whether every page is in the page cache.
func (r *Region) isResident() bool {
	defer runtime.KeepAlive(r)
	pages := make([]byte, (len(r.Data)+os.Getpagesize()-1)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(unsafe.SliceData(r.Data))),
		uintptr(len(r.Data)), uintptr(unsafe.Pointer(unsafe.SliceData(pages))))
	return errno == 0 && !slices.ContainsFunc(pages, func(state byte) bool { return state&1 == 0 })
}

// Deactivate hints that the region's pages should be evicted before any others.
func (r *Region) Deactivate() { r.advise(r.Data, unix.MADV_COLD) }

// ReadAvailableMemory returns the bytes that the page cache can hold for this
// process without swapping, within the limits of its control groups.
func ReadAvailableMemory() int64 { return readAvailableMemory("/") }

func readAvailableMemory(root string) int64 { return readMemoryBound(root, "MemAvailable:", true) }

// ReadMemoryLimit returns the memory of the host, or the limit of a control group of this process if that is less.
func ReadMemoryLimit() int64 { return readMemoryBound("/", "MemTotal:", false) }

// readMemoryBound returns the least of hostField in /proc/meminfo and the limits of the control groups.
func readMemoryBound(root, hostField string, subtractsAnonymous bool) int64 {
	bound := int64(math.MaxInt64)
	if kibibytes, found := readNumber(path.Join(root, "proc/meminfo"), hostField); found {
		bound = kibibytes << 10
	}
	membership, _ := os.ReadFile(path.Join(root, "proc/self/cgroup"))
	for line := range strings.Lines(string(membership)) {
		for _, version := range cgroupVersions {
			_, group, isMember := strings.Cut(strings.TrimSpace(line), version.controller)
			for isLast := !isMember; !isLast; group, isLast = path.Dir(group), group == path.Dir(group) {
				directory := path.Join(root, version.mountPoint, group)
				var anonymous int64
				if subtractsAnonymous {
					anonymous, _ = readNumber(path.Join(directory, "memory.stat"), version.anonymousField)
				}
				for _, name := range version.limitFiles {
					if limit, found := readNumber(path.Join(directory, name), ""); found {
						bound = min(bound, limit-anonymous)
					}
				}
			}
		}
	}
	return bound
}

// cgroupVersions has the names of versions 1 and 2; see cgroups(7). Above memory.high the kernel throttles a process.
var cgroupVersions = []struct {
	controller, mountPoint, anonymousField string
	limitFiles                             []string
}{
	{":memory:", "sys/fs/cgroup/memory", "total_rss ", []string{"memory.limit_in_bytes"}},
	{"::", "sys/fs/cgroup", "anon ", []string{"memory.max", "memory.high"}},
}

// readNumber returns the number that follows prefix on a line of a file.
func readNumber(file, prefix string) (number int64, found bool) {
	content, _ := os.ReadFile(file)
	for line := range bytes.Lines(content) {
		if rest, found := strings.CutPrefix(string(line), prefix); found {
			text, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
			number, err := strconv.ParseInt(text, 10, 64)
			return number, err == nil
		}
	}
	return 0, false
}

// populateHugePages backs a new anonymous mapping with huge pages, where the system permits that. They take a quarter
// of the time to provide, and shorten later page walks. If the kernel must compact memory for them, it does so
// within a system call, for which neither other goroutines nor the collector wait.
func populateHugePages(data []byte) {
	if unix.Madvise(data, unix.MADV_HUGEPAGE) == nil {
		_ = unix.Madvise(data, unix.MADV_POPULATE_WRITE) // Before Linux 5.14 the first writes take the faults.
	}
}
