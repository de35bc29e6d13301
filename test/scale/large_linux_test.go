package scale_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/cli/ruleset/input"
	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/test/testcluster"
)

var (
	itemSize     = flag.Int("item-size", 750, "mean bytes of a key and its value in BenchmarkLargeStore")
	isShuffled   = flag.Bool("shuffle", false, "import the keys in random order")
	loadDuration = flag.Duration("load", 0, "how long to write 3,000 evenly spread changes a second after the import")
	logRetention = flag.Duration("retention", 10*time.Minute, "log-retention of the nodes")
	replicaPath  = flag.String("replica-directory", "", "the replica's data directory, to use another disk")
	replicaShell = flag.String("replica-wrapper", "", "a command that executes the replica, to limit its resources")
)

// writeDataset writes the initial keys as JSON Lines. Several cores generate them, so the import sets the pace.
func writeDataset(ctx context.Context, output io.Writer, data dataset.Dataset, atMiddle func()) error {
	const batchRowCount, pendingBatchCount = 1000, 8
	batches := make(chan chan []byte, pendingBatchCount)
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	go func() {
		defer close(batches)
		for first := uint64(0); first < data.KeyCount && ctx.Err() == nil; first += batchRowCount {
			result := make(chan []byte, 1)
			batches <- result
			go func() {
				var key, value []byte
				text := (*buffers.Get().(*[]byte))[:0]
				for row := first; row < min(first+batchRowCount, data.KeyCount); row++ {
					id := dataset.NewKeyID(row, dataset.Initial)
					if *isShuffled {
						id = dataset.NewKeyID(data.ScatterRank(row), dataset.Initial)
					}
					key = data.AppendKey(key[:0], id)
					value = data.AppendValue(value[:0], id, 0, data.ChooseValueSize(id, 0))
					text = input.AppendRecord(text, string(key), value, time.Time{})
				}
				result <- text
			}()
		}
	}()
	var err error
	remainingCount := data.KeyCount / batchRowCount / 2
	for result := range batches {
		text := <-result
		if remainingCount--; remainingCount == 0 && atMiddle != nil {
			atMiddle()
		}
		if err == nil {
			_, err = output.Write(text)
		}
		buffers.Put(&text)
	}
	return err
}

// importDataset runs `epilog import --non-atomic` on a pipe, without a time limit. It calls atMiddle, which
// may be nil, once it has written half of the input.
func importDataset(t testing.TB, cluster *testcluster.Cluster, data dataset.Dataset, atMiddle func()) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var output strings.Builder
	command := exec.CommandContext(ctx, testcluster.GetExecutable(), "import", "--non-atomic")
	command.Env, command.Stdout, command.Stderr = cluster.Environment, &output, &output
	pipe, err := command.StdinPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, command.Start())
	go func() {
		_ = writeDataset(ctx, pipe, data, atMiddle) // It fails only if the command has.
		pipe.Close()
	}()
	if err := command.Wait(); err != nil {
		return fmt.Errorf("import: %w\n%s", err, &output)
	}
	t.Logf("%s; the command used %.0f s of CPU", strings.TrimSpace(output.String()),
		(command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds())
	return nil
}

// checkRows requires that node has the given rows, with valid values.
func checkRows(t testing.TB, connection *client.Client, data dataset.Dataset, rows []uint64) {
	t.Helper()
	validator := dataset.Validator{Dataset: data}
	for batch := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(rows))), 100) {
		var keys []string
		for _, row := range batch {
			keys = append(keys, string(data.AppendKey(nil, dataset.NewKeyID(row, dataset.Initial))))
		}
		page, err := connection.Read(t.Context(), keys, client.WithLinearizable())
		testutil.RequireNoError(t, err)
		if len(page.Items) != len(keys) {
			t.Fatalf("read %d keys, expected %d", len(page.Items), len(keys))
		}
		for i, item := range page.Items {
			_, err := validator.ValidateAnswer(dataset.NewKeyID(batch[i], dataset.Initial), item.Value, true)
			testutil.RequireNoError(t, err)
		}
	}
}

func measureDirectory(directory string) (size uint64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil { // The node removes files meanwhile.
			if status, err := entry.Info(); err == nil {
				size += uint64(status.Size())
			}
		}
		return nil
	})
	return size
}

// usageMeter reports what a node's process has used since the previous report.
type usageMeter struct {
	node                 *devcluster.Node
	peakMemory, peakDisk *atomic.Uint64
	cpuSeconds           float64
	writtenSize          int64
}

func startUsageMeter(t testing.TB, node *devcluster.Node) *usageMeter {
	m := &usageMeter{node: node, peakMemory: trackPeakMemory(node), peakDisk: new(atomic.Uint64)}
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Second) {
			m.peakDisk.Store(max(m.peakDisk.Load(), measureDirectory(node.DataDirectory)))
		}
	}()
	return m
}

