package host

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// NewChildAttributes gives a child its own session and process group, and ends it
// with its parent. Linux shares CPU between sessions first (see autogroup in
// sched(7)), so a whole fleet in one session would weigh as much as one busy shell.
func NewChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
}

// readProcessUsage returns zero values if the process has exited. See proc(5).
func readProcessUsage(pid int) (usage processUsage) {
	// utime, stime, cutime and cstime, counted from the field after the command name.
	const userField, systemField, childUserField, childSystemField = 11, 12, 13, 14
	if fields := readProcessFields(pid, "stat"); len(fields) > childSystemField {
		usage.systemCPU = time.Duration(fields[systemField]+fields[childSystemField]) * record.TickDuration
		usage.cpu = usage.systemCPU + time.Duration(fields[userField]+fields[childUserField])*record.TickDuration
	}
	const residentField, sharedField = 1, 2
	if fields := readProcessFields(pid, "statm"); len(fields) > sharedField {
		usage.anonymousBytes = (fields[residentField] - fields[sharedField]) * int64(os.Getpagesize())
	}
	const writeBytesField = 11 // Names and values alternate.
	if fields := readProcessFields(pid, "io"); len(fields) > writeBytesField {
		usage.writtenBytes = fields[writeBytesField]
	}
	return usage
}

// readLinkBytes returns the traffic of this network namespace, without loopback.
func readLinkBytes() (link record.LinkBytes) {
	const receivedField, sentField = 0, 8
	text, _ := os.ReadFile("/proc/self/net/dev")
	for line := range bytes.Lines(text) {
		name, counters, _ := bytes.Cut(bytes.TrimSpace(line), []byte{':'})
		if fields := parseFields(counters); len(fields) > sentField && string(name) != "lo" {
			link.Received, link.Sent = link.Received+fields[receivedField], link.Sent+fields[sentField]
		}
	}
	return link
}

// evictFile removes a file's pages from the page cache.
func evictFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var filesystem unix.Statfs_t
	if err := unix.Fstatfs(int(file.Fd()), &filesystem); err == nil && filesystem.Type == unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is in memory, expected a --work-dir on a disk", path)
	}
	// Dirty pages would stay, so they are written first.
	const writeAndWait = unix.SYNC_FILE_RANGE_WRITE_AND_WAIT
	return errors.Join(unix.SyncFileRange(int(file.Fd()), 0, 0, writeAndWait),
		unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// readProcessFields returns the fields after the command name, if the file has one.
func readProcessFields(pid int, fileName string) []int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, fileName))
	return parseFields(text[bytes.LastIndexByte(text, ')')+1:])
}

// ReadMachineTicks returns the time of all cores since boot.
func ReadMachineTicks() (ticks record.Ticks) {
	const niceField, idleField, ioWaitField, stealField = 2, 4, 5, 8
	text, _ := os.ReadFile("/proc/stat")
	line, _, _ := bytes.Cut(text, []byte{'\n'})
	fields := parseFields(line)
	if len(fields) <= stealField {
		return ticks
	}
	for _, field := range fields[:stealField+1] {
		ticks.Total += field
	}
	ticks.Busy = ticks.Total - fields[idleField] - fields[ioWaitField]
	ticks.Nice, ticks.Hypervisor, ticks.IOWait = fields[niceField], fields[stealField], fields[ioWaitField]
	// The kernel averages pressure over the cores, and Total sums them.
	coreCount := time.Duration(bytes.Count(text, []byte("\ncpu")))
	ticks.CPUPressure = int64(readPressure("cpu") * coreCount / record.TickDuration)
	ticks.IOPressure = int64(readPressure("io") * coreCount / record.TickDuration)
	return ticks
}

// readPressure returns for how long since boot some task has waited for resource. The first line of
// the file is "some avg10=0.00 avg60=0.00 avg300=0.00 total=MICROSECONDS".
func readPressure(resource string) time.Duration {
	text, _ := os.ReadFile("/proc/pressure/" + resource)
	_, text, _ = bytes.Cut(text, []byte("total="))
	if fields := parseFields(text); len(fields) > 0 {
		return time.Duration(fields[0]) * time.Microsecond
	}
	return 0
}

// parseFields returns 0 for a field that is not a number.
func parseFields(text []byte) (numbers []int64) {
	for field := range bytes.FieldsSeq(text) {
		number, _ := strconv.ParseInt(string(field), 10, 64)
		numbers = append(numbers, number)
	}
	return numbers
}
