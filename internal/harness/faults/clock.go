package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// ClockLinkVariable is the environment variable that a result of BuildMovableClock reads.
const ClockLinkVariable = "CLOCK_OFFSET_LINK"

// clockOverlay is added to package time. Go reads the clock without libc, and
// time namespaces do not cover the wall clock, so only a rebuild can move the
// clock of one process. The offset is the target of a symbolic link.
const clockOverlay = `package time

import (
	"sync/atomic"
	"syscall"
)

var wallOffsetSeconds atomic.Int64

func init() {
	path, _ := syscall.Getenv("` + ClockLinkVariable + `")
	readOffset := func() {
		var target [32]byte
		if size, err := syscall.Readlink(path, target[:]); err == nil {
			seconds, _ := atoi(target[:size])
			wallOffsetSeconds.Store(int64(seconds))
		}
	}
	readOffset()
	go func() {
		for {
			Sleep(20 * Millisecond)
			readOffset()
		}
	}()
}
`

func (n *node) getClockLinkPath() string { return filepath.Join(n.directory, "clock-offset") }

// useMovableClocks makes the nodes run a build of the working directory's source whose wall clock setClockOffset
// can move.
func (r *run) useMovableClocks() {
	executable, err := BuildMovableClock(r.Directory)
	r.skipOnError(err)
	for _, n := range r.listNodes() {
		environment := ClockLinkVariable + "=" + n.getClockLinkPath()
		n.Command = append([]string{"env", environment, executable}, n.Command[1:]...)
	}
}

// BuildMovableClock builds the working directory's source into directory, and returns the path of the binary. Its wall
// clock is off by the seconds that are the target of the symbolic link which ClockLinkVariable names.
func BuildMovableClock(directory string) (executable string, err error) {
	overlayPath, err := writeClockOverlay(directory)
	if err != nil {
		return "", err
	}
	executable = filepath.Join(directory, "epilog-movable-clock")
	return executable, runCommand("go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", executable,
		"github.com/hulvane/epilog/cmd/epilog")
}

func writeClockOverlay(directory string) (overlayPath string, err error) {
	const clockRead = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	packageDirectory := filepath.Join(strings.TrimSpace(string(goRoot)), "src", "time")
	source, err := os.ReadFile(filepath.Join(packageDirectory, "time.go"))
	if err != nil || !strings.Contains(string(source), clockRead) {
		return "", errors.Join(fmt.Errorf("time.Now in %s does not start as expected", packageDirectory), err)
	}
	replacements := map[string]string{}
	for name, content := range map[string]string{
		"time.go":   strings.Replace(string(source), clockRead, clockRead+"\tsec += wallOffsetSeconds.Load()\n", 1),
		"offset.go": clockOverlay,
	} {
		path := filepath.Join(directory, name+".overlay")
		replacements[filepath.Join(packageDirectory, name)] = path
		err = errors.Join(err, os.WriteFile(path, []byte(content), 0o600))
	}
	overlay, encodeErr := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath = filepath.Join(directory, "overlay.json")
	return overlayPath, errors.Join(err, encodeErr, os.WriteFile(overlayPath, overlay, 0o600))
}

// setClockOffset moves the wall clocks of nodes, and waits until their Date headers show it.
func (r *run) setClockOffset(offset time.Duration, nodes ...*node) {
	for _, n := range nodes {
		r.requireNoError(os.RemoveAll(n.getClockLinkPath()))
		r.requireNoError(os.Symlink(fmt.Sprint(int(offset.Seconds())), n.getClockLinkPath()))
		r.waitUntil(recoveryTimeout, fmt.Sprintf("the clock of %s is off by %s", n, offset), func() bool {
			header, err := r.fetchJSON(n, "/v1/status", new(status))
			date, dateErr := http.ParseTime(header.Get("Date"))
			return err == nil && dateErr == nil && (time.Until(date)-offset).Abs() < time.Minute
		})
	}
}
