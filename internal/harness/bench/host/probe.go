package host

import (
	"context"

	"github.com/hulvane/epilog/internal/harness/bench/probe"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// runProbe takes this host's part in the probe until ctx ends. A failure only lowers the reported limit.
func runProbe(ctx context.Context, config Config, clock timeline, hostRecord *record.Host) {
	probeConfig, hasPart := config.Plan.BuildProbeConfig(config.HostIndex, clock.start)
	if !hasPart || config.BuildProbeCommand == nil {
		return
	}
	command := config.BuildProbeCommand()
	command.SysProcAttr = NewChildAttributes() // The kernel then schedules it as it does a server.
	result, err := probe.RunProcess(ctx, command, probeConfig)
	if err != nil {
		config.Logger.Warn("the host's probe delays are not measured", "error", err)
		return
	}
	hostRecord.ProbeCPU = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	if result.MeasuredCount > 0 {
		hostRecord.ProbeDelays, hostRecord.ProbeMeasuredCount = result.Delays, result.MeasuredCount
	}
}
