package faults

import (
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
)

// slowReplicaCount replicas of a group share their only core with a busy process.
const slowReplicaCount = 4

// pinnedCount gives the nodes of concurrent scenarios different cores.
var pinnedCount atomic.Int64

func (r *run) listSlowReplicas() []*node { return r.replicas[len(r.replicas)-slowReplicaCount:] }

func (r *run) listFastReplicas() []*node { return excludeNodes(r.replicas, r.listSlowReplicas()...) }

// pinToBusyCore confines n to one core, beside a process of normal priority that never sleeps.
func (r *run) pinToBusyCore(n *node) {
	core := (os.Getpid()*slowReplicaCount + int(pinnedCount.Add(1))) % runtime.NumCPU()
	prefix := []string{"taskset", "--cpu-list", strconv.Itoa(core)}
	r.skipOnError(runCommand(prefix[0], append(prefix[1:], "true")...))
	n.Command = slices.Concat(prefix, n.Command)
	// The loop also ends if this process is killed.
	busy := exec.Command(prefix[0], append(prefix[1:], "sh", "-c", "while kill -0 $PPID; do :; done")...)
	r.requireNoError(busy.Start())
	r.addCleanup(func() error {
		defer func() { _ = busy.Wait() }() // It reports the signal.
		return busy.Process.Kill()
	})
}

func (r *run) pinSlowReplicas() {
	for _, n := range r.listSlowReplicas() {
		r.pinToBusyCore(n)
	}
}
