package command

import (
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

type datasetFlags struct {
	Keys           uint64 `default:"${keys=4000000}" help:"Number of initial keys."`
	ItemSize       int    `default:"750" help:"Mean bytes of a key and its value."`
	Incompressible bool   `help:"Use random bytes as values."`
	EvenUpdates    bool   `default:"${even_updates=false}" negatable:"" help:"Spread the writes evenly over the keys."`
	Seed           uint64 `default:"1" help:"Seed of the data, the load and the faults."`
}

func (f datasetFlags) getDataset() dataset.Dataset {
	return dataset.Dataset{
		Seed: f.Seed, KeyCount: f.Keys, MeanItemSize: f.ItemSize, Incompressible: f.Incompressible,
		EvenUpdates: f.EvenUpdates,
	}
}

type serverFlags struct {
	binaryFlag
	System     string   `enum:"${systems}" default:"${default_system}" help:"System under test: ${enum}."`
	BasePort   int      `default:"7000" help:"First port. Each node of the fleet takes six more."`
	ServerArgs []string `name:"server-arg" sep:"none" placeholder:"ARG" help:"Extra argument for every server; repeatable."`
}

type scenarioFlags struct {
	serverFlags
	datasetFlags
	Scenario         []string      `default:"${scenario=steady}" placeholder:"NAME[:DURATION]" help:"Built-in scenarios or YAML files, run in order (default: ${default})."`
	ChangesPerSecond int           `default:"3000" help:"Puts and deletes per second."`
	ReadsPerSecond   int           `default:"6700" help:"Reads per second at each replica with read load."`
	ReadEvery        int           `default:"${read_every=1}" help:"Give read load to every Nth replica and full follower; 0 for none."`
	ReadBatchSize    int           `default:"${read_batch_size=64}" help:"Reads in each round trip."`
	ReadProtocol     string        `enum:"http,resp" default:"${read_protocol=resp}" help:"Protocol of the read load on Epilog: ${enum}."`
	HotKeys          uint64        `default:"${hot_keys=0}" help:"If positive, nine tenths of the reads miss, and the others go to this many keys, which drift."`
	MemoryLimitMiB   int64         `name:"memory-limit-mib" default:"${memory_limit=0}" help:"Limit each replica's memory and page cache with a cgroup; 0 for none."`
	DiskLimitMiB     int64         `name:"disk-limit-mib" default:"${disk_limit=0}" help:"Fail the run if a replica's files exceed this size; 0 for none."`
	Loss             float64       `default:"0.05" help:"Fraction of packets lost in each direction."`
	LogRetention     time.Duration `default:"${log_retention=10m}" help:"How long nodes keep the log."`
	StartupTime      time.Duration `default:"${startup_time=30s}" help:"Time for the nodes to start, before any write."`
	WarmUpTime       time.Duration `default:"${warm_up_time=20s}" help:"Time under load before the first measured window."`
}

func (f scenarioFlags) buildPlan(hosts []plan.Host, profile string, maxRecordSize int) (*plan.Plan, error) {
	var windows []plan.Window
	for _, reference := range f.Scenario {
		scenario, err := plan.LoadScenario(reference)
		if err != nil {
			return nil, err
		}
		windows = append(windows, scenario...)
	}
	return plan.New(plan.Settings{
		System: f.System, Profile: profile, Dataset: f.getDataset(), ChangesPerSecond: f.ChangesPerSecond,
		ReadsPerSecond: f.ReadsPerSecond, ReadEvery: f.ReadEvery, ReadBatchSize: f.ReadBatchSize,
		ReadProtocol: f.ReadProtocol, HotKeyCount: f.HotKeys, MemoryLimitMiB: f.MemoryLimitMiB,
		DiskLimitMiB: f.DiskLimitMiB,
		Loss:         f.Loss, LogRetention: f.LogRetention, StartupTime: f.StartupTime, WarmUpTime: f.WarmUpTime,
		BasePort: f.BasePort, ServerArguments: f.ServerArgs, MaxRecordSize: maxRecordSize,
	}, hosts, windows)
}
