package render

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

// maxNginxProcessCount is NGX_MAX_PROCESSES. A reload past it stops the current workers without starting others.
const maxNginxProcessCount = 1024

// procDirectory is where Linux describes the processes. Elsewhere, no process is visible.
const procDirectory = procfs.DefaultMountPoint

// nginxNames are those under which nginx runs, and which it sends in the header Server.
var nginxNames = []string{"nginx", "openresty"}

var errNginxInvisible = errors.New("nginx's processes are not visible, so its old workers could accumulate until " +
	"it stops answering; set worker_shutdown_timeout and pass --trust-reload, or on Linux run render in its PID " +
	"namespace")

var signalMaskPattern = regexp.MustCompile(`(?m)^(SigBlk|SigCgt):\s*([0-9a-f]+)$`)

// proxyProcess is a running process of a proxy.
type proxyProcess struct {
	procfs.Proc
	stat      procfs.ProcStat
	arguments []string
}

// listProcesses returns the processes under directory whose name contains one of names.
func listProcesses(directory string, names ...string) (processes []proxyProcess) {
	fileSystem, err := procfs.NewFS(directory)
	if err != nil {
		return nil
	}
	all, _ := fileSystem.AllProcs()
	for _, process := range all {
		// Each read fails if the process has exited meanwhile.
		if command, err := process.Comm(); err != nil || !containsAny(command, names) {
			continue
		}
		if stat, err := process.Stat(); err == nil && stat.State != "Z" {
			arguments, _ := process.CmdLine()
			processes = append(processes, proxyProcess{process, stat, arguments})
		}
	}
	return processes
}

func containsAny(text string, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(text, name) })
}

// findHAProxyReload reports whether a process is about to take over from the worker whose own ID is workerID, and
// whether that worker is visible at all.
//
// Such a process may have read the map's file before the last change, while the worker still accepts that change and
// cannot tell that it is being replaced. It is one of:
//   - The worker's master, which before HAProxy 3.1 reads the configuration itself. It blocks SIGUSR2, the request for
//     a reload, before it executes itself again, and handles it only after it has started the new worker.
//   - A later child of that master.
//   - A process that names the worker in its arguments, after -sf or -st.
//
// The master is checked first, so a reload that moves from the first case to the second is not missed.
func findHAProxyReload(directory, workerID string) (isReloading, isVisible bool) {
	const name = "haproxy"
	processes := listProcesses(directory, name)
	for _, worker := range processes {
		if !worker.hasOwnID(workerID) {
			continue
		}
		isVisible = true
		hasMaster := slices.ContainsFunc(processes, worker.isWorkerOf)
		if hasMaster && !handlesSignal(directory, worker.stat.PPID, syscall.SIGUSR2) {
			return true, true
		}
		if slices.ContainsFunc(listProcesses(directory, name), func(p proxyProcess) bool {
			isLater := cmp.Or(cmp.Compare(p.stat.Starttime, worker.stat.Starttime), cmp.Compare(p.PID, worker.PID)) > 0
			isSibling := hasMaster && p.stat.PPID == worker.stat.PPID
			return isLater && (isSibling || slices.Contains(p.arguments, workerID))
		}) {
			return true, true
		}
	}
	return false, isVisible
}

// isWorkerOf tells a master from another parent, such as a script. A worker is a fork, so it has the same first
// argument. A master has no arguments for a moment while it executes itself again.
func (p proxyProcess) isWorkerOf(parent proxyProcess) bool {
	return parent.PID == p.stat.PPID &&
		(len(parent.arguments) == 0 || len(p.arguments) == 0 || parent.arguments[0] == p.arguments[0])
}

// hasOwnID compares id with the one that the process has in its own namespace, as in a container.
func (p proxyProcess) hasOwnID(id string) bool {
	if status, err := p.NewStatus(); err == nil && len(status.NSpids) > 0 {
		return strconv.FormatUint(status.NSpids[len(status.NSpids)-1], 10) == id
	}
	return strconv.Itoa(p.PID) == id
}

// handlesSignal reports whether the process has a handler for signal, and does not block it. procfs omits these masks.
func handlesSignal(directory string, processID int, signal syscall.Signal) bool {
	status, _ := os.ReadFile(filepath.Join(directory, strconv.Itoa(processID), "status"))
	isInMask := map[string]bool{}
	for _, match := range signalMaskPattern.FindAllStringSubmatch(string(status), -1) {
		mask, _ := strconv.ParseUint(match[2], 16, 64)
		isInMask[match[1]] = mask>>(signal-1)&1 == 1
	}
	return isInMask["SigCgt"] && !isInMask["SigBlk"]
}

// checkNginxProcesses fails if the file's nginx has so many old workers that a reload could stop it, or if they
// cannot be counted.
//
// An old worker stays while it has an open response, without a bound unless worker_shutdown_timeout is set. The check
// leaves room for one more reload than render's, so that an operator can still set that directive.
func (f *File) checkNginxProcesses(ctx context.Context, directory string) error {
	if f.ReloadCommand == "" {
		return nil
	}
	processes := listProcesses(directory, nginxNames...)
	// A single run cannot accumulate workers. The second search finds an nginx that has started meanwhile.
	needsCount := f.isWatched && f.ProbeURL != "" && !f.TrustsReload
	if needsCount && len(processes) == 0 && f.isNginxAnswering(ctx) &&
		len(listProcesses(directory, nginxNames...)) == 0 {
		return errNginxInvisible
	}
	childCounts, oldCounts := map[int]int{}, map[int]int{}
	for _, process := range processes {
		childCounts[process.stat.PPID]++
		if strings.Contains(strings.Join(process.arguments, " "), "is shutting down") {
			oldCounts[process.stat.PPID]++
		}
	}
	for _, master := range processes {
		childCount, oldCount := childCounts[master.PID], oldCounts[master.PID]
		isFull := oldCount > 0 && childCount+2*(childCount-oldCount) > maxNginxProcessCount
		if isFull && f.isOwnNginx(directory, master) {
			return fmt.Errorf("nginx (process %d) has %d old workers, and stops at %d processes; "+
				"set worker_shutdown_timeout, or end their connections", master.PID, oldCount, maxNginxProcessCount)
		}
	}
	return nil
}

// isOwnNginx reports whether master listens at the port of ProbeURL. If that is unknown, the reload command decides.
func (f *File) isOwnNginx(directory string, master proxyProcess) bool {
	const listenState = 0x0a
	fileSystem, _ := procfs.NewFS(directory) // listProcesses has succeeded with it.
	probe, parseErr := url.Parse(f.ProbeURL)
	descriptors, err := master.FileDescriptorTargets()
	if parseErr != nil || probe.Port() == "" || err != nil {
		return containsAny(f.ReloadCommand, nginxNames)
	}
	ipv4Sockets, _ := fileSystem.NetTCP()  //nolint:staticcheck // Netlink is faster, but this runs only at the limit.
	ipv6Sockets, _ := fileSystem.NetTCP6() //nolint:staticcheck // The same.
	for _, socket := range append(ipv4Sockets, ipv6Sockets...) {
		isProbeListener := socket.St == listenState && strconv.FormatUint(socket.LocalPort, 10) == probe.Port()
		if isProbeListener && slices.Contains(descriptors, fmt.Sprintf("socket:[%d]", socket.Inode)) {
			return true
		}
	}
	return false
}
