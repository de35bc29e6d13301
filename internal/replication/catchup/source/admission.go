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
	// That reserve changes by lagReserveGain times Usage.LagShare, and stays above minCatchUpReservedCores.
	lagReserveGain, minCatchUpReservedCores = 2, 0.02
	// drainTime exceeds the backlog of a steady rate, which may hold one response too many.
	drainTime = protocol.MaxBacklog * 3 / 2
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
	// LagShare is the part of its snapshot by which this node is behind the peers that download it, or negative.
	LagShare float64
}

// Admission derives a source's sending rate from the spare CPU of its host, and admits
// transfers up to protocol.MaxBacklog of that rate. It performs no I/O and is not safe
// for concurrent use.
type Admission struct {
	maxBytesPerSecond, bytesPerSecond float64
	// isWithdrawn is set while the node's own catch-up needs its CPU.
	isWithdrawn bool
	// drainsUntil covers the transfers that were admitted while the node caught up.
	drainsUntil time.Duration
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
		rate += (usage.Spare.Recent - getCatchUpReserve(usage)) * a.cost.getBytesPerCoreSecond()
	} else {
		spareCores := min(usage.Spare.Recent, usage.Spare.Sustained)
		rate += (spareCores - reservedCores) * a.cost.getBytesPerCoreSecond()
		// A core that is nearly full hides how much it lacks, so the rate falls in proportion.
		rate *= min(spareCores/(reservedCores/2), 1)
	}
	if usage.IsCatchingUp {
		a.drainsUntil = now + drainTime
	}
	a.isWithdrawn = rate <= protocol.LastResortBytesPerSecond && usage.IsCatchingUp
	a.bytesPerSecond = min(max(rate, protocol.LastResortBytesPerSecond), a.maxBytesPerSecond)
	a.sentBytes, a.sampledAt = usage.SentBytes, now
}

// getCatchUpReserve returns the cores that a node leaves idle while it catches up.
//
// Receivers that serve each other are done when the slowest is, so the slowest must not serve. Idle time alone does
// not tell it so: its sources take its run queue for congestion, and the CPU that their slowdown frees would go to
// serving. Progress shows every such cause, so the reserve rises with the lag, until a starved host offers nothing.
// It ends at ample CPU, because a host with more lags for a link or a late start, and would gain nothing.
func getCatchUpReserve(usage Usage) float64 {
	// The other processes of a larger host, which may be receivers too, compete for its idle time.
	scale := max(usage.CoreCount/2, 1)
	return min(max(catchUpReservedCores+lagReserveGain*scale*usage.LagShare, minCatchUpReservedCores),
		capacity.AmpleCores*scale)
}

// GetRateLimit returns the bytes per second at which admitted responses are sent.
//
// A node that catches up has no reads to protect, so a lower rate applies only to what it admits next. Seconds of
// its former rate would otherwise drain at the last resort, and occupy the windows of their receivers meanwhile.
func (a *Admission) GetRateLimit() float64 {
	if a.drainsUntil == 0 || a.sampledAt >= a.drainsUntil {
		return a.bytesPerSecond
	}
	return min(max(a.bytesPerSecond, float64(a.backlogSize)/drainTime.Seconds()), a.maxBytesPerSecond)
}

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
