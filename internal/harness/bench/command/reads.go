package command

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/driver/epilog"
	"github.com/hulvane/epilog/internal/harness/bench/host"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/reads"
)

type readsCommand struct {
	binaryFlag
	datasetFlags
	Systems          []string       `default:"epilog" help:"Systems to measure in turn: epilog and, with epilog-peers, valkey and etcd."`
	Cases            *regexp.Regexp `default:"^(get|mget|http|read|range|scan|watchers|restart|embedded|latency)" placeholder:"REGEXP" help:"Cases to run; see docs/design/benchmarking.md (default: all but valkey-benchmark)."`
	Cores            []int          `default:"1,4" help:"Core counts of the measured node."`
	Rounds           int            `default:"3" help:"Measurements of each case."`
	Duration         time.Duration  `default:"3s" help:"Length of one measurement."`
	ChangesPerSecond int            `default:"3000" help:"Puts and deletes per second during every measurement."`
	InitialChanges   int            `default:"900000" help:"Changes that Epilog applies first. The default is half of a checkpoint period."`
	BasePort         int            `default:"7000" help:"First port. Each system takes 210."`
	TempDir          string         `type:"existingdir" placeholder:"DIR" help:"Where to keep the data during the run (default: the temporary directory)."`
}

func (*readsCommand) Help() string {
	return "Example:\n\n  epilog-bench reads --cases 'get|embedded' --cores 4"
}

func (c *readsCommand) Run(ctx context.Context, registry driver.Registry) error {
	const portsPerSystem = 210
	directory, err := os.MkdirTemp(c.TempDir, "epilog-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	registry = maps.Clone(registry)
	registry[reads.Epilog] = epilog.New
	deployments := make([]host.Config, len(c.Systems))
	for i, system := range c.Systems {
		layout, found := reads.Layouts[system]
		if !found {
			return fmt.Errorf("system is %q, expected epilog, valkey or etcd", system)
		}
		deployments[i], err = c.deployOnLoopback(ctx, registry, filepath.Join(directory, system), plan.Settings{
			System: system, Dataset: c.getDataset(), ReadProtocol: "resp", BasePort: c.BasePort + i*portsPerSystem,
			// The first voter leads throughout, and time alone causes no checkpoint.
			StartupTime: 24 * time.Hour, LogRetention: 24 * time.Hour,
		}, layout.VoterCount, layout.ReplicaCount, plan.Host{
			Address: "127.0.0.1", Region: "absent", ReplicaCount: layout.AbsentReplicaCount,
		})
		if err != nil {
			return err
		}
	}
	reduceCollections()
	return reads.Run(ctx, deployments, reads.Options{
		CoreCounts: c.Cores, Cases: c.Cases, RoundCount: c.Rounds, Duration: c.Duration,
		ChangesPerSecond: c.ChangesPerSecond, InitialChangeCount: c.InitialChanges,
	}, os.Stdout)
}

// deployOnLoopback plans nodes on this machine, with all their files in directory.
func (f binaryFlag) deployOnLoopback(
	ctx context.Context, registry driver.Registry, directory string, settings plan.Settings,
	voterCount, replicaCount int, otherHosts ...plan.Host,
) (host.Config, error) {
	p, err := plan.PlaceNodes(settings,
		append([]plan.Host{{Address: "127.0.0.1", Region: "local", VoterCount: voterCount, ReplicaCount: replicaCount}},
			otherHosts...))
	if err != nil {
		return host.Config{}, err
	}
	planDirectory := filepath.Join(directory, "plan")
	if err := f.savePlan(ctx, registry, p, planDirectory); err != nil {
		return host.Config{}, err
	}
	return f.openDeployment(registry, p, planDirectory, filepath.Join(directory, "work"))
}
