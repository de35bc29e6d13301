package reliable

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minUplinkQuantum is the fewest bytes that a sender reserves at a time.
	minUplinkQuantum = 4 * fullPacketSize
	// emptyQueueDelay is the delay that pacing itself causes.
	emptyQueueDelay = pacingQuantum
	// provenRateHalfLife lets a link that became slower be measured again.
	provenRateHalfLife = 30 * time.Second
	// uplinkSampleSpan makes a millisecond of jitter a 1% error.
	uplinkSampleSpan = 100 * time.Millisecond
	// The limit starts at uplinkShare of the capacity and then grows cubically,
	// reaching the capacity after uplinkRecovery and double that after 12 s.
	uplinkShare    = 0.96
	uplinkRecovery = 4 * time.Second
	// Two samples agree if their rates differ by at most uplinkTolerance.
	uplinkTolerance = 0.1
)

// Uplink paces the background traffic of all Conns of one host together. Each
// controller sees only its own path, so several would claim the same spare
// capacity and queue a round trip's worth of data before any of them noticed.
//
// While the host's link is saturated, the time between the arrivals of two
// packets at any peer is the time that the link took for everything sent
// between them. When the paths to two peers show a growing queue and the same rate for
// the same period, that rate is the link's capacity.
//
// The zero value is ready for concurrent use.
type Uplink struct {
	sentSize, backgroundSize atomic.Int64
	// undelayedSentAt is when the last packet that met no queue was sent.
	undelayedSentAt atomic.Int64

	mutex sync.Mutex
	// provenRate is the most that the link carried without a queue, at provenAt.
	provenRate float64
	provenAt   time.Duration
	// candidate is the last sample that showed a queue.
	candidate uplinkSample
	// capacity is zero until the link has been saturated, at saturatedAt.
	capacity    float64
	saturatedAt time.Duration
	// rateLimit is the owner's limit on background traffic, or zero.
	rateLimit float64
	// busyUntil is the end of the last reservation, which accounts for otherSize
	// bytes of other traffic.
	busyUntil time.Duration
	otherSize int64
}

// uplinkMark is one delivered packet, after offset bytes of the host's traffic.
type uplinkMark struct {
	offset                    int64
	sentAt, receivedAt, delay time.Duration
}

type uplinkSample struct {
	sender *sender
	sentAt time.Duration
	rate   float64
}

// RecordFrame must be called for every frame that the host sends.
func (u *Uplink) RecordFrame(frame []byte) { u.sentSize.Add(int64(len(frame) + packetOverhead)) }

// SetRateLimit limits background traffic to bytesPerSecond. Zero removes the limit.
func (u *Uplink) SetRateLimit(bytesPerSecond float64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.rateLimit = bytesPerSecond
}

// GetBackgroundSize returns the bytes of background traffic so far, with all headers.
func (u *Uplink) GetBackgroundSize() uint64 { return uint64(u.backgroundSize.Load()) }

// addSample takes two packets of s that arrived about uplinkSampleSpan apart.
func (u *Uplink) addSample(s *sender, first, last uplinkMark, now time.Duration) {
	sample := uplinkSample{
		s, last.sentAt, float64(last.offset-first.offset) / (last.receivedAt - first.receivedAt).Seconds(),
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	provenRate := u.provenRate * math.Exp2(-float64(now-u.provenAt)/float64(provenRateHalfLife))
	if max(first.delay, last.delay) <= emptyQueueDelay && sample.rate > provenRate {
		u.provenRate, u.provenAt = sample.rate, now
	}
	// The queue is further along the path if another packet passed undelayed, or
	// if the link has recently carried more.
	isGrowing := last.delay > max(first.delay+emptyQueueDelay, backgroundProfile.targetDelay)
	if !isGrowing || time.Duration(u.undelayedSentAt.Load()) >= first.sentAt ||
		sample.rate < (1-uplinkTolerance)*provenRate {
		return
	}
	if other := u.candidate; other.sender != s && (other.sentAt-sample.sentAt).Abs() < uplinkSampleSpan &&
		math.Abs(other.rate-sample.rate) < uplinkTolerance*sample.rate {
		u.capacity, u.saturatedAt = (other.rate+sample.rate)/2, now
	}
	u.candidate = sample
}

// reserveQuantum returns when the caller may send quantum bytes.
func (u *Uplink) reserveQuantum(quantum int, now time.Duration) time.Duration {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	seconds := u.getLinkTime(quantum, now)
	if u.rateLimit > 0 {
		seconds = max(seconds, float64(quantum)/max(u.rateLimit, backgroundProfile.minRate))
	}
	// The upper bound keeps transfers alive when other traffic exceeds the limit.
	start := min(max(u.busyUntil, now-backgroundProfile.burstDuration), now+maxRetransmissionTimeout)
	u.busyUntil = start + time.Duration(seconds*float64(time.Second))
	return start
}

// getLinkTime returns the seconds that quantum bytes and the other traffic since the last call occupy the link.
func (u *Uplink) getLinkTime(quantum int, now time.Duration) float64 {
	if u.capacity == 0 {
		return 0
	}
	size, otherSize := int64(quantum), u.sentSize.Load()-u.backgroundSize.Load()
	if now-u.busyUntil < intervalDuration {
		size += otherSize - u.otherSize
	}
	age := float64(now-u.saturatedAt) / float64(uplinkRecovery)
	limit := max(u.capacity*(uplinkShare+(1-uplinkShare)*age*age*age), backgroundProfile.minRate)
	u.otherSize = otherSize
	return float64(size) / limit
}

// isUplinkReady reports whether the host's link has room for s's next packet.
func (s *sender) isUplinkReady(now time.Duration) bool {
	if s.class == classBackground && s.uplinkCredit <= 0 {
		quantum := max(minUplinkQuantum, int(s.rate.getRate()*pacingQuantum.Seconds()), s.rate.burst.size)
		s.uplinkCredit += quantum
		s.uplinkReadyAt = s.conn.uplink.reserveQuantum(quantum, now)
		s.rate.recordWait(s.uplinkReadyAt - now)
	}
	return now >= s.uplinkReadyAt
}

func (s *sender) sampleUplink(mark uplinkMark, now time.Duration) {
	u := s.conn.uplink
	if mark.delay <= emptyQueueDelay && int64(mark.sentAt) > u.undelayedSentAt.Load() {
		u.undelayedSentAt.Store(int64(mark.sentAt))
	}
	if span := mark.receivedAt - s.uplinkMark.receivedAt; span >= uplinkSampleSpan {
		if span < 2*uplinkSampleSpan && s.uplinkMark.offset > 0 {
			u.addSample(s, s.uplinkMark, mark, now)
		}
		s.uplinkMark = mark
	}
}
