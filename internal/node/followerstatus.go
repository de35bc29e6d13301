package node

import (
	"cmp"
	"time"

	"github.com/hulvane/epilog/internal/replication/catchup/receiver"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
)

// FollowerStats holds the counters and gauges of every part of a follower.
type FollowerStats struct {
	Store    store.Stats
	Upstream follower.Stats
}

// Stats returns the current counters and gauges.
func (f *Follower) Stats() FollowerStats {
	return FollowerStats{Store: f.getDiskReport().stored, Upstream: f.runner.Stats()}
}

// Status returns the follower's report on itself. The service adds its readiness.
func (f *Follower) Status() apitypes.Status {
	status, upstream := f.describeLocalState(), f.runner.Stats()
	disk := f.lastDiskReport.GetLast() // describeLocalState has just read it.
	status.Name, status.KnownCommitIndex = f.name, max(status.AppliedIndex, upstream.KnownHead.Index)
	status.SnapshotsInstalled, status.Site = f.receiver.CountSnapshots(), f.getServedSite()
	status.CredentialsFingerprint = f.trust.getFingerprint()
	if scope := f.store.GetScope(); scope != nil {
		status.Prefixes = scope.GetPrefixes()
	}
	status.Counters = apitypes.Counters{
		BytesSent: f.source.Stats().SentBytes, BytesReceived: upstream.ReceivedBytes,
		LogBytesApplied: disk.applied.AppliedBytes, CheckpointsWritten: disk.stored.CheckpointsWritten,
	}
	if upstream.Upstream != "" {
		status.Parents = []apitypes.Parent{{
			Name: upstream.Upstream, RoundTripMs: float64(upstream.RoundTrip) / float64(time.Millisecond),
		}}
	}
	if upstream.Silence >= cutOffSilence {
		status.CutOffMs = upstream.Silence.Milliseconds()
		status.CutOffCause = cmp.Or(upstream.Failures, "no upstream answers")
	} else if upstream.Upstream == "" && upstream.Failures != "" && !f.service.IsConnected() {
		status.Alarms = append(status.Alarms, "no stream lasts: "+upstream.Failures)
	}
	if progress := upstream.Progress; progress != nil {
		status.Catchup = describeSnapshot(progress)
	}
	return status
}

func describeSnapshot(progress *follower.Progress) *apitypes.Catchup {
	described := &apitypes.Catchup{
		Phase: string(receiver.PhaseDownloading), DoneBytes: progress.DoneBytes, TotalBytes: progress.TotalBytes,
		BytesPerSecond: int64(progress.BytesPerSecond),
	}
	if progress.IsInstalling {
		described.Phase = string(receiver.PhaseInstalling)
	} else if progress.BytesPerSecond > 0 {
		described.SecondsLeft = float64(progress.TotalBytes-progress.DoneBytes) / progress.BytesPerSecond
	}
	return described
}
