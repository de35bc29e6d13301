package command

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/local"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/publish"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// PublishCommand times publications and bursts. It applies only to Epilog.
type PublishCommand struct {
	Local  publishLocalCommand  `cmd:"" default:"withargs" help:"Run the fleet on this machine, over an emulated network."`
	Host   publishHostCommand   `cmd:"" help:"Run one host of a plan. Hosts other than the writer's run until SIGTERM."`
	Report publishReportCommand `cmd:"" help:"Print the figures from the hosts' record files."`
}

type publishLocalCommand struct {
	publish.Options
	serverFlags
	datasetFlags `set:"keys=40000"`
	localFlags   `set:"replicas=6"`
	Loss         float64 `default:"0.05" help:"Fraction of packets lost in each direction."`
	NarrowMbit   float64 `help:"Limit the link of the last replica to this rate, and leave it out of the latencies."`
}

func (*publishLocalCommand) Help() string {
	return "Needs Linux, and root or 'unshare -Urn'. Exits with status 1 after a wrong answer or a commit that took " +
		"over 3 s to reach a replica.\n\nExample:\n\n  go build -o bin/ ./cmd/... && unshare -Urn bin/epilog-bench " +
		"publish --cases 7mb,100mb"
}

func (c *publishLocalCommand) Run(ctx context.Context, registry driver.Registry) error {
	hosts, err := c.buildHosts()
	if err != nil {
		return err
	}
	p, err := plan.PlaceNodes(plan.Settings{
		System: c.System, Profile: "local", Dataset: c.getDataset(), Loss: c.Loss, LogRetention: 10 * time.Minute,
		WarmUpTime: 6 * time.Second, BasePort: c.BasePort, ServerArguments: c.ServerArgs,
	}, hosts)
	if err != nil {
		return err
	}
	err = c.runFleet(ctx, registry, c.binaryFlag, p, func(fleet *local.Fleet) error {
		if last := p.Nodes[len(p.Nodes)-1]; c.NarrowMbit > 0 {
			fleet.Host(last.HostIndex).SetLinkRate(int64(c.NarrowMbit * 1e6))
			c.Excluded = append(c.Excluded, last.Name)
		}
		return c.runHosts(ctx, fleet)
	})
	report := publishReportCommand{
		Plan: c.getPath("plan"), Records: c.getPath("records"), Exclude: c.Excluded, JSON: c.JSON,
	}
	return errors.Join(err, report.Run()) // The cases before a failure still have figures.
}

func (c *publishLocalCommand) runHosts(ctx context.Context, fleet *local.Fleet) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	slog.Info("running", "directory", c.Output)
	start := strconv.FormatInt(time.Now().Unix()+1, 10)
	defer logPacketCounts(fleet)
	return fleet.RunUntilWriterExits(ctx, func(ctx context.Context, hostIndex int) *exec.Cmd {
		return c.buildHostCommand(ctx, executable, c.BinDir, hostIndex, "publish", "host", "--shared-clock",
			"--start", start, "--output", c.getPath("records"),
			"--cases", strings.Join(c.Cases, ","), "--exclude="+strings.Join(c.Excluded, ","),
			"--burst-duration", c.BurstDuration.String())
	})
}

type publishHostCommand struct {
	hostCommand
	publish.Options
}

func (*publishHostCommand) Help() string {
	return "Example:\n\n  epilog-bench publish host --plan plan --host-index 7 --work-dir /var/tmp/bench " +
		"--start 1800000000 --output records"
}

func (c *publishHostCommand) Run(ctx context.Context, registry driver.Registry) error {
	config, err := c.loadRunConfig(registry)
	if err != nil {
		return err
	}
	return publish.RunHost(ctx, config, c.Options, time.Unix(c.Start, 0))
}

type publishReportCommand struct {
	Records string   `arg:"" type:"existingdir" help:"Directory with the record file of every host."`
	Plan    string   `required:"" type:"existingdir" placeholder:"DIR" help:"Plan directory."`
	Exclude []string `placeholder:"NAME" help:"Replicas to leave out of the latencies."`
	JSON    bool     `name:"json" help:"Print JSON instead of text."`
}

func (*publishReportCommand) Help() string {
	return "Example:\n\n  epilog-bench publish report --plan plan records"
}

func (c *publishReportCommand) Run() error {
	p, err := plan.Load(c.Plan)
	if err != nil {
		return err
	}
	records, err := publish.ReadRecords(c.Records)
	if err != nil {
		return err
	}
	rows, err := publish.BuildReport(p, records, c.Exclude)
	if err != nil {
		return err
	}
	if c.JSON {
		_, err = fmt.Printf("%s\n", apitypes.Marshal(rows))
	} else {
		err = publish.PrintTable(os.Stdout, rows)
	}
	return errors.Join(err, publish.CheckFreshness(rows))
}
