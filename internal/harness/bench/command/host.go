package command

import (
	"context"
	"log/slog"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/host"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

type hostFlags struct {
	Plan      string `required:"" type:"existingdir" placeholder:"DIR" help:"Plan directory."`
	HostIndex int    `required:"" help:"This host's row in the host list, from 0."`
	WorkDir   string `required:"" type:"path" placeholder:"DIR" help:"Directory for the nodes' data and logs. Each run replaces its content."`
	Quiet     bool   `help:"Log only failures."`
	binaryFlag
}

func (f hostFlags) loadConfig(registry driver.Registry) (host.Config, error) {
	if f.Quiet {
		slog.SetLogLoggerLevel(slog.LevelWarn)
	}
	p, err := plan.Load(f.Plan)
	if err != nil {
		return host.Config{}, err
	}
	config, err := f.openDeployment(registry, p, f.Plan, f.WorkDir)
	config.HostIndex = f.HostIndex
	return config, err
}

type preloadCommand struct{ hostFlags }

func (*preloadCommand) Help() string {
	return "Example:\n\n  epilog-bench preload --plan plan --host-index 7 --work-dir /var/tmp/bench"
}

func (c *preloadCommand) Run(ctx context.Context, registry driver.Registry) error {
	config, err := c.loadConfig(registry)
	if err != nil {
		return err
	}
	return host.Preload(ctx, config)
}

type hostCommand struct {
	hostFlags
	Start       int64  `required:"" placeholder:"UNIX_SECONDS" help:"Start time of the run, the same on every host."`
	Output      string `required:"" type:"path" placeholder:"DIR" help:"Directory for the record files."`
	SharedClock bool   `help:"All hosts are on one machine, so do not estimate clock offsets."`
	Cgroup      string `type:"existingdir" placeholder:"DIR" help:"Cgroup under which the replicas of a plan with a memory limit get their own (default: that of this process)."`
}

func (*hostCommand) Help() string {
	return "Example:\n\n  epilog-bench host --plan plan --host-index 7 --work-dir /var/tmp/bench --start 1800000000 " +
		"--output records"
}

func (c *hostCommand) Run(ctx context.Context, registry driver.Registry) error {
	config, err := c.loadRunConfig(registry)
	if err != nil {
		return err
	}
	return host.Run(ctx, config, time.Unix(c.Start, 0))
}

func (c *hostCommand) loadRunConfig(registry driver.Registry) (host.Config, error) {
	config, err := c.loadConfig(registry)
	config.OutputDirectory, config.SharesClock, config.CgroupDirectory = c.Output, c.SharedClock, c.Cgroup
	config.BuildProbeCommand = buildProbeCommand
	reduceCollections()
	return config, err
}