func (m *usageMeter) logUsage(t testing.TB) {
	process, err := procfs.NewProc(m.node.PID)
	testutil.RequireNoError(t, err)
	counters, err := process.IO()
	testutil.RequireNoError(t, err)
	cpuSeconds := readMetric(t, m.node, "process_cpu_seconds_total")
	// Removing a file subtracts its unwritten pages, also those of an earlier report. A tmpfs counts nothing.
	writtenSize := int64(counters.WriteBytes) - counters.CancelledWriteBytes
	fmt.Printf("  %s: %.0f s of CPU, %d MB to the disk, peaks of %d MiB of anonymous memory and %d MB of files; "+
		"so far %.0f checkpoints wrote %.0f MB, the last in %.1f s, and it has %.0f MB\n",
		m.node.Name, cpuSeconds-m.cpuSeconds, (writtenSize-m.writtenSize)/1e6, m.peakMemory.Swap(0)>>20,
		m.peakDisk.Swap(0)/1e6, readMetric(t, m.node, "epilog_store_checkpoints_total"),
		readMetric(t, m.node, "epilog_store_checkpoint_written_bytes_total")/1e6,
		readMetric(t, m.node, "epilog_store_last_checkpoint_duration_seconds"),
		readMetric(t, m.node, "epilog_store_base_bytes")/1e6)
	m.cpuSeconds, m.writtenSize = cpuSeconds, writtenSize
}

// writeRatedLoad writes for -load, and prints how long each write took from its schedule until replica served it.
func writeRatedLoad(t testing.TB, voters, replica *client.Client, data dataset.Dataset) {
	const interval, changesPerTxn = 10 * time.Millisecond, 30
	var group sync.WaitGroup
	latencies, random := make([]time.Duration, *loadDuration/interval), rand.New(rand.NewPCG(1, 2))
	startTime := time.Now()
	for number := range latencies {
		var txn client.Txn
		for range changesPerTxn {
			id, version := dataset.NewKeyID(random.Uint64N(data.KeyCount), dataset.Initial), uint64(number+1)
			txn.Ops = append(txn.Ops, client.Op{
				Kind: client.OpPut, Key: string(data.AppendKey(nil, id)),
				Value: data.AppendValue(nil, id, version, data.ChooseValueSize(id, version)),
			})
		}
		scheduledAt := startTime.Add(time.Duration(number) * interval)
		time.Sleep(time.Until(scheduledAt))
		group.Go(func() {
			result, err := voters.CommitTxn(t.Context(), txn)
			if err == nil {
				_, err = replica.Get(t.Context(), txn.Ops[0].Key, client.WithMinIndex(result.Index))
			}
			if latencies[number] = time.Since(scheduledAt); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	slices.Sort(latencies)
	fmt.Printf("%s of load: until the replica serves a write, p50 %s, p99 %s, maximum %s\n", *loadDuration,
		latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1])
}

// BenchmarkLargeStore imports the benchmark's data into one voter and one replica, with the limits that
// docs/reference/large-operations.md gives for a bulk load. It then writes the rated load, and restarts both.
func BenchmarkLargeStore(b *testing.B) {
	cluster := testcluster.Start(b, 1, 1, withLogRetention(*logRetention))
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	voter.Command = testcluster.ReplaceFlags(voter.Command,
		"--max-log-mbit", "2000", "--max-keys-per-second", "2000000")
	if *replicaPath != "" {
		replica.DataDirectory = *replicaPath
		replica.Command = testcluster.ReplaceFlags(replica.Command, "--data-dir", *replicaPath)
	}
	replica.Command = append(strings.Fields(*replicaShell), replica.Command...)
	var meters []*usageMeter
	for _, node := range cluster.Nodes {
		restartNode(b, node)
		meters = append(meters, startUsageMeter(b, node))
	}
	cluster.RequireSuccess("limits", "set", "--changes-per-second", "500000", "--bytes-per-second", "100MB")

	data := dataset.Dataset{Seed: 1, KeyCount: uint64(*keyCount), MeanItemSize: *itemSize}
	sampledRows := make([]uint64, 10_000)
	for i := range sampledRows {
		sampledRows[i] = data.ScatterRank(uint64(i))
	}
	startTime := time.Now()
	testutil.RequireNoError(b, importDataset(b, cluster, data, nil))
	checkRows(b, cluster.NewClient(replica), data, sampledRows[:1])
	b.ReportMetric(time.Since(startTime).Seconds(), "import-s")
	fmt.Printf("import until the replica serves it: %.1f s\n", time.Since(startTime).Seconds())
	for _, meter := range meters {
		meter.logUsage(b)
	}
	if *loadDuration > 0 {
		writeRatedLoad(b, cluster.NewClient(voter), cluster.NewClient(replica), data)
		for _, meter := range meters {
			meter.logUsage(b)
		}
	}
	for _, node := range cluster.Nodes {
		deltaSize := readMetric(b, node, "epilog_store_delta_bytes")
		node.Kill()
		startTime := time.Now()
		testcluster.StartNodes(b, node)
		fmt.Printf("%s: restart in %.2f s, with %.0f MB of values to replay\n", node.Name,
			time.Since(startTime).Seconds(), deltaSize/1e6)
		checkRows(b, cluster.NewClient(node), data, sampledRows)
	}
}

func TestImportSurvivesAnElection(t *testing.T) {
	cluster := testcluster.Start(t, 3, 1)
	data := dataset.Dataset{Seed: 1, KeyCount: uint64(2 * *keyCount), MeanItemSize: *itemSize}
	replica, rows := cluster.NewClient(cluster.Nodes[3]), make([]uint64, data.KeyCount)
	for row := range rows {
		rows[row] = uint64(row)
	}
	// The input pauses at its middle only until the leader is dead, so batches are in flight at the kill.
	killLeader := func() {
		for _, node := range cluster.Nodes {
			if status, err := cluster.NewClient(node).GetStatus(t.Context()); err == nil && status.IsLeader {
				node.Kill()
				return
			}
		}
		t.Error("no voter leads")
	}
	testutil.RequireNoError(t, importDataset(t, cluster, data, killLeader))
	checkRows(t, replica, data, rows)
}
