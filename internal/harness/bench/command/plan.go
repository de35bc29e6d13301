package command

import (
	"context"
	"fmt"
	"os"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

type planCommand struct {
	Hosts *os.File `required:"" placeholder:"FILE" help:"CSV with the columns address,region,voters,replicas and optionally followers,scoped_followers, or - for standard input."`
	Plan  string   `required:"" type:"path" placeholder:"DIR" help:"Plan directory to create."`
	scenarioFlags
	Profile       string `default:"custom" help:"Label of the figures."`
	MaxRecordSize int    `placeholder:"BYTES" help:"Lower a host's time resolution until its record file fits (default: 56 MiB divided by the number of hosts)."`
}

func (*planCommand) Help() string {
	return "Example:\n\n  epilog-bench plan --hosts hosts.csv --plan plan --scenario steady,leader-kill"
}

func (c *planCommand) Run(ctx context.Context, registry driver.Registry) error {
	hosts, err := plan.ParseHosts(c.Hosts)
	if err != nil {
		return fmt.Errorf("parse --hosts: %w", err)
	}
	if c.MaxRecordSize == 0 {
		c.MaxRecordSize = 56 << 20 / max(1, len(hosts))
	}
	p, err := c.buildPlan(hosts, c.Profile, c.MaxRecordSize)
	if err != nil {
		return err
	}
	if err := c.savePlan(ctx, registry, p, c.Plan); err != nil {
		return err
	}
	printTimeline(p)
	return nil
}

func printTimeline(p *plan.Plan) {
	fmt.Printf("Plan %s: %d nodes on %d hosts; the writer runs on host %d (%s).\n\nWindows, in seconds from "+
		"the start time:\n",
		p.ID, len(p.Nodes), len(p.Hosts), p.WriterHostIndex, p.Hosts[p.WriterHostIndex].Address)
	for _, window := range p.Windows {
		fmt.Printf("%6.0f  %s\n", window.Start.Seconds(), window.Name)
	}
	fmt.Printf("%6.0f  each host scans its nodes, writes its record and exits\n\nNetwork conditions for "+
		"you to apply:\n", (p.End() + plan.DrainTime).Seconds())
	for _, state := range p.GetNetworkSchedule() {
		fmt.Printf("%6.0f  %g%% loss, %d partitions\n", state.At.Seconds(), 100*state.Loss, len(state.Partitions))
		for _, fault := range state.Partitions {
			if fault.Action == plan.Cut {
				fmt.Printf("          %v from %v\n", fault.Regions, fault.FromRegions)
			} else {
				fmt.Printf("          %v from all other regions\n", fault.Regions)
			}
		}
	}
}
