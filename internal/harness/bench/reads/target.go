package reads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/driver/epilog"
	"github.com/hulvane/epilog/internal/harness/bench/host"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

const (
	// startTimeout is several times what etcd needs to index 4 million keys on one core.
	startTimeout = 5 * time.Minute
	pollInterval = 10 * time.Millisecond
)

// Layout is how a system is deployed. The first node takes the writes, and the
// second, which only follows it, is measured.
type Layout struct {
	VoterCount, ReplicaCount int
	// AbsentReplicaCount sites never start. They are in another region, so that no node
	// waits for them as its parents or sources.
	AbsentReplicaCount             int
	respPortOffset, etcdPortOffset int
	arguments                      []string
}

// Layouts has an entry for each system that Run can measure.
var Layouts = map[string]Layout{
	// Epilog's third node is the embedded replica, and later the receiver of a snapshot.
	// The admission limits are raised for Options.InitialChangeCount.
	// The leader batches by the size of the roster. 32 sites, of which 30 never start, make
	// it batch as for a large fleet.
	Epilog: {
		1, 2, 30, epilog.RESPPortOffset, epilog.EtcdPortOffset,
		[]string{"--max-log-mbit=200", "--max-keys-per-second=100000"},
	},
	// The backlog spares a restarted replica a full resynchronization.
	Valkey: {VoterCount: 1, ReplicaCount: 1, arguments: []string{"--repl-backlog-size", "4gb"}},
	Etcd:   {VoterCount: 2, etcdPortOffset: 1},
}

// target is one deployed system.
type target struct {
	host.Config
	benchmark        *benchmark
	layout           Layout
	primary, replica plan.Node
	// reader is a client of replica.
	reader  driver.Client
	writer  *writer
	servers map[plan.Node]host.Server
	// firstCPU starts the CPUs that only replica uses.
	firstCPU int
	// warmCoreCount is the core count of replica, or 0 unless it has been warmed up.
	warmCoreCount    int
	numberedKeyCount uint64
	keySourceCount   atomic.Uint64
}

func newTarget(b *benchmark, deployment host.Config) *target {
	nodes := deployment.Plan.Nodes
	return &target{
		Config: deployment, benchmark: b, firstCPU: b.firstCPU + len(b.targets)*b.maxCoreCount,
		layout: Layouts[deployment.Plan.System], primary: nodes[0], replica: nodes[1],
		reader: deployment.System.Connect(nodes[1]), servers: map[plan.Node]host.Server{},
		writer: newWriter(deployment.System.Connect(nodes[0]), deployment.Plan.Dataset, b.ChangesPerSecond),
	}
}

func (t *target) prepare(ctx context.Context) error {
	if err := cmp.Or(t.removeAbsentNodes(ctx), host.Preload(ctx, t.Config)); err != nil {
		return err
	}
	for _, node := range t.Plan.Nodes {
		if err := t.restartNode(node, t.benchmark.generatorCPUs); err != nil {
			return err
		}
	}
	err := t.waitUntilCurrent(ctx, t.Plan.Nodes...)
	if err == nil && t.Plan.System == Epilog {
		if err = t.writer.sendInBulk(ctx, t.benchmark.InitialChangeCount); err == nil {
			err = t.waitUntilCurrent(ctx, t.Plan.Nodes...)
		}
		t.stopNode(t.getSpareNode())
	}
	if err != nil {
		return fmt.Errorf("prepare %s: %w", t.Plan.System, err)
	}
	return pinProcess(ctx, t.servers[t.primary].PID(), t.benchmark.otherNodeCPUs)
}

// removeAbsentNodes drops the sites that never start from the plan. It holds their
// peer ports until ctx ends, so that probes of them reach no other program.
func (t *target) removeAbsentNodes(ctx context.Context) error {
	const maxRunningCount = 3
	for ; len(t.Plan.Nodes) > maxRunningCount; t.Plan.Nodes = t.Plan.Nodes[:len(t.Plan.Nodes)-1] {
		socket, err := net.ListenPacket("udp", t.Plan.Nodes[len(t.Plan.Nodes)-1].GetPeerAddress(epilog.PeerPortOffset))
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { socket.Close() })
	}
	return nil
}

func (t *target) getSpareNode() plan.Node { return t.Plan.Nodes[2] }

func (t *target) close() {
	for node := range t.servers {
		t.stopNode(node)
	}
	t.reader.Close()
	t.writer.close()
}

func (t *target) stopNode(node plan.Node) {
	if server, isRunning := t.servers[node]; isRunning {
		server.Kill()
		delete(t.servers, node)
	}
}

