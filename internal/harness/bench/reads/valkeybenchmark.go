package reads

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
)

// measureWithValkeyBenchmark checks this package's load generator against Valkey's
// own, which reads uniformly from keys of a fixed form and verifies no values.
func measureWithValkeyBenchmark(depth int) measureFunc {
	return func(ctx context.Context, measured *target) (sample, error) {
		keyCount := measured.Plan.Dataset.KeyCount / 10
		if err := measured.addNumberedKeys(ctx, keyCount); err != nil {
			return sample{}, err
		}
		// The program takes a request count. These rates per core make it run for about Duration.
		connectionCount, typicalRate := clientCount, 60_000.0
		if depth > 1 {
			connectionCount, typicalRate = pipelinedClientCount, 600_000
		}
		requestCount := uint64(typicalRate * float64(measured.warmCoreCount) * measured.benchmark.Duration.Seconds())
		_, port, _ := net.SplitHostPort(measured.getRESPAddress())
		command := exec.CommandContext(ctx, filepath.Join(measured.BinaryDirectory,
			"valkey-benchmark"), "-p", port, "-t", "get", "--csv", "--threads", "8",
			"-r", fmt.Sprint(keyCount), "-n", fmt.Sprint(requestCount), "-P", fmt.Sprint(depth), "-c",
			fmt.Sprint(connectionCount))
		if measured.Plan.System == Valkey {
			command.Args = append(command.Args, "-a", measured.Plan.ID)
		}
		initialCPUTime := measured.readCPUTime()
		output, err := command.Output()
		if err != nil {
			return sample{}, fmt.Errorf("run %s: %w", command.Path, err)
		}
		result, err := parseValkeyBenchmark(output, requestCount)
		result.serverCores = (measured.readCPUTime() - initialCPUTime).Seconds() / result.elapsed.Seconds()
		return result, err
	}
}

func parseValkeyBenchmark(output []byte, requestCount uint64) (sample, error) {
	const rateColumn, p99Column = 1, 6
	rows, err := csv.NewReader(bytes.NewReader(output)).ReadAll()
	if err != nil || len(rows) != 2 || len(rows[1]) <= p99Column {
		return sample{}, fmt.Errorf("valkey-benchmark printed %q, expected a CSV header and one row", output)
	}
	rate, err := strconv.ParseFloat(rows[1][rateColumn], 64)
	elapsed := time.Duration(float64(requestCount) / rate * float64(time.Second))
	return sample{keyCount: requestCount, elapsed: elapsed, note: "p99 " + rows[1][p99Column]}, err
}

// addNumberedKeys writes the keys that valkey-benchmark reads, unless it has before.
func (t *target) addNumberedKeys(ctx context.Context, keyCount uint64) error {
	const batchSize, valueSize = 250, 700
	for t.numberedKeyCount < keyCount {
		var ops []driver.Op
		for ; len(ops) < batchSize && t.numberedKeyCount < keyCount; t.numberedKeyCount++ {
			value := t.Plan.Dataset.AppendValue(nil, dataset.NewKeyID(t.numberedKeyCount, dataset.Initial), 0,
				valueSize)
			ops = append(ops, driver.Op{Key: fmt.Sprintf("key:%012d", t.numberedKeyCount), Value: value})
		}
		index, err := t.writer.client.Write(ctx, "", ops)
		if err == nil && t.numberedKeyCount == keyCount {
			err = t.waitForIndex(ctx, t.replica, index)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
