package source

import (
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

const (
	// SampleInterval is the least time between samples: 25 units of the kernel's idle counter.
	SampleInterval = 250 * time.Millisecond
	// reservedCores is the CPU that serving leaves idle. Each read needs several
	// wake-ups, so its latency rises steeply as a core fills.
	reservedCores = 0.25
	// downloadReservedCores applies while the node downloads. Idle time beyond it shows
	// that the download waits for a link, which serving the neighbors relieves.
	downloadReservedCores = 0.1
	// bytesPerCoreSecond is half of what a slow core sends, so that the rate approaches
	// the spare capacity from below on any host.
	bytesPerCoreSecond = 7 << 20
	// minBytesPerSecond takes under a tenth of a slow core. It lets a catch-up end
	// even if no host has idle CPU.
	minBytesPerSecond = 1 << 20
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

// Usage holds a host's counters since any fixed time.
type Usage struct {
	// IdleTime sums the cores. Zero means unknown.
	IdleTime time.Duration
	// SentBytes and ReceivedBytes count catch-up traffic.
	SentBytes, ReceivedBytes uint64
}

// Admission derives a source's sending rate from the idle CPU of its host, and admits
// transfers up to protocol.MaxBacklog of that rate. It performs no I/O and is not safe
// for concurrent use.
type Admission struct {
	maxBytesPerSecond, bytesPerSecond, receivedBytesPerSecond float64
	// isWithdrawn is set while the node's own download needs its CPU.
	isWithdrawn bool
	usage       Usage
	sampledAt   time.Duration

	transferCount int
	backlogSize   int64
}

// NewAdmission returns the Admission of a node whose uplink carries uplinkBytesPerSecond,
// given its usage at time zero. An uplink of zero means unknown.
func NewAdmission(role peer.Role, uplinkBytesPerSecond float64, usage Usage) *Admission {
	share := replicaUplinkShare
	if role == peer.Voter {
		share = voterUplinkShare
	}
	if uplinkBytesPerSecond == 0 {
		uplinkBytesPerSecond = unknownUplink
	}
	a := &Admission{maxBytesPerSecond: share * uplinkBytesPerSecond, usage: usage}
	a.bytesPerSecond = a.maxBytesPerSecond
	if usage.IdleTime != 0 {
		a.bytesPerSecond = min(minBytesPerSecond, a.maxBytesPerSecond)
	}
	return a
}

// IsSampleDue reports whether UpdateRate should be called.
func (a *Admission) IsSampleDue(now time.Duration) bool { return now-a.sampledAt >= SampleInterval }

// UpdateRate sets the rate to what was sent since the last sample, plus what the idle
// CPU beyond reservedCores could have sent, or minus what the shortfall has cost.
func (a *Admission) UpdateRate(now time.Duration, usage Usage) {
	if !a.IsSampleDue(now) || usage.IdleTime == 0 {
		return
	}
	seconds := (now - a.sampledAt).Seconds()
	idleCores := (usage.IdleTime - a.usage.IdleTime).Seconds() / seconds
	// Bytes are counted when a whole response has arrived, so one sample says little.
	received := float64(usage.ReceivedBytes-a.usage.ReceivedBytes) / seconds
	a.receivedBytesPerSecond += (received - a.receivedBytesPerSecond) * min(1, seconds/protocol.MaxBacklog.Seconds())
	isDownloading := a.receivedBytesPerSecond > minBytesPerSecond
	spareCores := idleCores - reservedCores
	if isDownloading {
		spareCores = idleCores - downloadReservedCores
	}
	rate := float64(usage.SentBytes-a.usage.SentBytes)/seconds + spareCores*bytesPerCoreSecond
	a.isWithdrawn = rate < minBytesPerSecond && isDownloading
	a.bytesPerSecond = min(max(rate, minBytesPerSecond), a.maxBytesPerSecond)
	a.usage, a.sampledAt = usage, now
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
	maxSize := min(float64(a.GetOfferedRate())*protocol.MaxBacklog.Seconds(), maxBacklogSize)
	if float64(a.backlogSize) >= maxSize || a.transferCount >= maxTransferCount {
		return false
	}
	a.transferCount++
	a.backlogSize += size
	return true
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
