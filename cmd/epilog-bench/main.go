// Command epilog-bench measures an Epilog fleet under load and faults, and
// checks its answers. See docs/design/benchmarking.md.
package main

import (
	"github.com/hulvane/epilog/internal/harness/bench/command"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/driver/epilog"
	"github.com/hulvane/epilog/internal/harness/bench/features"
	"github.com/hulvane/epilog/internal/harness/bench/members"
	"github.com/hulvane/epilog/internal/harness/bench/proxies"
	"github.com/hulvane/epilog/internal/harness/faults"
	"github.com/hulvane/epilog/internal/harness/sim/cluster"
	"github.com/hulvane/epilog/internal/harness/sim/control"
)

// grammar adds the commands that apply only to Epilog to those shared with the peers.
type grammar struct {
	command.Commands
	command.Profiles
	Publish         command.PublishCommand `cmd:"" help:"Time large publications and bursts of writes beside the rated load."`
	Proxies         proxies.Command        `cmd:"" help:"Time changes of a large blocklist in HAProxy and nginx, and the cost of a lookup."`
	Features        features.Command       `cmd:"" help:"Time each feature through each interface, on a small and a large input."`
	Members         members.Command        `cmd:"" help:"Measure what a roster of thousands of stub members costs real nodes."`
	Faults          faults.Command         `cmd:"" help:"Inject faults into local clusters under load, and check every answer."`
	Check           faults.CheckCommand    `cmd:"" help:"Load a running cluster and check every answer against the guarantees."`
	SimulateControl control.Command        `cmd:"" help:"Compare the control traffic of a node in two fleet sizes, in virtual time."`
	Simulate        cluster.Command        `cmd:"" help:"Run the production protocols in a deterministic simulation with faults."`
}

func main() {
	command.Main(&grammar{}, "Measure an Epilog fleet under load and faults, and check its answers.",
		driver.Registry{"epilog": epilog.New})
}
