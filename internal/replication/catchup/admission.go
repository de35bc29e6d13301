package catchup

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// maxPacingDelay keeps the wait of an admitted transfer well below slowTransferTime.
	maxPacingDelay = 400 * time.Millisecond
	// maxAdmittedTransfers bounds a source's memory.
	maxAdmittedTransfers = 16
	maxRedirects         = 4
	// The shares of the uplink that catch-up payload may take. The rest is for
	// packet headers, retransmissions, gossip and, on a voter, Raft. On a link that
	// is slower than configured, the transport's congestion control yields instead.
	replicaEgressShare = 0.85
	voterEgressShare   = 0.5

	// A replica serves chunks worth snapshotQuota snapshots in a quotaPeriod, which is
	// the deadline of a mass rejoin. Voters, the last resort, have no quota. Serving
	// minQuotaSize uncompressed bytes takes a few seconds, and is always allowed.
	snapshotQuota = 2.5
	quotaPeriod   = 5 * time.Minute
	minQuotaSize  = 256 << 20
)

// admission is the source's half of the Core.
type admission struct {
	// bytesPerSecond is zero if unlimited.
	bytesPerSecond float64
	throttle       throttle
	admittedCount  int
	// idleAt is when the paced responses will have left.
	idleAt time.Duration
	// recentReceivers is replaced, never modified, because responses retain it.
	recentReceivers []string

	hasQuota bool
	// chargedSize is the uncompressed size of the chunks served in the period that ends at quotaResetAt.
	chargedSize     uint64
	quotaResetAt    time.Duration
	snapshotsServed float64
}

func newAdmission(role peer.Role, egressBytesPerSecond float64) admission {
	if role == peer.Voter {
		return admission{bytesPerSecond: voterEgressShare * egressBytesPerSecond}
	}
	return admission{bytesPerSecond: replicaEgressShare * egressBytesPerSecond, hasQuota: true}
}

// AdmitTransfer decides whether to serve any request but a Poll. If it admits,
// call ReleaseTransfer once the response has left. Otherwise answer Busy with
// redirects.
func (a *admission) AdmitTransfer(now time.Duration, receiverName string) (redirects []string, admitted bool) {
	if a.admittedCount >= maxAdmittedTransfers || a.idleAt-now > maxPacingDelay {
		return a.recentReceivers, false
	}
	a.admittedCount++
	if !slices.Contains(a.recentReceivers, receiverName) {
		a.recentReceivers = append([]string{receiverName},
			a.recentReceivers[:min(len(a.recentReceivers), maxRedirects-1)]...)
	}
	return nil, true
}

// PaceTransfer returns how long to delay an admitted response of size bytes.
func (a *admission) PaceTransfer(now time.Duration, size int) time.Duration {
	duration := a.throttle.chargeBytes(size)
	if a.bytesPerSecond > 0 {
		duration = max(duration, time.Duration(float64(size)/a.bytesPerSecond*float64(time.Second)))
	}
	start := max(now, a.idleAt)
	a.idleAt = start + duration
	return start - now
}

// ReleaseTransfer ends a transfer that AdmitTransfer admitted.
func (a *admission) ReleaseTransfer() { a.admittedCount-- }

// HasChunkQuota reports whether to offer the chunks of a checkpoint of checkpointSize bytes.
func (a *admission) HasChunkQuota(now time.Duration, checkpointSize uint64) bool {
	return !a.hasQuota || now >= a.quotaResetAt ||
		float64(a.chargedSize) < max(minQuotaSize, snapshotQuota*float64(checkpointSize))
}

// ChargeChunk reports whether to serve a chunk, and if so counts it against the quota and the throttle.
func (a *admission) ChargeChunk(now time.Duration, chunkSize, checkpointSize uint64) bool {
	if !a.HasChunkQuota(now, checkpointSize) {
		return false
	}
	if now >= a.quotaResetAt {
		a.chargedSize, a.quotaResetAt = 0, now+quotaPeriod
	}
	a.chargedSize += chunkSize
	a.idleAt = max(now, a.idleAt) + a.throttle.chargeBytes(int(chunkSize/chunkBytesPerSentByte))
	a.snapshotsServed += float64(chunkSize) / float64(checkpointSize)
	return true
}
