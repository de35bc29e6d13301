package faults

import (
	"bytes"
	"fmt"
	"math/big"
	"os"
	"os/exec"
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

// listAllowedCores returns the cores of this process's affinity mask.
func (r *run) listAllowedCores() (cores []int) {
	output, err := exec.Command("taskset", "--pid", strconv.Itoa(os.Getpid())).Output()
	r.skipOnError(err)
	var mask big.Int
	_, err = fmt.Sscanf(string(output[bytes.LastIndexByte(output, ':')+1:]), "%x", &mask)
	r.requireNoError(err)
	for core := range mask.BitLen() {
		if mask.Bit(core) == 1 {
			cores = append(cores, core)
		}
	}
	return cores
}

// pinToBusyCore confines n to one core, beside a process of normal priority that never sleeps.
func (r *run) pinToBusyCore(n *node) {
	cores := r.listAllowedCores()
	core := cores[(os.Getpid()*slowReplicaCount+int(pinnedCount.Add(1)))%len(cores)]
	prefix := []string{"taskset", "--cpu-list", strconv.Itoa(core)}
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
