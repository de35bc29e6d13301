package source

import (
	"cmp"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

const (
	// reservedCores is the CPU that serving leaves idle. Each read needs several
	// wake-ups, so its latency rises steeply as a core fills.
	reservedCores = 0.35
	// catchUpReservedCores applies while the node catches up, and has no current data to read. Idle time
	// beyond it shows that the download waits for a link or for sources, which serving the peers relieves.
	// When every replica is empty, whatever stays idle lengthens all downloads.
	catchUpReservedCores = 0.1
	// maxServingRatio bounds what a node sends by what it receives, while it is short of CPU and its
	// own sources are sending. Those take a full core for congestion. Without the bound, the CPU that their slowdown
	// frees would go to serving, the core would stay full, and this node would finish long after its peers.
	maxServingRatio = 2
	// A rate counts as used at minUtilization, because late timers and the ends of transfers waste some of it.
	minUtilization = 0.8
	// The shares of the uplink that catch-up may take. The rest is for gossip and, on a
	// voter, Raft. On a link that is slower than configured, the transport yields instead.
	replicaUplinkShare = 0.85
	voterUplinkShare   = 0.5
	// unknownUplink stands for an uplink that is not configured: 10 Gbit/s.
	unknownUplink = 1.25e9
	// maxBacklogSize and maxTransferCount bound a source's memory.
	maxBacklogSize   = 48 << 20
	maxTransferCount = 256
)

// Usage is the state of a source's host.
type Usage struct {
	Spare capacity.Spare
	// CoreCount is the number of cores that Spare covers.
	CoreCount float64
	// SentBytes counts catch-up traffic since time zero.
	SentBytes    uint64
	IsCatchingUp bool
	// IsFetchingChunks is set while a peer is sending chunks to this node, which receives ReceivedBytesPerSecond.
	IsFetchingChunks       bool
	ReceivedBytesPerSecond float64
}

// Admission derives a source's sending rate from the spare CPU of its host, and admits
// transfers up to protocol.MaxBacklog of that rate. It performs no I/O and is not safe
// for concurrent use.
type Admission struct {
	maxBytesPerSecond, bytesPerSecond float64
	// isWithdrawn is set while the node's own catch-up needs its CPU.
	isWithdrawn bool
	sentBytes   uint64
	sampledAt   time.Duration
	cost        costMeter

	transferCount int
	backlogSize   int64
	// reservedUntil is MaxBacklog after the last request of a voter.
	reservedUntil time.Duration
}

// NewAdmission returns the Admission of a node whose uplink carries uplinkBytesPerSecond.
// Zero means unknown. Until the first UpdateRate, only the uplink limits it.
func NewAdmission(role peer.Role, uplinkBytesPerSecond float64) *Admission {
	share := replicaUplinkShare
	if role == peer.Voter {
		share = voterUplinkShare
	}
	rate := share * cmp.Or(uplinkBytesPerSecond, unknownUplink)
	return &Admission{maxBytesPerSecond: rate, bytesPerSecond: rate, sampledAt: -capacity.SampleInterval}
}

// IsSampleDue reports whether UpdateRate should be called.
func (a *Admission) IsSampleDue(now time.Duration) bool {
	return now-a.sampledAt >= capacity.SampleInterval
}

// UpdateRate raises the rate by what the spare CPU beyond the reserve could have sent, or lowers
// it by what the shortfall has cost. A rate that was not used is first replaced by what was sent.
func (a *Admission) UpdateRate(now time.Duration, usage Usage) {
	if !a.IsSampleDue(now) {
		return
	}
	seconds, sentBytes := (now - a.sampledAt).Seconds(), float64(usage.SentBytes-a.sentBytes)
	a.cost.addSample(sentBytes/seconds, usage.CoreCount-usage.Spare.Recent)
	rate := max(min(a.bytesPerSecond, sentBytes/seconds/minUtilization), protocol.LastResortBytesPerSecond)
	if usage.IsCatchingUp {
		rate += (usage.Spare.Recent - catchUpReservedCores) * a.cost.getBytesPerCoreSecond()
	} else {
		spareCores := min(usage.Spare.Recent, usage.Spare.Sustained)
		rate += (spareCores - reservedCores) * a.cost.getBytesPerCoreSecond()
		// A core that is nearly full hides how much it lacks, so the rate falls in proportion.
		rate *= min(spareCores/(reservedCores/2), 1)
	}
	if usage.IsFetchingChunks && usage.Spare.Sustained < capacity.AmpleCores {
		// While CPU is left, a slow download waits for its sources. They are then scarce, and need this node's help.
		receivedRate := usage.ReceivedBytesPerSecond
		if usage.Spare.Sustained >= reservedCores {
			receivedRate = max(receivedRate, protocol.LastResortBytesPerSecond)
		}
		rate = min(rate, maxServingRatio*receivedRate)
	}
	a.isWithdrawn = rate <= protocol.LastResortBytesPerSecond && usage.IsCatchingUp
	a.bytesPerSecond = min(max(rate, protocol.LastResortBytesPerSecond), a.maxBytesPerSecond)
	a.sentBytes, a.sampledAt = usage.SentBytes, now
}

// GetRateLimit returns the bytes per second at which admitted responses are sent.
func (a *Admission) GetRateLimit() float64 { return a.bytesPerSecond }

// GetOfferedRate returns Offer.BytesPerSecond.
func (a *Admission) GetOfferedRate() uint64 {
	if a.isWithdrawn {
		return 0
	}
	return uint64(a.bytesPerSecond)
}

// AdmitTransfer decides whether to serve a chunk or log of about size bytes. If it admits,
// call ReleaseTransfer once the response has arrived or was abandoned.
func (a *Admission) AdmitTransfer(size int64) bool {
	if float64(a.backlogSize) >= a.getMaxBacklogSize() || a.transferCount >= maxTransferCount {
		return false
	}
	a.transferCount++
	a.backlogSize += size
	return true
}

// AdmitTransferFor is AdmitTransfer for a receiver with role. Writes may wait for a voter, so while one
// is downloading, sites get only the first half of the backlog.
func (a *Admission) AdmitTransferFor(now time.Duration, role peer.Role, size int64) bool {
	if role == peer.Voter {
		a.reservedUntil = now + protocol.MaxBacklog
	} else if now < a.reservedUntil && float64(a.backlogSize) >= a.getMaxBacklogSize()/2 {
		return false
	}
	return a.AdmitTransfer(size)
}

func (a *Admission) getMaxBacklogSize() float64 {
	return min(float64(a.GetOfferedRate())*protocol.MaxBacklog.Seconds(), maxBacklogSize)
}

// ResizeTransfer corrects the size of an admitted transfer.
func (a *Admission) ResizeTransfer(admittedSize, actualSize int64) {
	a.backlogSize += actualSize - admittedSize
}

// ReleaseTransfer ends an admitted transfer of size bytes.
func (a *Admission) ReleaseTransfer(size int64) {
	a.transferCount--
	a.backlogSize -= size
}
