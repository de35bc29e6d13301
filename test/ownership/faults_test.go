package ownership

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/harness/faults"
	"github.com/hulvane/epilog/test/testcluster"
)

const pollInterval = 25 * time.Millisecond

func getClockLinkPath(node *devcluster.Node) string {
	return filepath.Join(filepath.Dir(node.LogPath), node.Name+".clock-offset")
}

// useMovableClocks restarts each node as executable, a result of faults.BuildMovableClock.
func (d *driver) useMovableClocks(executable string) {
	for _, node := range d.cluster.Nodes {
		node.Stop()
		environment := faults.ClockLinkVariable + "=" + getClockLinkPath(node)
		node.Command = slices.Concat([]string{"env", environment, executable}, node.Command[1:])
		testcluster.StartNodes(d.t, node)
	}
}

// listFaults returns the faults of a run, in order. Each returns once it is undone.
func (d *driver) listFaults() []func(context.Context) error {
	if !*hasClockFaults {
		return []func(context.Context) error{d.killLeader, d.killLeader}
	}
	moveAllClocks := func(offset time.Duration) func(context.Context) error {
		return func(ctx context.Context) error {
			return errors.Join(d.stepWallTime(ctx, offset), d.killLeader(ctx), d.stepWallTime(ctx, 0))
		}
	}
	moveLeaderClock := func(offset time.Duration) func(context.Context) error {
		return func(ctx context.Context) error {
			leader, err := d.findLeader(ctx)
			if err != nil {
				return err
			}
			return errors.Join(setClockOffset(offset, leader), d.waitForCommits(ctx, 100), setClockOffset(0, leader))
		}
	}
	return []func(context.Context) error{
		moveLeaderClock(time.Hour), moveAllClocks(time.Hour), d.killLeader, moveLeaderClock(-time.Hour),
		moveAllClocks(-time.Hour),
	}
}

func waitUntil(ctx context.Context, description string, condition func() bool) error {
	for deadline := time.Now().Add(testcluster.Timeout); !condition(); time.Sleep(pollInterval) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("timeout while waiting until %s", description), ctx.Err())
		}
	}
	return nil
}

func (d *driver) findLeader(ctx context.Context) (leader *devcluster.Node, err error) {
	err = waitUntil(ctx, "there is a leader", func() bool {
		status, err := d.client.GetFleetStatus(ctx)
		if err == nil {
			leader, err = d.cluster.FindNode(status.Leader)
		}
		return err == nil
	})
	return leader, err
}

func (d *driver) waitForCommits(ctx context.Context, commitCount uint64) error {
	endIndex := d.client.HighestIndex() + commitCount
	return waitUntil(ctx, fmt.Sprintf("index %d is committed", endIndex), func() bool {
		return d.client.HighestIndex() >= endIndex
	})
}

// killLeader kills the leader, and restarts it once another one has committed.
func (d *driver) killLeader(ctx context.Context) error {
	leader, err := d.findLeader(ctx)
	if err != nil {
		return err
	}
	d.killEventCount.Add(1)
	leader.Kill()
	d.killEventCount.Add(1)
	return errors.Join(d.waitForCommits(ctx, 20), leader.Start(), leader.WaitReady(ctx))
}

func setClockOffset(offset time.Duration, nodes ...*devcluster.Node) (err error) {
	for _, node := range nodes {
		path := getClockLinkPath(node)
		err = errors.Join(err, os.RemoveAll(path), os.Symlink(strconv.Itoa(int(offset.Seconds())), path))
	}
	return err
}

// stepWallTime moves every clock, and waits for a commit with the new time. So the log has a timestamp between any two
// steps, which getTimeBounds relies on.
func (d *driver) stepWallTime(ctx context.Context, offset time.Duration) error {
	if err := setClockOffset(offset, d.cluster.Nodes...); err != nil {
		return err
	}
	return waitUntil(ctx, fmt.Sprintf("the cluster's wall time is off by %s", offset), func() bool {
		history, err := d.client.GetHistory(ctx, "", client.WithLimit(1))
		hasEntry := err == nil && len(history.Entries) > 0
		return hasEntry && (time.Until(history.Entries[0].Time)-offset).Abs() < time.Minute
	})
}
