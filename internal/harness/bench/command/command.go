// Package command holds the subcommands that work with any driver, so that the
// program for Epilog and the program for its peers behave alike.
package command

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/host"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// Commands is embedded in a program's kong grammar.
type Commands struct {
	Local      localCommand      `cmd:"" help:"Run a whole fleet on this machine over an emulated network, and report."`
	Plan       planCommand       `cmd:"" help:"Turn a host list and a scenario into a plan directory."`
	Preload    preloadCommand    `cmd:"" help:"Give one host's nodes the initial data of a plan."`
	Host       hostCommand       `cmd:"" help:"Run one host's part of a plan and write its record files."`
	Report     reportCommand     `cmd:"" help:"Verify the record files of a run and print its figures."`
	Throughput throughputCommand `cmd:"" help:"Measure durable writes per second with all voters on this machine."`
	Reads      readsCommand      `cmd:"" help:"Measure the reads of one replica during writes."`
	Dataset    datasetCommand    `cmd:"" help:"Print the initial data as JSON Lines for 'epilog import'."`
	Probe      probeCommand      `cmd:"" hidden:"" help:"Measure the delays of bare datagrams, for the host command."`
}

// Main runs the selected command of grammar and exits with status 1 if it fails.
// A command's Run method may take a context.Context, which ends on SIGINT or
// SIGTERM, and the driver.Registry.
func Main(grammar any, description string, registry driver.Registry) {
	executable, executableErr := os.Executable()
	systems := slices.Sorted(maps.Keys(registry))
	parsed := kong.Parse(grammar, kong.Description(description), kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{
			"systems": strings.Join(systems, ","), "default_system": systems[0],
			"binary_directory": filepath.Dir(executable),
		})
	parsed.FatalIfErrorf(executableErr)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	parsed.BindTo(ctx, (*context.Context)(nil))
	err := parsed.Run(registry)
	stop()
	parsed.FatalIfErrorf(err)
}

// reduceCollections spends memory to save CPU in a load generator, whose heap is
// small and which may share a core with the servers.
func reduceCollections() { debug.SetGCPercent(400) }

type binaryFlag struct {
	BinDir string `type:"existingdir" default:"${binary_directory}" placeholder:"DIR" help:"Directory of the server programs (default: that of this program)."`
}

// openDeployment returns the configuration of host 0.
func (f binaryFlag) openDeployment(
	registry driver.Registry, p *plan.Plan, planDirectory, workDirectory string,
) (host.Config, error) {
	newSystem, found := registry[p.System]
	if !found {
		return host.Config{}, fmt.Errorf("the plan is for %q, and this program drives only %v", p.System,
			slices.Sorted(maps.Keys(registry)))
	}
	deployment := driver.Deployment{
		Plan: p, PlanDirectory: planDirectory, BinaryDirectory: f.BinDir, WorkDirectory: workDirectory,
	}
	return host.Config{Deployment: deployment, System: newSystem(deployment), Logger: slog.Default()}, nil
}

// savePlan fills a new plan directory.
func (f binaryFlag) savePlan(ctx context.Context, registry driver.Registry, p *plan.Plan, directory string) error {
	config, err := f.openDeployment(registry, p, directory, "")
	if err != nil {
		return err
	}
	if err := createEmptyDirectory(directory); err != nil {
		return err
	}
	if err := config.System.PreparePlan(ctx); err != nil {
		return err
	}
	return p.Save(directory)
}

func createEmptyDirectory(directory string) error {
	if entries, err := os.ReadDir(directory); err == nil && len(entries) > 0 {
		return fmt.Errorf("%s is not empty; name a new directory", directory)
	}
	return os.MkdirAll(directory, 0o700)
}
