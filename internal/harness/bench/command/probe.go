package command

import (
	"context"
	"os"
	"os/exec"

	"github.com/hulvane/epilog/internal/harness/bench/probe"
)

// probeCommand is the process that hostCommand starts for package probe.
type probeCommand struct{}

func (*probeCommand) Run(ctx context.Context) error {
	return probe.ServeProcess(ctx, os.Stdin, os.Stdout)
}

func buildProbeCommand() *exec.Cmd {
	executable, _ := os.Executable() // Main has checked the error.
	return exec.Command(executable, "probe")
}
