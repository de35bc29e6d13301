package command

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/host"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

type throughputCommand struct {
	serverFlags
	Voters    int           `default:"5" help:"Number of voters."`
	Writers   int           `default:"500" help:"Concurrent writers, each with one put in flight."`
	Clients   int           `default:"1" help:"Clients that the writers share. A gRPC client is one connection; the others open one for each writer."`
	Protocol  string        `enum:"http,http-txn,resp,etcd" default:"http" help:"Protocol of the writes to Epilog: ${enum}. http is PUT /v1/kv, and http-txn is POST /v1/txn through Go's HTTP client."`
	ValueSize int           `default:"700" help:"Bytes in each value."`
	Duration  time.Duration `default:"10s" help:"How long to write."`
	TempDir   string        `type:"existingdir" placeholder:"DIR" help:"Where to keep the voters' data during the run. It should be on a real disk (default: the temporary directory)."`
	JSON      bool          `name:"json" help:"Print JSON instead of text."`
}

func (*throughputCommand) Help() string {
	return "Example:\n\n  epilog-bench throughput --writers 500 --duration 30s"
}

func (c *throughputCommand) Run(ctx context.Context, registry driver.Registry) error {
	directory, err := os.MkdirTemp(c.TempDir, "epilog-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	config, err := c.createDeployment(ctx, registry, directory)
	if err != nil {
		return err
	}
	reduceCollections()
	result, err := host.MeasureThroughput(ctx, config, host.ThroughputOptions{
		WriterCount: c.Writers, ClientCount: c.Clients, ValueSize: c.ValueSize, Duration: c.Duration,
	})
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		_, err = fmt.Printf("%s, %d voters, %d writers: %.0f writes/s, p50 %.1f ms, p99 %.1f ms; %.1f server cores, "+
			"%.1f generator cores\n",
			c.System, c.Voters, c.Writers, result.WritesPerSecond, result.P50Ms, result.P99Ms, result.ServerCores,
			result.GeneratorCores)
	}
	if result.Errors.Count > 0 {
		return fmt.Errorf("%d writes failed, first with: %s", result.Errors.Count, result.Errors.Examples[0])
	}
	return err
}

func (c *throughputCommand) createDeployment(
	ctx context.Context, registry driver.Registry, directory string,
) (host.Config, error) {
	return c.deployOnLoopback(ctx, registry, directory, plan.Settings{
		System: c.System, Dataset: dataset.Dataset{Seed: 1, KeyCount: 100, MeanItemSize: 750},
		LogRetention: 10 * time.Minute, BasePort: c.BasePort, ServerArguments: c.ServerArgs, WriteProtocol: c.Protocol,
	}, c.Voters, 0)
}
