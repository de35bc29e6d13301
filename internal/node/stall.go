package node

import (
	"context"
	"errors"
	"runtime/debug"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

var errSequencerStalled = errors.New(apitypes.AlarmSequencerStalled)

// CheckCheckpoints also fails while the sequencer is stalled. Raft then treats the voter alike: it
// still votes, but passes the leadership on and does not receive it again.
func (m raftStateMachine) CheckCheckpoints() error {
	if m.voter.sequencer.IsStalled() {
		return errSequencerStalled
	}
	return m.Store.CheckCheckpoints()
}

// maxStallSampleCount is how many seconds the only voter's sequencer may hang. Samples do not count a pause of the
// process.
const maxStallSampleCount = 60

// buildStallCheck returns a task for every second. It calls exit once the sequencer of the only voter has hung for
// good: no other voter can take over, and only a restart ends a goroutine. A restart does not help a stalled disk.
func (n *Node) buildStallCheck(isStalled func() bool, exit func(error)) func(context.Context) error {
	sampleCount := 0
	return func(context.Context) error {
		raft := n.voter.consensus.Status()
		if sampleCount++; !isStalled() || len(raft.Members) > 1 || raft.DiskStall > 0 {
			sampleCount = 0
		} else if _, isCurrent := n.lastDiskReport.Get(diskReportTimeout, n.readDiskReport); !isCurrent {
			sampleCount = 0
		}
		if sampleCount >= maxStallSampleCount {
			exit(errSequencerStalled)
		}
		return nil
	}
}

// exitWithStacks ends the process without a shutdown, which would wait for the goroutine that hangs.
func exitWithStacks(cause error) {
	debug.SetTraceback("all")
	panic(cause)
}
