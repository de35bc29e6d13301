package node

import (
	"context"
	"os"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/leader/diskspace"
	"github.com/hulvane/epilog/internal/model/block"
)

// How often a node polls what has no change notification.
const (
	// settingsInterval bounds the delay of a renewed certificate or a changed address.
	settingsInterval  = time.Second
	isolationInterval = 50 * time.Millisecond
	// leaderInterval bounds how long a voter leads without a sequencer.
	leaderInterval = 250 * time.Millisecond
)

// logSyncInterval keeps a replica's writeback steady; consensus does that on a
// voter. Left to the kernel, the log is written in bursts that stall every other
// sync on the disk.
const logSyncInterval = time.Second

// part runs until its context ends. An error stops the node.
type part func(context.Context) error

func (n *Node) listParts() []part {
	parts := append(n.listLocalParts(),
		n.capacity.Run, n.gossip.Run, n.prefetch.Run, n.catchup.Run, n.membership.Run,
		n.repeatTask("compare the log with the leader's", leaderInterval, n.buildMismatchCheck()),
		n.peerRegistry.Run, n.fleet.Run, n.lagReports.Run, n.verifier.Run,
		n.repeatTask("load the revoked keys of voters", revokedKeyInterval, n.verifier.LoadRevokedKeys),
		n.publishPeers, n.followMovedVoters(),
		func(ctx context.Context) error { return n.clones.Run(ctx, n.endpoint, n.config.Logger) },
		func(ctx context.Context) error { n.fleet.ReplicateRegistry(ctx, n.service); return nil },
		n.repeatTask("follow the node's own address", settingsInterval, n.followOwnAddress),
		n.repeatTask("ask for a checkpoint", checkpointRequestInterval, n.requestCheckpointIfNeeded),
		n.repeatTask("repeat lost revocations", receiptInterval, n.submitLostRevocations),
		newLagSampler(n).run,
		n.repeatTask("observe connectivity", settingsInterval, n.observeConnectivity),
		n.repeatTask("reload credentials", settingsInterval, func(context.Context) error {
			return n.credentials.Reload()
		}),
	)
	if n.config.IsolationFile != "" {
		parts = append(parts, n.repeatTask("poll the isolation file", isolationInterval, n.pollIsolationFile))
	}
	if n.voter != nil {
		n.serveReceipts()
		parts = append(parts, n.voter.sequencer.Run, n.voter.attester.Run, n.serveCheckpointRequests(),
			n.repeatTask("replace untrusted checkpoint", settingsInterval, n.replaceUntrustedCheckpoint),
			n.followLogAge,
			n.repeatTask("measure the free disk space", diskspace.PollInterval, n.voter.space.UpdateLevel),
			n.repeatTask("poll the voters' free disk space", diskspace.PollInterval, n.voter.followMajoritySpace()),
			n.repeatTask("poll the voters' memory limits", memoryPollInterval, n.voter.pollMemoryLimits),
			n.repeatTask("renew the check of the sites' formats", settingsInterval, n.renewFormatCheck),
			n.repeatTask("remove discarded blocks", settingsInterval, n.removeDiscardedBlocks),
			n.repeatTask("report where writes come from", originInterval, n.voter.reportWriteShares),
			n.repeatTask("fetch a confirmation", confirmationInterval, n.fetchConfirmationIfStale),
			n.repeatTask("watch the sequencer", time.Second,
				n.buildStallCheck(n.voter.sequencer.IsStalled, exitWithStacks)),
			n.repeatTask("resign", leaderInterval, n.voter.transferLeadershipIfSequencerStopped))
		parts = append(parts, n.notifyDroppedVoters(n.binding.Listen.Addr()))
		if n.store.Head() == block.Origin {
			parts = append(parts, n.checkSiteFormatsAfterCatchUp)
		}
	}
	return parts
}

// repeatTask returns a part that calls task at once and then every interval, and
// logs each new error.
func (s *localState) repeatTask(description string, interval time.Duration, task func(context.Context) error) part {
	return s.repeatTaskOnEvent(description, interval, nil, task)
}

// repeatTaskOnEvent is repeatTask, but also calls task after each event.
func (s *localState) repeatTaskOnEvent(
	description string, interval time.Duration, events <-chan struct{}, task func(context.Context) error,
) part {
	return func(ctx context.Context) error {
		lastFailure := ""
		syncutil.Repeat(ctx, interval, events, func() {
			if err := task(ctx); err == nil {
				lastFailure = ""
			} else if err.Error() != lastFailure && ctx.Err() == nil {
				lastFailure = err.Error()
				s.config.Logger.Warn("periodic task failed", "task", description, "error", err)
			}
		})
		return nil
	}
}

func (s *localState) syncLog(context.Context) error {
	_, err := s.store.Sync()
	return err
}

func (n *Node) pollIsolationFile(context.Context) error {
	_, err := os.Stat(n.config.IsolationFile)
	for _, endpoint := range n.endpoints {
		endpoint.SetIsolated(err == nil)
	}
	return nil
}
