package command

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/local"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/netem"
)

// localFlags describes a fleet of voters and replicas on this machine.
type localFlags struct {
	machineFlags
	Replicas int `default:"${replicas=60}" help:"Number of replicas, spread over six regions."`
}

// machineFlags apply to every fleet on this machine.
type machineFlags struct {
	Voters  int    `default:"5" help:"Number of voters."`
	Output  string `type:"path" placeholder:"DIR" help:"New directory for the plan, logs, records and report (default: a temporary one, which is kept)."`
	WorkDir string `type:"path" default:"${work_directory=/dev/shm}" placeholder:"DIR" help:"Where the nodes keep their data during the run. On a disk, which all nodes then share, its stalls set the p99 (default: ${default})."`
	JSON    bool   `name:"json" help:"Print JSON instead of text."`
}

type localCommand struct {
	localFlags
	Flags scenarioFlags `embed:"" set:"keys=40000" set:"scenario=baseline" set:"read_every=11" set:"read_batch_size=16" set:"read_protocol=http" set:"startup_time=10s" set:"warm_up_time=10s"` //nolint:staticcheck // kong takes one tag per variable.
}

func (*localCommand) Help() string {
	return "Needs Linux, and root or 'unshare -Urn'. Exits with status 1 unless the run passed.\n\n" +
		"Example:\n\n  go build -o bin/ ./cmd/... && unshare -Urn bin/epilog-bench local --replicas 12"
}

func (c *localCommand) Run(ctx context.Context, registry driver.Registry) error {
	hosts, err := c.buildHosts()
	if err != nil {
		return err
	}
	return c.runProfile(ctx, registry, c.Flags, "local", hosts)
}

// runProfile runs the scenario of flags on hosts, and prints the report.
func (c *machineFlags) runProfile(
	ctx context.Context, registry driver.Registry, flags scenarioFlags, profile string, hosts []plan.Host,
) error {
	p, err := flags.buildPlan(hosts, profile, 0)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(p.Faults, func(fault plan.Fault) bool { return fault.Action == plan.Steal }) {
		return errors.New("the scenario has a steal fault, which needs hosts with their own cores; use plan and host")
	}
	err = c.runFleet(ctx, registry, flags.binaryFlag, p, func(fleet *local.Fleet) error {
		return c.runHosts(ctx, flags.BinDir, p, fleet)
	})
	if err != nil {
		return err
	}
	return (&reportCommand{
		Records: []string{c.getPath("records")}, Plan: c.getPath("plan"), Output: c.Output, JSON: c.JSON,
	}).Run()
}

func (c *localFlags) buildHosts() ([]plan.Host, error) {
	if c.Voters < 1 || c.Replicas < 1 || c.Voters+c.Replicas > netem.MaxHostCount {
		return nil, fmt.Errorf("--voters is %d and --replicas is %d, expected at least 1 each and at most %d in all",
			c.Voters, c.Replicas, netem.MaxHostCount)
	}
	return plan.BuildReferenceHosts(c.Voters, c.Replicas, formatEmulatedAddress), nil
}

func formatEmulatedAddress(hostIndex int) string { return netem.GetAddress(hostIndex).String() }

// runFleet calls run with the network, the plan directory and the work directory of p in place.
func (c *machineFlags) runFleet(
	ctx context.Context, registry driver.Registry, binaries binaryFlag, p *plan.Plan, run func(*local.Fleet) error,
) error {
	fleet, err := local.NewFleet(p)
	if err != nil {
		return err
	}
	defer fleet.Close()
	if c.Output == "" {
		c.Output = filepath.Join(os.TempDir(), "epilog-bench-"+p.ID)
	}
	if err := createEmptyDirectory(c.Output); err != nil {
		return err
	}
	if err := binaries.savePlan(ctx, registry, p, c.getPath("plan")); err != nil {
		return err
	}
	if err := c.createWorkDirectory(p); err != nil {
		return err
	}
	return errors.Join(run(fleet), c.removeWorkDirectory(p))
}

