// Package local runs every host of a plan on one machine, each as its own
// process in its own namespace of an emulated network.
package local

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/harness/bench/host"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/netem"
)

// Fleet is the emulated hosts of a plan whose addresses are those of netem.GetAddress.
type Fleet struct {
	*netem.Network
	plan *plan.Plan
}

// NewFleet creates the network, with the reference round trips and link rates.
func NewFleet(p *plan.Plan) (*Fleet, error) {
	network, err := netem.New(len(p.Hosts), p.Dataset.Seed)
	if err != nil {
		return nil, err
	}
	for i, planned := range p.Hosts {
		switch {
		case planned.VoterCount > 0:
			network.Host(i).SetLinkRate(plan.VoterBitsPerSecond)
		case planned.RemoteFollowerCount > 0:
			network.Host(i).SetLinkRates(plan.RemoteDownlinkBitsPerSecond, plan.RemoteUplinkBitsPerSecond)
			network.Host(i).BlockInbound(i%2 == 0) // Every other one has no UDP at all.
		default:
			network.Host(i).SetLinkRate(plan.ReplicaBitsPerSecond)
		}
	}
	fleet := &Fleet{network, p}
	fleet.applyState(p.GetNetworkSchedule()[0])
	return fleet, nil
}

func (f *Fleet) applyState(state plan.NetworkState) {
	f.UpdatePaths(func(from, to int, path *netem.Path) {
		fromRegion, toRegion := f.plan.Hosts[from].Region, f.plan.Hosts[to].Region
		*path = netem.Path{
			Delay: plan.GetReferenceRoundTrip(fromRegion, toRegion) / 2,
			Loss:  state.Loss,
			Blocked: slices.ContainsFunc(state.Partitions, func(fault plan.Fault) bool {
				return fault.Separates(fromRegion, toRegion)
			}),
		}
	})
}

// FollowNetworkSchedule applies the plan's loss and partitions until the last
// change or the end of ctx.
func (f *Fleet) FollowNetworkSchedule(ctx context.Context, startTime time.Time) {
	for _, state := range f.plan.GetNetworkSchedule() {
		select {
		case <-time.After(time.Until(startTime.Add(state.At))):
			f.applyState(state)
		case <-ctx.Done():
			return
		}
	}
}

// RunOnHosts runs one command in every host and waits for them all. When one
// fails or ctx ends, the others get SIGTERM.
func (f *Fleet) RunOnHosts(ctx context.Context, buildCommand CommandBuilder) error {
	return f.runCommands(ctx, buildCommand, func() {})
}

// RunUntilWriterExits is RunOnHosts for commands that, except on the writer's host, run until SIGTERM.
func (f *Fleet) RunUntilWriterExits(ctx context.Context, buildCommand CommandBuilder) error {
	hostContext, cancel := context.WithCancel(ctx)
	defer cancel()
	err := f.runCommands(hostContext, buildCommand, cancel)
	if errors.Is(err, context.Canceled) {
		return ctx.Err()
	}
	return err
}

// CommandBuilder returns the command of one host, created with ctx.
type CommandBuilder func(ctx context.Context, hostIndex int) *exec.Cmd

func (f *Fleet) runCommands(ctx context.Context, buildCommand CommandBuilder, handleWriterSuccess func()) error {
	// stopTimeout lets a host stop its nodes and write its record.
	const stopTimeout = 30 * time.Second
	group, groupContext := errgroup.WithContext(ctx)
	for i, planned := range f.plan.Hosts {
		command := buildCommand(groupContext, i)
		command.Env = append(command.Environ(), "GOMAXPROCS="+strconv.Itoa(getCoreCount(planned)))
		command.SysProcAttr, command.WaitDelay = host.NewChildAttributes(), stopTimeout
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
		group.Go(func() error {
			err := f.Host(i).RunInside(command.Start)
			if err == nil {
				err = command.Wait()
			}
			if err != nil && ctx.Err() == nil {
				return fmt.Errorf("host %d: %w", i, err)
			}
			if i == f.plan.WriterHostIndex {
				handleWriterSuccess()
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// getCoreCount sizes each process for the host that it stands for. Sized for
// the whole machine, dozens of Go runtimes would spend it on idle threads.
func getCoreCount(planned plan.Host) int {
	if planned.VoterCount > 0 {
		return 4
	}
	return 2
}