// restartNode pins the process from its start, since runtimes size themselves then.
func (t *target) restartNode(node plan.Node, cpus cpuSet, arguments ...string) error {
	t.stopNode(node)
	unpinned := t.System.BuildCommand(node)
	command := exec.Command("taskset",
		slices.Concat([]string{"--cpu-list", cpus.String()}, unpinned.Args, t.layout.arguments, arguments)...)
	command.Env = unpinned.Env
	server, err := host.StartServer(command, t.GetNodeDirectory(node), t.benchmark.fail)
	if err == nil {
		t.servers[node] = server
	}
	return err
}

// restartReplica kills the measured node and returns once it is current again. The
// sample is the time from its start to its first correct answer.
func (t *target) restartReplica(ctx context.Context, coreCount int, arguments ...string) (sample, error) {
	switch t.Plan.System {
	case Epilog:
		arguments = append(arguments, "--etcd", t.replica.GetLoopbackAddress(epilog.EtcdPortOffset),
			"--etcd-mode", "cache")
	case Valkey:
		arguments = append(arguments, "--io-threads", strconv.Itoa(coreCount))
	}
	t.stopNode(t.replica)
	t.reader.Close()
	t.reader, t.warmCoreCount = t.System.Connect(t.replica), 0
	start := time.Now()
	if err := t.restartNode(t.replica, cpuSet{t.firstCPU, coreCount}, arguments...); err != nil {
		return sample{}, err
	}
	id := dataset.NewKeyID(0, dataset.Initial)
	err := t.pollNode(ctx, t.replica, func(ctx context.Context, client driver.Client) error {
		values, _, err := client.Read(ctx, []string{string(t.Plan.Dataset.AppendKey(nil, id))}, 0)
		if err == nil {
			_, err = (&dataset.Validator{Dataset: t.Plan.Dataset}).ValidateAnswer(id, values[0], values[0] != nil)
		}
		return err
	})
	if err != nil {
		return sample{}, err
	}
	elapsed := time.Since(start)
	return sample{elapsed: elapsed, serverCores: t.readCPUTime().Seconds() / elapsed.Seconds()},
		t.waitUntilCurrent(ctx, t.replica)
}

func (t *target) readCPUTime() time.Duration { return host.ReadCPUTime(t.servers[t.replica].PID()) }

// waitUntilCurrent returns once the primary leads and nodes serve a new write.
func (t *target) waitUntilCurrent(ctx context.Context, nodes ...plan.Node) error {
	var writtenIndex uint64
	err := t.pollNode(ctx, t.primary, func(ctx context.Context, client driver.Client) error {
		status, err := client.GetStatus(ctx)
		if err != nil || !status.IsLeader {
			return cmp.Or(err, errors.New("the node is not the leader"))
		}
		writtenIndex, err = t.writer.sendNext(ctx)
		return err
	})
	for i := 0; i < len(nodes) && err == nil; i++ {
		err = t.waitForIndex(ctx, nodes[i], writtenIndex)
	}
	return err
}

func (t *target) waitForIndex(ctx context.Context, node plan.Node, minIndex uint64) error {
	return t.pollNode(ctx, node, func(ctx context.Context, client driver.Client) error {
		_, index, err := client.Read(ctx, nil, 0)
		if err == nil && index < minIndex {
			err = fmt.Errorf("index is %d, expected at least %d", index, minIndex)
		}
		return err
	})
}

// pollNode calls check until it succeeds. Each attempt has a new client, so that no
// reconnection backoff adds to the wait.
func (t *target) pollNode(ctx context.Context, node plan.Node, check func(context.Context, driver.Client) error) error {
	const attemptTimeout = 500 * time.Millisecond
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(pollInterval) {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		client := t.System.Connect(node)
		err := check(attemptContext, client)
		client.Close()
		cancel()
		if err == nil {
			return nil
		} else if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("wait for %s of %s: %w", node.Name, t.Plan.System, err)
		}
	}
}

// measureFunc runs one round of a case.
type measureFunc func(ctx context.Context, measured *target) (sample, error)

func (t *target) measureDuringWrites(ctx context.Context, measure measureFunc) (sample, error) {
	stopWrites := t.writer.startLoad(ctx)
	start, initialCPUTime, initialGeneratorTime := time.Now(), t.readCPUTime(), host.ReadCPUTime(os.Getpid())
	initialTicks := host.ReadMachineTicks()
	result, err := measure(ctx, t)
	ticks := host.ReadMachineTicks().Subtract(initialTicks)
	result.stealPercent = 100 * ticks.Hypervisor / max(1, ticks.Busy)
	generatorTime := host.ReadCPUTime(os.Getpid()) - initialGeneratorTime
	result.generatorCores = generatorTime.Seconds() / time.Since(start).Seconds()
	result.serverCores = cmp.Or(result.serverCores,
		(t.readCPUTime()-initialCPUTime).Seconds()/time.Since(start).Seconds())
	return result, cmp.Or(err, stopWrites(), ctx.Err())
}