// buildHostCommand returns a subcommand of executable, with the hostFlags of one host.
func (c *machineFlags) buildHostCommand(
	ctx context.Context, executable, binaryDirectory string, hostIndex int, arguments ...string,
) *exec.Cmd {
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Args = append(command.Args, "--quiet", "--plan", c.getPath("plan"), "--bin-dir", binaryDirectory,
		"--host-index", strconv.Itoa(hostIndex), "--work-dir", c.getWorkDirectory(hostIndex))
	command.Stderr = os.Stderr
	return command
}

func (c *machineFlags) getPath(name string) string { return filepath.Join(c.Output, name) }

func (c *machineFlags) getWorkDirectory(hostIndex int) string {
	return filepath.Join(c.WorkDir, strconv.Itoa(hostIndex))
}

// createWorkDirectory replaces WorkDir with a new directory inside it.
func (c *machineFlags) createWorkDirectory(p *plan.Plan) (err error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(c.WorkDir, &filesystem); err != nil {
		return fmt.Errorf("--work-dir %s: %w", c.WorkDir, err)
	}
	const minLogSize = 64 << 20
	// The followers of a host share the files of the initial data with its replicas.
	copyCount := len(p.FilterNodes(func(node plan.Node) bool { return !node.Role.IsFollower() }))
	minSize := uint64(copyCount)*p.Dataset.KeyCount*uint64(p.Dataset.MeanItemSize) + uint64(len(p.Nodes))*minLogSize
	if freeSize := filesystem.Bavail * uint64(filesystem.Bsize); freeSize < minSize {
		return fmt.Errorf("--work-dir %s has %d MiB free, expected at least %d for %d nodes",
			c.WorkDir, freeSize>>20, minSize>>20, len(p.Nodes))
	}
	c.WorkDir, err = os.MkdirTemp(c.WorkDir, "epilog-bench-")
	return err
}

func (c *machineFlags) runHosts(ctx context.Context, binaryDirectory string, p *plan.Plan, fleet *local.Fleet) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	runSubcommand := func(arguments ...string) error {
		return fleet.RunOnHosts(ctx, func(ctx context.Context, hostIndex int) *exec.Cmd {
			return c.buildHostCommand(ctx, executable, binaryDirectory, hostIndex, arguments...)
		})
	}
	slog.Info("preloading", "nodes", len(p.Nodes), "keys", p.Dataset.KeyCount, "directory", c.Output)
	if err := runSubcommand("preload"); err != nil {
		return err
	}

	// At least one second remains for the hosts' processes to start.
	startTime := time.Now().Truncate(time.Second).Add(2 * time.Second)
	slog.Info("running", "duration", p.End()+plan.DrainTime)
	scheduleContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go fleet.FollowNetworkSchedule(scheduleContext, startTime)
	defer logPacketCounts(fleet)
	return runSubcommand("host", "--shared-clock", "--start", strconv.FormatInt(startTime.Unix(), 10), "--output",
		c.getPath("records"))
}

func logPacketCounts(fleet *local.Fleet) {
	stats := fleet.Stats()
	slog.Info("emulated packets", "delivered", stats.Delivered, "lost", stats.Lost, "overflowed", stats.Overflowed,
		"late", stats.Late)
}

// removeWorkDirectory deletes the nodes' state, which takes gigabytes, and moves their logs to Output.
func (c *machineFlags) removeWorkDirectory(p *plan.Plan) (err error) {
	for _, node := range p.Nodes {
		deployment := driver.Deployment{WorkDirectory: c.getWorkDirectory(node.HostIndex)}
		err = errors.Join(err, os.RemoveAll(deployment.GetDataDirectory(node)))
	}
	return errors.Join(err, os.CopyFS(c.getPath("hosts"), os.DirFS(c.WorkDir)), os.RemoveAll(c.WorkDir))
}
