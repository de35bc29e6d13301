package scale_test

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// readAnonymousMemory returns 0 for a process that has exited.
func readAnonymousMemory(processID int) (size uint64) {
	if process, err := procfs.NewProc(processID); err == nil {
		status, _ := process.NewStatus()
		size = status.RssAnon
	}
	return size
}

// trackPeakMemory samples the anonymous memory of node until its process exits.
func trackPeakMemory(node *devcluster.Node) *atomic.Uint64 {
	peakSize, processID := new(atomic.Uint64), node.PID
	go func() {
		for size := uint64(1); size > 0; time.Sleep(10 * time.Millisecond) {
			size = readAnonymousMemory(processID)
			peakSize.Store(max(peakSize.Load(), size))
		}
	}()
	return peakSize
}

func readMetric(t testing.TB, node *devcluster.Node, name string) (value float64) {
	t.Helper()
	response, err := testutil.HTTPClient.Get("http://" + node.HTTP + "/metrics")
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if _, err := fmt.Sscanf(lines.Text(), name+" %g", &value); err == nil {
			return value
		}
	}
	t.Fatalf("%s has no metric %s", node.Name, name)
	return 0
}

func streamRules(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	importLines(t, cluster, func(output io.Writer) error { return writeRules(output, rulePrefix, 1) })
}

// importLines imports the JSON Lines of write without a file, and without a time limit.
func importLines(t *testing.T, cluster *testcluster.Cluster, write func(io.Writer) error) {
	t.Helper()
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(write(writer)) }()
	command := exec.CommandContext(t.Context(), testcluster.GetExecutable(), "import", "--non-atomic")
	command.Env, command.Stdin = cluster.Environment, reader
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("import failed: %v\n%s", err, output)
	}
}

func logReadCost(t *testing.T, cluster *testcluster.Cluster, node *devcluster.Node) {
	t.Helper()
	const cpuMetric = "process_cpu_seconds_total"
	connection, random := cluster.NewClient(node), rand.New(rand.NewPCG(3, 3))
	requestCount, initialSeconds := min(*keyCount/100+1, 10_000), readMetric(t, node, cpuMetric)
	for range requestCount {
		if version, err := sampleRules(t.Context(), connection, random); err != nil || version != 1 {
			t.Fatalf("%s returned version %d (error: %v), expected 1", node.Name, version, err)
		}
	}
	t.Logf("%s: %.0f µs of CPU per read of 100 random keys", node.Name,
		(readMetric(t, node, cpuMetric)-initialSeconds)*1e6/float64(requestCount))
}

func TestLargeStateSurvivesRestart(t *testing.T) {
	cluster := testcluster.Start(t, 1, 1)
	var peakSizes []*atomic.Uint64
	for _, node := range cluster.Nodes {
		peakSizes = append(peakSizes, trackPeakMemory(node))
	}
	logDuration(t, "import", func() { streamRules(t, cluster) })
	replica := cluster.NewClient(cluster.Nodes[1])
	testcluster.WaitUntil(t, "the replica has the import", func() bool {
		_, err := replica.Get(t.Context(), formatKey(rulePrefix, 0), client.WithLinearizable())
		return err == nil
	})

	for i, node := range cluster.Nodes {
		t.Logf("%s: peak anonymous memory %d MiB", node.Name, peakSizes[i].Load()>>20)
		// The retention is also the checkpoint interval, so this forces a checkpoint.
		node.Command = append(node.Command, "--log-retention", "1s")
		logDuration(t, node.Name+": restart after the import", func() { restartNode(t, node) })
	}
	for _, node := range cluster.Nodes {
		for readMetric(t, node, "epilog_store_base_keys") < float64(*keyCount) ||
			readMetric(t, node, "epilog_store_checkpoint_pending") > 0 {
			time.Sleep(100 * time.Millisecond) // The duration grows with -keys, so only -timeout bounds it.
		}
	}
	for _, node := range cluster.Nodes {
		t.Logf("%s: checkpoint of %.0f MiB in %.2f s", node.Name,
			readMetric(t, node, "epilog_store_base_bytes")/(1<<20),
			readMetric(t, node, "epilog_store_last_checkpoint_duration_seconds"))
		logDuration(t, node.Name+": restart after the checkpoint", func() { restartNode(t, node) })
		logReadCost(t, cluster, node)
		t.Logf("%s: anonymous memory %d MiB", node.Name, readAnonymousMemory(node.PID)>>20)
	}
}
